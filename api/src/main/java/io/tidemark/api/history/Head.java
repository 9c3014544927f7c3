package io.tidemark.api.history;

import io.tidemark.api.TxId;

/**
 * The claim that a history is Committed through one ID.
 *
 * @param id the last ID of a log entry
 * @param logHash the log's running hash at the end of that entry. A cluster that has gone back can
 *     issue the same ID again, so only this tells the two apart
 * @param termStart the first sequence number of that ID's term
 * @param termHash the running hash after that term's first entry, which outlives trimming. Each of
 *     the last three is 0 if it is not known
 */
public record Head(Epoch epoch, TxId id, long logHash, long termStart, long termHash) {
  /** A head that says nothing about how its term began. */
  public Head(Epoch epoch, TxId id, long logHash) {
    this(epoch, id, logHash, 0, 0);
  }

  /** This head, or one without a hash for a later ID that is Committed on the leader's word. */
  public Head reaching(TxId committed) {
    if (committed.compareTo(id) <= 0) {
      return this;
    }
    return committed.term() == id.term()
        ? new Head(epoch, committed, 0, termStart, termHash)
        : new Head(epoch, committed, 0);
  }
}
