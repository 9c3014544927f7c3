package io.tidemark.replica.lead;

import com.google.common.util.concurrent.AtomicLongMap;
import io.tidemark.api.Principal;
import io.tidemark.replica.flow.FairQueue;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.message.Sequenced.Answer;
import io.tidemark.store.txn.Outcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The large results and errors that a leader owes one proposer. Sent at once, they would fill the
 * link that everybody's answers come by. So only a little is on its way at a time, until the
 * proposer confirms it, and identities take turns. {@link io.tidemark.replica.flow.AwaitedResults}
 * keeps few waiting, as long as it foresees their size. Past 16 MiB for one identity, the leader
 * runs no more of its calls from this proposer.
 */
public final class LargeAnswers {
  static final int WINDOW_BYTES = 512 << 10;

  /** What is unconfirmed for this long is lost, unless the link is slower than 4 Mbit/s. */
  static final long OVERDUE_NANOS = 1_000_000_000;

  private static final int LARGE_BYTES = 1 << 10;

  private static final long MOST_OWED_BYTES = 16 << 20;

  private record Owed(Principal identity, Answer answer) {}

  private record Sent(List<Owed> answers, long bytes, long nanos) {}

  private final FairQueue<Principal, Owed> waiting = new FairQueue<>();

  /** By the serial of the message that carried them, oldest first. */
  private final SequencedMap<Long, Sent> unconfirmed = new LinkedHashMap<>();

  /** The size of what waits for each identity. The leader's proposer reads it too. */
  private final AtomicLongMap<Principal> waitingBytes = AtomicLongMap.create();

  private long unconfirmedBytes;

  public static boolean isLarge(Answer answer) {
    return bodyBytes(answer) > LARGE_BYTES;
  }

  /** The length of an answer's result or error text. */
  static int bodyBytes(Answer answer) {
    return switch (answer) {
      case Sequenced.Decided(_, _, Outcome.Applied applied) -> applied.result().body().length();
      case Sequenced.Decided(_, _, Outcome.Refused(var error)) -> error.getMessage().length();
      default -> 0;
    };
  }

  void add(Principal identity, Answer answer) {
    waiting.addLast(identity, new Owed(identity, answer));
    waitingBytes.addAndGet(identity, bodyBytes(answer));
  }

  /** Whether so much waits for the identity that it must cause no more. Any thread may ask. */
  boolean isBackedUp(Principal identity) {
    return waitingBytes.get(identity) >= MOST_OWED_BYTES;
  }

  void confirm(long serial) {
    Sent arrived = unconfirmed.remove(serial);
    unconfirmedBytes -= arrived == null ? 0 : arrived.bytes();
  }

  /** Has what seems lost sent again. Call it only for a proposer that has just been heard from. */
  void repeatOverdue(long nowNanos) {
    while (!unconfirmed.isEmpty()
        && nowNanos - unconfirmed.firstEntry().getValue().nanos() >= OVERDUE_NANOS) {
      Sent lost = unconfirmed.pollFirstEntry().getValue();
      unconfirmedBytes -= lost.bytes();
      lost.answers().forEach(owed -> add(owed.identity(), owed.answer()));
    }
  }

  /** Lets the next ones go as if all had been confirmed. */
  void stopWaiting() {
    unconfirmed.clear();
    unconfirmedBytes = 0;
  }

  boolean hasDue() {
    return waiting.size() > 0 && unconfirmedBytes < WINDOW_BYTES;
  }

  /**
   * Adds as many to a message as the window allows.
   *
   * @param oldest the proposer wants no answers to the proposals before this one
   */
  void tell(List<Answer> message, long serial, long oldest, long nowNanos) {
    if (!hasDue()) {
      return;
    }
    List<Owed> told = new ArrayList<>();
    long bytes = 0;
    Owed next;
    while (unconfirmedBytes + bytes < WINDOW_BYTES
        && (next = waiting.poll((_, _) -> true)) != null) {
      waitingBytes.addAndGet(next.identity(), -bodyBytes(next.answer()));
      if (next.answer().number() >= oldest) {
        told.add(next);
        message.add(next.answer());
        bytes += bodyBytes(next.answer());
      }
    }
    if (!told.isEmpty()) {
      unconfirmed.put(serial, new Sent(told, bytes, nowNanos));
      unconfirmedBytes += bytes;
    }
  }
}
