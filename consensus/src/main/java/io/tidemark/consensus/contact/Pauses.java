package io.tidemark.consensus.contact;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;

/**
 * The share of the recent time in which this member's process was kept from running. Unlike the
 * gaps between its steps, that does not grow with its work, so it tells a sick machine from a load
 * that would follow the lead anywhere. One pause, however long, is not enough to reach any mark.
 */
final class Pauses {
  /** From this share, a member is no help as a leader or a relay. */
  private static final double HINDERED = 0.3;

  /** From this share, a member stands last in an election. */
  private static final double STARVED = 0.45;

  private final Timing timing;
  private long seenNanos = -1;
  private long updatedAt = NEVER;
  private double share;
  private double usualShare;
  private long debt;
  private long backlog;
  private long hinderedAt = NEVER;
  private long starvedAt = NEVER;

  Pauses(Timing timing) {
    this.timing = timing;
  }

  /** Takes the host's {@link io.tidemark.consensus.host.Host#pausedNanos count}. */
  void update(long pausedNanos, long now) {
    if (seenNanos >= 0 && (pausedNanos > seenNanos || now - updatedAt >= timing.waking())) {
      long newNanos = Math.min(pausedNanos - seenNanos, timing.heartbeat());
      share = averaged(share, newNanos, now, 4 * timing.heartbeat());
      usualShare = averaged(usualShare, newNanos, now, timing.pauseMemory());
      noteDebt(pausedNanos - seenNanos, Math.min(now - updatedAt, timing.patience()));
      hinderedAt = share > HINDERED ? now : hinderedAt;
      starvedAt = share > STARVED ? now : starvedAt;
      updatedAt = now;
    }
    seenNanos = pausedNanos;
  }

  /** A member makes up for a pause by running for as long, so a share under a half leaves none. */
  private void noteDebt(long pausedNanos, long elapsed) {
    long ran = Math.max(0, elapsed - pausedNanos);
    debt =
        Math.clamp(debt + Math.min(pausedNanos, timing.lease() / 4) - ran, 0, timing.commitStall());
    // However deep a spell is, it must last to count.
    backlog = Math.min(debt, backlog + elapsed / 3);
  }

  private double averaged(double mean, long newNanos, long now, long memoryNanos) {
    return mean * Math.exp((double) (updatedAt - now) / memoryNanos)
        + (double) newNanos / memoryNanos;
  }

  /** The share of the last seconds, which tells a bad machine from a bad moment. */
  double usualShare() {
    return Math.min(usualShare, 1);
  }

  /** By how much its work has fallen behind, if it is still kept from running. */
  long backlogNanos(long now) {
    return starve(now) ? backlog : 0;
  }

  boolean hinder(long now) {
    return now - hinderedAt < timing.lease();
  }

  boolean starve(long now) {
    return now - starvedAt < timing.poll();
  }

  /** About what they add to an answer, which meets them at several stages. Zero for a lone one. */
  long delayNanos(long now) {
    return hinder(now) ? (long) (Math.max(share, HINDERED) * 3 * timing.heartbeat()) : 0;
  }
}
