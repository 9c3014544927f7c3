package io.tidemark.replica.lead;

import io.tidemark.replica.message.Sequenced;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps back the outcomes that a leader decided without its lease, until it knows that it still
 * led.
 *
 * <p>A starved leader often wakes to find its lease over. If it waited for a new one, it would be
 * asleep again before the answer came. So it sequences at once, and proves afterwards what the
 * lease would have proved before: that no later leader had been elected. The proof is that a
 * majority acknowledges a round, or an entry, that was sent after the decision. If neither happens
 * the outcomes are never told, as if this leader had died.
 */
final class HeldAnswers {
  /** Either suffices: a confirmed read with this ticket, or the commit of this entry. */
  private record Proof(long ticket, long seqno) {
    boolean isGiven(long confirmedTicket, long committedSeqno) {
      return confirmedTicket >= ticket || committedSeqno >= seqno;
    }
  }

  private record Held(String to, Sequenced message, Proof proof) {}

  private final BiConsumer<String, Sequenced> link;

  /** Bounded by the credit that was granted. */
  private final Queue<Held> held = new ArrayDeque<>();

  private @Nullable Proof awaited;

  HeldAnswers(BiConsumer<String, Sequenced> link) {
    this.link = link;
  }

  /** Notes a decision without a lease, before the round and the entry that are named were sent. */
  void onUnleasedDecision(long ticket, long seqno) {
    awaited = new Proof(ticket, seqno);
  }

  /** Sends the message, or while a proof is awaited, all of it but the outcomes. */
  void send(String to, Sequenced message) {
    if (awaited == null || message.answers().stream().noneMatch(HeldAnswers::isOutcome)) {
      link.accept(to, message);
      return;
    }
    held.add(new Held(to, message, awaited));
    List<Sequenced.Answer> harmless =
        message.answers().stream()
            .map(answer -> isOutcome(answer) ? new Sequenced.Received(answer.number()) : answer)
            .toList();
    link.accept(to, message.withAnswers(harmless));
  }

  /** Sends the outcomes whose proof has come. */
  void release(long confirmedTicket, long committedSeqno) {
    while (!held.isEmpty() && held.element().proof().isGiven(confirmedTicket, committedSeqno)) {
      Held next = held.remove();
      link.accept(next.to(), next.message());
    }
    if (awaited != null && awaited.isGiven(confirmedTicket, committedSeqno)) {
      awaited = null;
    }
  }

  /** Forgets what an ended term still holds. It goes on holding back any repeat of it. */
  void discard() {
    held.clear();
  }

  private static boolean isOutcome(Sequenced.Answer answer) {
    return answer instanceof Sequenced.Passed || answer instanceof Sequenced.Decided;
  }
}
