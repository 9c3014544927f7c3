package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;

/**
 * Decides when a follower with no neighbour is sent each message twice.
 *
 * <p>A lost packet holds up the log behind it for a round trip. A region of two hides that, since
 * each gets a copy and lends it to the other. A lone voter gets both copies, but only while lost
 * packets hold up commits, and never while its link has a queue. See journal/lossy-links.md.
 */
final class LossyLink {
  /** This many hold-ups make a link lossy, if each follows soon after the last. */
  private static final int HOLD_UPS = 3;

  private final Timing timing;
  private long heldUpAfterSeqno = -1;
  private long heldUpAt = NEVER;
  private int holdUps;
  private long barredUntil = NEVER;
  private long twiceUntil = NEVER;
  private long twiceNanos;

  LossyLink(Timing timing) {
    this.timing = timing;
  }

  boolean wantsTwoCopies(long now) {
    return now < twiceUntil;
  }

  /** Commits wait for the entry after this one, though later entries have arrived on time. */
  void onHoldUp(long afterSeqno, long now) {
    if (afterSeqno == heldUpAfterSeqno || now < barredUntil) {
      return;
    }
    holdUps = now - heldUpAt < timing.settle() ? holdUps + 1 : 1;
    heldUpAfterSeqno = afterSeqno;
    heldUpAt = now;
    if (holdUps >= HOLD_UPS) {
      if (now >= twiceUntil) {
        // Second copies hide the losses, so a link that proves lossy again is tried more rarely.
        boolean relapse = now - twiceUntil < timing.probation();
        twiceNanos = relapse ? Math.min(4 * twiceNanos, timing.pin()) : timing.probation();
      }
      twiceUntil = now + twiceNanos;
    }
  }

  /** Even the newest entries arrive late, and second copies could be the cause. */
  void onQueue(long now) {
    holdUps = 0;
    twiceUntil = NEVER;
    barredUntil = now + timing.settle();
  }
}
