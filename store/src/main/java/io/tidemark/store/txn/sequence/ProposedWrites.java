package io.tidemark.store.txn.sequence;

import io.tidemark.api.Principal;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;

/**
 * Another node's writes, as they crossed the link.
 *
 * @param flat {@code count} writes in the encoding of {@link
 *     io.tidemark.store.txn.execute.WriteCodec}. The sequencer never changes them
 * @param arrivedMillis this node's wall clock when they came
 * @param <T> the token of a write that has to wait, or does not end as it was proposed
 */
public record ProposedWrites<T>(ByteSlice flat, int count, long arrivedMillis, Sender<T> sender) {
  /** For writes that fill an array. */
  public ProposedWrites(byte[] flat, int count, long arrivedMillis, Sender<T> sender) {
    this(ByteSlice.of(flat), count, arrivedMillis, sender);
  }

  /** Why a write goes back to its sender without effect. */
  public enum Setback {
    /** The term ended before the write was in the log. */
    NOT_TAKEN,
    /** Its run is of a version that this node's term does not have. */
    STALE,
    /** It was encoded by other code, or ran by a clock that differs from this node's. */
    FOREIGN
  }

  /**
   * Hears of each write, by its index, in exactly one of these calls. It must not call the
   * sequencer.
   */
  public interface Sender<T> {
    /** These writes got consecutive IDs with the results that they proposed, and are in the log. */
    void passed(int index, int count, long firstSeqno);

    /** The write is a request that nobody has run. */
    void unrun(int index, Request request);

    void returned(int index, Setback why);

    /** The token with which the write's outcome is to reach {@link Sequencer.Output#outcome}. */
    T token(int index, Principal caller, Result proposed);
  }
}
