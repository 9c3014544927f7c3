package io.tidemark.replica.flow;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.contact.LagTimer;
import io.tidemark.replica.status.ReplicaStatus;

/**
 * The rule of {@link Gate#BEHIND}. While a node's state is too old, its writes wait. Once that has
 * lasted for a second they are refused, so that their clients turn to another node.
 *
 * <p>It also times the lag, so that clients can leave long before that.
 *
 * <p>The core thread updates it, and any thread may ask.
 */
public final class Lag {
  public static final TidemarkException REFUSAL =
      TidemarkException.unavailable(
          "this node is far behind the leader, or stuck; ask another node");

  /** The leader may have forgotten the writes that an older run would be validated against. */
  private static final long MOST_VERSIONS = 40_000;

  private static final long PATIENCE_NANOS = 1_000_000_000;

  private static final long RESOLUTION_NANOS = 5_000_000;

  private final LagTimer shown = new LagTimer(RESOLUTION_NANOS);
  private volatile long behindSinceNanos = Long.MAX_VALUE;

  /** When the node last applied anything, or had nothing to apply. */
  private long movedNanos;

  /** When it last had a lease, and so could know that it was not too far behind. */
  private long nearNanos = Long.MIN_VALUE / 2;

  private volatile long appliedSeqno = -1;
  private volatile boolean lacksRoom;
  private volatile boolean hasLasted;

  /**
   * Takes the outcome of one step of the replica.
   *
   * @param announcedSeqno the highest watermark that a leader has announced
   * @param windowIsFull whether entries of the log wait for room in the window
   * @param pausedNanos for how long the process has lately been kept from running
   */
  public void update(
      ReplicaStatus status,
      long announcedSeqno,
      boolean windowIsFull,
      long pausedNanos,
      long nowNanos) {
    // A feed gets only what is on this node's disk too.
    Head onDisk = status.head();
    shown.update(
        (onDisk == null ? status.committed() : onDisk.id()).seqno(), announcedSeqno, nowNanos);
    behindSinceNanos = nowNanos - Math.max(shown.behindFor(nowNanos), pausedNanos);
    long applied = status.applied().seqno();
    if (applied >= announcedSeqno || applied != appliedSeqno) {
      appliedSeqno = applied;
      movedNanos = nowNanos;
    }
    boolean isFar = isFarFrom(announcedSeqno);
    if (!isFar && nowNanos < status.leaseEndNanos()) {
      nearNanos = nowNanos;
    }
    lacksRoom = windowIsFull;
    hasLasted = nowNanos - (isFar ? Math.min(nearNanos, movedNanos) : movedNanos) > PATIENCE_NANOS;
  }

  /** How late this node shows what is Committed. It grows while the core takes no step. */
  public long nanos(long nowNanos) {
    long sinceNanos = behindSinceNanos;
    return sinceNanos < nowNanos ? nowNanos - sinceNanos : 0;
  }

  /** Whether runs must wait, if the leader is known to have committed this far. */
  public boolean holdsRuns(long committedSeqno) {
    return lacksRoom || isFarFrom(committedSeqno);
  }

  /** Whether the node has been far behind, or stuck, for so long that it turns requests away. */
  public boolean hasLasted() {
    return hasLasted;
  }

  private boolean isFarFrom(long seqno) {
    return seqno - appliedSeqno > MOST_VERSIONS;
  }
}
