package io.tidemark.replica.propose;

import io.tidemark.api.TxId;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which leader a proposer writes to, what it has heard from it, and whether it is in touch. */
final class LeaderContact {
  /** How long a node that is out of touch holds on to its writes. An election takes less. */
  static final long PATIENCE_NANOS = 1_500_000_000;

  /** Less than the time after which a resting executor is taken to need help. */
  private static final long MOST_SPACING_NANOS = 1_500_000;

  private static final long NEVER = Long.MAX_VALUE / 2;

  private ReplicaStatus replicaStatus;
  private long nowNanos;
  private long term;
  private @Nullable String leader;
  private long serial;
  private long spacingNanos = Proposer.SPACING_NANOS;
  private boolean isBehind;

  /** The highest watermark that a leader has sent, with that leader's term. */
  private TxId heard = TxId.ZERO;

  private long heardNanos = -NEVER;
  private long unansweredSinceNanos = NEVER;
  private long inTouchNanos = -NEVER;

  /** The last term whose leader handed over, and until when its answers are waited for. */
  private long handedOverTerm;

  private long handedOverUntilNanos = -NEVER;

  /** The end of the last lease that this node had in the replica status's term. */
  private long leaseEndNanos = -NEVER;

  LeaderContact(ReplicaStatus replicaStatus) {
    this.replicaStatus = replicaStatus;
  }

  /**
   * Takes the latest replica status, and a reading of the clock that was made after it.
   *
   * @return whether there is a new term to propose in
   */
  boolean update(ReplicaStatus latest, boolean keepsUp, long now) {
    nowNanos = now;
    noticeHandOver(latest);
    replicaStatus = latest;
    if (latest.serving() && keepsUp) {
      inTouchNanos = Math.max(inTouchNanos, Math.min(latest.leaseEndNanos(), now));
    }
    // Not before this node has applied that term's first entry, as only its runs can be used.
    if (latest.term() <= term
        || latest.leader() == null
        || latest.applied().term() < latest.term()) {
      return false;
    }
    term = latest.term();
    leader = latest.leader();
    serial = 0;
    stopWaiting();
    return true;
  }

  /**
   * A starved node's leases run out while it waits, so for it having a leader is being in touch.
   */
  void excuseLapsedLease() {
    if (replicaStatus.serving() && hasLeader()) {
      inTouchNanos = nowNanos;
    }
  }

  /** Says whether a run on this node's state could be too old for the leader to validate. */
  void setBehind(boolean behind) {
    isBehind = behind;
  }

  /** Only a leader's own consent ends its term before its lease. */
  private void noticeHandOver(ReplicaStatus latest) {
    if (latest.term() > replicaStatus.term()) {
      if (nowNanos < leaseEndNanos) {
        handedOverTerm = replicaStatus.term();
        handedOverUntilNanos = nowNanos + PATIENCE_NANOS;
      }
      leaseEndNanos = -NEVER;
    }
    leaseEndNanos = Math.max(leaseEndNanos, latest.leaseEndNanos());
  }

  /** Whether an earlier term's leader has just handed over, and so will answer what it was sent. */
  boolean mayStillAnswer(long earlierTerm) {
    return earlierTerm <= handedOverTerm && nowNanos < handedOverUntilNanos;
  }

  ReplicaStatus replicaStatus() {
    return replicaStatus;
  }

  long nowNanos() {
    return nowNanos;
  }

  long term() {
    return term;
  }

  /** How far apart a stream's proposals are to leave: as far as the leader's entries. */
  long spacingNanos() {
    return spacingNanos;
  }

  TxId heard() {
    return heard;
  }

  long heardNanos() {
    return heardNanos;
  }

  /** Notes that a message is about to be sent, and returns to whom. */
  String send() {
    unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
    return Objects.requireNonNull(leader);
  }

  /** Takes a message's watermark, and says whether it is the present leader's newest. */
  boolean hear(Sequenced message) {
    var watermark = new TxId(message.term(), message.committedSeqno());
    if (watermark.compareTo(heard) > 0) {
      heard = watermark;
    }
    if (message.term() != term || message.serial() <= serial) {
      return false;
    }
    serial = message.serial();
    spacingNanos = Math.clamp(message.spacingNanos(), Proposer.SPACING_NANOS, MOST_SPACING_NANOS);
    heardNanos = nowNanos;
    stopWaiting();
    return true;
  }

  void stopWaiting() {
    unansweredSinceNanos = NEVER;
  }

  /** Whether the leader has owed a message for longer than this. */
  boolean isSilentFor(long nanos) {
    return nowNanos - unansweredSinceNanos > nanos;
  }

  /** Whether this node has had no lease, or has not kept up, for longer than an election takes. */
  boolean isOutOfTouch() {
    return nowNanos - inTouchNanos > PATIENCE_NANOS;
  }

  boolean leads(long wanted) {
    return replicaStatus.leading() && replicaStatus.term() == wanted;
  }

  /** Whether the leader of this proposer's term still leads, as far as this node knows. */
  boolean hasLeader() {
    return replicaStatus.term() == term && replicaStatus.leader() != null;
  }

  /** Whether a run that started now could be proposed, and would be of use. */
  boolean canPropose() {
    return replicaStatus.serving() && hasLeader() && !isBehind;
  }

  /** False for a write that is confined to a term which this node no longer leads. */
  boolean mayOffer(Submission write) {
    return write.onlyTerm == Submission.ANY_TERM || leads(write.onlyTerm);
  }

  /** How far the log of this proposer's term is known to have reached; zero if not at all. */
  long reachedSeqno() {
    TxId applied = replicaStatus.applied();
    return Math.max(
        applied.term() == term ? applied.seqno() : 0, heard.term() == term ? heard.seqno() : 0);
  }
}
