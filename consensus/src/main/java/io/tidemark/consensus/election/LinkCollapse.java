package io.tidemark.consensus.election;

import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Progress;

/**
 * Notices within a fraction of a second that a leader's own link has lost most of its bandwidth.
 *
 * <p>Haste matters, because a hand-over must first get every entry through that link. On a tenth of
 * the bandwidth, each second of doubt costs up to ten.
 *
 * <p>There are two signs, and neither is enough alone. Heartbeats overtake entries on the way to
 * every follower, even a neighbour, so the queue is at the leader. And the neighbours receive under
 * half as much as they did, so its cause is no new load, which would only follow the lead.
 */
final class LinkCollapse {
  private final Timing timing;
  private final Followers followers;
  private long updatedAt;
  private long arrivedBytes;

  // What the neighbours receive, in bytes a nanosecond, over a short time and over a long one.
  private double recentRate;
  private double usualRate;

  private boolean suspected;

  /** For how long it has been suspected of late. A pause may clear the queue for a moment. */
  private long suspectedNanos;

  LinkCollapse(Timing timing, Followers followers, long now) {
    this.timing = timing;
    this.followers = followers;
    updatedAt = now;
  }

  void update(long now) {
    long elapsed = now - updatedAt;
    if (elapsed < timing.waking()) {
      return;
    }
    long arrived = 0;
    long shortestQueue = Long.MAX_VALUE;
    boolean hearsNeighbour = false;
    for (Progress follower : followers.all()) {
      boolean isNeighbour = follower.contact().neighbour();
      arrived += isNeighbour ? follower.arrivedBytes() : 0;
      if (follower.heardWithin(timing.lease(), now)) {
        hearsNeighbour |= isNeighbour;
        shortestQueue = Math.min(shortestQueue, follower.overtakenByNanos());
      }
    }
    double rate = (double) Math.max(0, arrived - arrivedBytes) / elapsed;
    recentRate += Math.min(1, (double) elapsed / timing.slow()) * (rate - recentRate);
    long memory = recentRate > usualRate ? timing.patience() : timing.backlog();
    usualRate += Math.min(1, (double) elapsed / memory) * (recentRate - usualRate);
    suspected = hearsNeighbour && shortestQueue > timing.lease() / 4 && 2 * recentRate < usualRate;
    long change = suspected ? Math.min(elapsed, timing.heartbeat()) : -elapsed / 4;
    suspectedNanos = Math.clamp(suspectedNanos + change, 0, timing.lease());
    arrivedBytes = arrived;
    updatedAt = now;
  }

  /** Whether writes should pause, which costs little even if the link is only stalled. */
  boolean isSuspected() {
    return suspected;
  }

  /** Whether it has lasted for longer than one retransmission by TCP can explain. */
  boolean isCertain() {
    return suspectedNanos > timing.poll();
  }
}
