package io.tidemark.replica.lead;

import io.tidemark.api.Principal;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.message.Sequenced.Answer;
import io.tidemark.replica.message.Sequenced.Passed;
import io.tidemark.store.txn.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a leader remembers of one proposer's boot during one term: which proposals have come, so
 * that a repeat is dropped, and what was answered, so that a lost answer can be given again. A
 * proposal whose writes all pass leaves one answer here, until the proposer says that it has it.
 */
final class ProposalDeduplicator {
  /** A message ends once it holds this much, besides its {@link LargeAnswers}. */
  private static final int MESSAGE_BYTES = 1 << 20;

  /** About what an answer takes without its result or text. */
  private static final int ANSWER_BYTES = 256;

  private static final long LONGEST_HOLD_NANOS = 5_000_000;

  /** Twice as long as a proposer waits for an answer. */
  static final long GONE_NANOS = 2 * Proposal.LONGEST_OFFER_NANOS;

  private final String node;
  private final long term;
  private final long boot;
  private final NavigableMap<Long, Answers> remembered = new TreeMap<>();
  private final Queue<Answers> withNews = new ArrayDeque<>();
  private LargeAnswers large = new LargeAnswers();
  private long oldest;
  private boolean heard;
  private long heardNanos;
  private long newsSinceNanos = Long.MAX_VALUE;

  /** Whether there is something to say that should not wait for the next watermark. */
  private boolean asked;

  /** Whether the proposer has asked for answers again since the last message. */
  private boolean missesAnswers;

  private boolean closed;
  private long serial;
  private long toldCredit;
  private long toldSeqno;

  /** The highest ID that this proposer was given, and so wants to hear the watermark pass. */
  private long awaitedSeqno;

  ProposalDeduplicator(String node, long term, long boot) {
    this.node = node;
    this.term = term;
    this.boot = boot;
  }

  String node() {
    return node;
  }

  /** Returns the proposal's new proposalAnswers, or null if it is a repeat or a question. */
  @Nullable Answers admit(Proposal proposal) {
    heard = true;
    oldest = Math.max(oldest, proposal.oldest());
    while (!remembered.isEmpty() && remembered.firstKey() < oldest) {
      remembered.pollFirstEntry();
    }
    large.confirm(proposal.confirmed());
    Answers known = remembered.get(proposal.number());
    asked |= known != null || proposal.count() == 0;
    if (known != null) {
      missesAnswers = true;
      known.told = 0;
      known.hasNews();
      return null;
    }
    if (proposal.number() < oldest || proposal.count() == 0) {
      return null;
    }
    var proposalAnswers = new Answers(proposal.number(), proposal.urgent());
    remembered.put(proposal.number(), proposalAnswers);
    proposalAnswers.hasNews();
    return proposalAnswers;
  }

  /** The term is over. The proposer turns to the next leader, and confirms nothing more here. */
  void close() {
    closed = true;
  }

  /**
   * The next message, if one is due. Packets limit a leader, so answers that nobody waits for go
   * with the next watermark.
   */
  @Nullable Sequenced news(
      long credit, int busyPercent, long spacingNanos, long committedSeqno, long nowNanos) {
    forgetIfGone(nowNanos);
    newsSinceNanos = withNews.isEmpty() ? Long.MAX_VALUE : Math.min(newsSinceNanos, nowNanos);
    boolean committedMore = toldSeqno < awaitedSeqno && toldSeqno < committedSeqno;
    boolean heldLong = newsSinceNanos <= nowNanos - LONGEST_HOLD_NANOS;
    if (closed) {
      large.stopWaiting();
    } else if (missesAnswers) {
      large.repeatOverdue(nowNanos);
    }
    missesAnswers = false;
    if (!asked && !committedMore && !heldLong && !large.hasDue() && credit / 2 <= toldCredit) {
      return null;
    }
    List<Answer> answers = new ArrayList<>();
    for (long room = MESSAGE_BYTES; room > 0 && !withNews.isEmpty(); ) {
      room = withNews.element().tell(answers, room);
    }
    large.tell(answers, ++serial, oldest, nowNanos);
    asked = !withNews.isEmpty();
    newsSinceNanos = Long.MAX_VALUE;
    toldCredit = credit;
    toldSeqno = committedSeqno;
    return new Sequenced(
        term, boot, serial, credit, busyPercent, spacingNanos, committedSeqno, answers);
  }

  /** A process that has ended never says that it is done. Its late copies are still dropped. */
  private void forgetIfGone(long nowNanos) {
    if (heard) {
      heard = false;
      heardNanos = nowNanos;
    } else if (!remembered.isEmpty() && nowNanos - heardNanos > GONE_NANOS) {
      oldest = remembered.lastKey() + 1;
      remembered.clear();
      large = new LargeAnswers();
    }
  }

  /** The answers to one proposal, in the order in which they were decided. */
  final class Answers {
    final long number;
    private final boolean urgent;
    private final List<Answer> answers = new ArrayList<>(1);
    private int told;
    private boolean listed;

    // The writes that have passed since the last answer. They make one answer together.
    private int passedIndex;
    private int passedCount;
    private long passedSeqno;

    private Answers(long number, boolean urgent) {
      this.urgent = urgent;
      this.number = number;
    }

    void pass(int index, int count, long seqno) {
      if (index != passedIndex + passedCount || seqno != passedSeqno + passedCount) {
        endPassed();
        passedIndex = index;
        passedSeqno = seqno;
      }
      passedCount += count;
      await(seqno + count - 1);
      asked |= urgent;
      hasNews();
    }

    void decide(int index, Principal identity, Outcome outcome) {
      var answer = new Sequenced.Decided(number, index, outcome);
      if (LargeAnswers.isLarge(answer)) {
        large.add(identity, answer);
      } else {
        add(answer);
      }
    }

    void add(Answer answer) {
      answers.add(answer);
      // No commit follows a refusal, and a duplicate's may be past.
      asked |=
          urgent
              || !(answer instanceof Sequenced.Decided(_, _, Outcome.Applied applied)
                  && !applied.duplicate());
      hasNews();
    }

    /** Says, on any thread, whether the identity's large answers have piled up here. */
    BooleanSupplier backedUp(Principal identity) {
      LargeAnswers owed = large;
      return () -> owed.isBackedUp(identity);
    }

    void await(long seqno) {
      awaitedSeqno = Math.max(awaitedSeqno, seqno);
    }

    private void hasNews() {
      if (!listed) {
        listed = true;
        withNews.add(this);
      }
    }

    private void endPassed() {
      if (passedCount > 0) {
        answers.add(new Passed(number, passedIndex, passedCount, passedSeqno));
        passedIndex += passedCount;
        passedSeqno += passedCount;
        passedCount = 0;
      }
    }

    /** Adds untold answers while there is room, and returns the room that is left. */
    private long tell(List<Answer> message, long roomBytes) {
      endPassed();
      if (answers.isEmpty()) {
        message.add(new Sequenced.Received(number));
      }
      long room = roomBytes;
      for (; told < answers.size() && room > 0; told++) {
        Answer answer = answers.get(told);
        message.add(answer);
        room -= ANSWER_BYTES + LargeAnswers.bodyBytes(answer);
      }
      if (told == answers.size()) {
        listed = false;
        withNews.remove();
      }
      return room;
    }
  }
}
