package io.tidemark.replica.message;

import io.tidemark.store.txn.Outcome;
import java.util.List;

/**
 * What the leader of a term tells one proposer. It may be lost, repeated or overtaken.
 *
 * @param boot the proposer's, so that an answer to an earlier process matches nothing
 * @param serial rises with each message, so that the newest credit is the one that counts
 * @param credit how many bytes of writes the proposer may have unanswered
 * @param busyPercent for how much of the last few milliseconds the leader's core thread was at work
 * @param spacingNanos how far apart its entries are under load. Closer proposals would gain nothing
 * @param committedSeqno the watermark in this term's log. It says nothing of another term's log
 */
public record Sequenced(
    long term,
    long boot,
    long serial,
    long credit,
    int busyPercent,
    long spacingNanos,
    long committedSeqno,
    List<Answer> answers) {

  /** What became of some of the writes in the proposal with this number. */
  public sealed interface Answer {
    long number();
  }

  /** The proposal has arrived, and some of it waits. */
  public record Received(long number) implements Answer {}

  /** The writes from {@code index} on got consecutive IDs, with the results that they proposed. */
  public record Passed(long number, int index, int count, long firstSeqno) implements Answer {}

  /** One write ended in another way: declined by a bound, run again, a duplicate, or refused. */
  public record Decided(long number, int index, Outcome outcome) implements Answer {}

  /** This offer of one write has no effect, and the write may be offered again. */
  public record Returned(long number, int index, Why why) implements Answer {}

  /** Why a write was returned. The ordinal is sent, so only add at the end. */
  public enum Why {
    /** The leader had no room, or no longer leads. */
    NOT_TAKEN,
    /** Its run is older than the leader's window or settings. */
    STALE,
    /** Its run was made by other code, or by a clock that differs from the leader's. */
    FOREIGN
  }

  public Sequenced withAnswers(List<Answer> others) {
    return new Sequenced(
        term, boot, serial, credit, busyPercent, spacingNanos, committedSeqno, others);
  }
}
