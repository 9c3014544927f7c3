package io.tidemark.replica.status;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Ancestry;
import io.tidemark.log.TermHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knew at the end of one step, and so what it may say. Read the replica status first
 * and the clock second: a lease that holds at the later moment held at the earlier one, so a pause
 * between the two cannot cause a wrong answer.
 *
 * @param leader the leader of {@code term}, if one is known
 * @param leading whether this node is that leader
 * @param serving whether this node is confirmed and has caught up since it started
 * @param trusted whether it is confirmed, so that what it has as final is, though it may be old
 * @param applied the end of the store's window
 * @param committed the watermark, as far as the store has applied it
 * @param terms the term history of the log, which reaches at least to {@code applied}
 * @param newest the highest ID ever applied; above {@code applied} just after a rollback
 * @param leaseEndNanos when the lease runs out; {@link Long#MIN_VALUE} if there is none
 * @param wallEnd when it runs out by the wall clock, should the monotonic one stand still
 * @param ancestry the node's history; null on a disk that waits to be founded or filled
 * @param head the newest commit on the node's own disk; null while the node may sign nothing
 * @param committedHead the head at {@code committed}, which may not be on its disk yet
 * @param stop why the node serves nothing, if a proved commit is the cause
 */
public record ReplicaStatus(
    long term,
    @Nullable String leader,
    boolean leading,
    boolean serving,
    boolean trusted,
    TxId applied,
    TxId committed,
    TermHistory terms,
    TxId newest,
    long leaseEndNanos,
    WallLease.End wallEnd,
    @Nullable Ancestry ancestry,
    @Nullable Head head,
    @Nullable Head committedHead,
    @Nullable Stop stop) {

  /** That of a node that is trusted only if it serves. */
  public ReplicaStatus(
      long term,
      @Nullable String leader,
      boolean leading,
      boolean serving,
      TxId applied,
      TxId committed,
      TermHistory terms,
      TxId newest,
      long leaseEndNanos) {
    this(
        term,
        leader,
        leading,
        serving,
        serving,
        applied,
        committed,
        terms,
        newest,
        leaseEndNanos,
        WallLease.End.NEVER,
        null,
        null,
        null,
        null);
  }

  public boolean hasLease(long nowNanos) {
    return serving && nowNanos < leaseEndNanos && !wallEnd.hasPassed();
  }

  /**
   * Committed or Invalid if the watermark settles the ID, and otherwise null. It stays null for an
   * ID that has an {@link #unanswerable} error.
   */
  public @Nullable TxStatus finalStatus(TxId id) {
    TxStatus status = statusInThisHistory(id);
    return status == TxStatus.INVALID && (stop != null || unanswerable(id) != null) ? null : status;
  }

  /** The error for an ID that will never have a status here, as it is of another history. */
  public @Nullable TidemarkException unanswerable(TxId id) {
    if (statusInThisHistory(id) != TxStatus.INVALID) {
      return null;
    }
    // A leader issues IDs only after committing an entry, which stays in the history for ever.
    if (id.seqno() > 0 && id.term() < terms.termAt(1)) {
      return TidemarkException.about(
          ErrorCode.NOT_FOUND,
          id,
          id + " was not issued by this cluster; it may be from before a restore");
    }
    if (!terms.isLost(id)) {
      return null;
    }
    if (terms.isRehearsal() && id.term() < terms.incarnation().term()) {
      return TidemarkException.about(
          ErrorCode.NOT_FOUND,
          id,
          "this is a rehearsal of a restore, which lacks %s. Only the real cluster knows its status"
              .formatted(id));
    }
    return TidemarkException.about(
        ErrorCode.LOST,
        id,
        ("transaction %s was lost: the cluster was restored or recovered to a point before it. It"
                + " may have been Committed, and its writes are not in the present state")
            .formatted(id));
  }

  /** Throws the ID's {@link #unanswerable} error, if it has one. */
  public void requireAnswerable(TxId id) {
    TidemarkException error = unanswerable(id);
    if (error != null) {
      throw error;
    }
  }

  /**
   * The final error in place of one that says to wait for an ID which will never arrive, such as
   * that of a cursor after a lost payment. Any other error is returned as it is.
   */
  public TidemarkException finalForm(TidemarkException error) {
    TxId awaited = error.code() == ErrorCode.UNAVAILABLE ? error.version().orElse(null) : null;
    if (awaited == null || !trusted || statusInThisHistory(awaited) != TxStatus.INVALID) {
      return error;
    }
    TidemarkException ofAnotherHistory = unanswerable(awaited);
    return ofAnotherHistory != null ? ofAnotherHistory : rolledBack(awaited);
  }

  /**
   * Whether the log has both transactions, in this order. The later then descends from the other.
   */
  public boolean leadsTo(TxId earlier, TxId later) {
    return earlier.seqno() <= later.seqno()
        && terms.termAt(earlier.seqno()) == earlier.term()
        && terms.termAt(later.seqno()) == later.term();
  }

  private @Nullable TxStatus statusInThisHistory(TxId id) {
    if (id.term() > committed.term()) {
      return null; // Whatever its sequence number, it may simply not have been issued.
    }
    if (id.seqno() <= committed.seqno()) {
      return terms.termAt(id.seqno()) == id.term() ? TxStatus.COMMITTED : TxStatus.INVALID;
    }
    // Terms never fall along a log, so nothing of an earlier term can follow the watermark.
    return committed.term() > id.term() ? TxStatus.INVALID : null;
  }

  /**
   * The ID's final status, or null if the leader has to be asked. Only a leader that has since
   * heard from a majority knows that nobody has reported one. A lease would rest that on clocks.
   *
   * @throws TidemarkException {@code NOT_FOUND} or {@code LOST} if the ID can have no status
   */
  public @Nullable TxStatus status(TxId id) {
    if (!trusted) {
      return null;
    }
    requireAnswerable(id);
    if (id.seqno() == 0 && id.term() > 0) {
      throw notIssued(id);
    }
    return finalStatus(id);
  }

  public static TidemarkException notIssued(TxId id) {
    return TidemarkException.about(ErrorCode.NOT_FOUND, id, id + " has not been issued");
  }

  /** Whether a read may show this version now: it is committed, or the lease covers it. */
  public boolean mayShow(TxId version, long nowNanos) {
    return serving
        && terms.termAt(version.seqno()) == version.term()
        && version.seqno() <= (hasLease(nowNanos) ? applied : committed).seqno();
  }

  /**
   * The version that a current read sees.
   *
   * @throws TidemarkException {@code UNAVAILABLE} without a lease, unless nothing here is
   *     uncommitted: the committed version might lack a write that this node has answered
   */
  public TxId current(long nowNanos) {
    requireServing();
    if (newest.equals(hasLease(nowNanos) ? applied : committed)) {
      return newest;
    }
    throw TidemarkException.unavailable(
        "this node has lost touch with a majority and cannot show uncommitted state;"
            + " read the committed view, or ask another node");
  }

  /**
   * Decides, after a read, whether its answer may be sent.
   *
   * @return whether the version is known to be committed
   * @throws TidemarkException {@code ROLLED_BACK} or {@code UNAVAILABLE} if it may not
   */
  public boolean vouch(TxId version, long nowNanos) {
    requireServing(version);
    requireAnswerable(version);
    TxStatus settled = finalStatus(version);
    if (settled == TxStatus.INVALID) {
      throw rolledBack(version);
    }
    if (settled == null && !mayShow(version, nowNanos)) {
      throw TidemarkException.unavailable(
          "this node cannot vouch for version " + version + " now; try again or ask another node");
    }
    return settled == TxStatus.COMMITTED;
  }

  /** A version that is named and final is the same everywhere, so it needs no catching up. */
  public void requireServing(TxId named) {
    if (!trusted || finalStatus(named) == null) {
      requireServing();
    }
  }

  public void requireServing() {
    if (stop != null) {
      throw TidemarkException.unavailable("this node has stopped: " + stop.reason());
    }
    if (!serving) {
      throw TidemarkException.unavailable(
          "this node has not caught up since it started; ask another node");
    }
  }

  /** The error for a read of, or after, a version that is Invalid. */
  public static TidemarkException rolledBack(TxId version) {
    return TidemarkException.about(
        ErrorCode.ROLLED_BACK, version, "transaction " + version + " is Invalid: it was undone");
  }
}
