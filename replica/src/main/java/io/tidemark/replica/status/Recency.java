package io.tidemark.replica.status;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How old this node's committed state may be, and with it the rights that it goes by. The core
 * thread tells it, and any thread may ask.
 */
public final class Recency {
  /** Long enough for several elections, so that a change of leader refuses nobody. */
  public static final Duration BOUND = Duration.ofSeconds(10);

  /** So there are at most 41 sightings. */
  private static final long SPACING_NANOS = BOUND.toNanos() / 40;

  private record Sighting(long seqno, long atNanos) {}

  /** Watermarks that this node has yet to apply, oldest first. */
  private final Deque<Sighting> ahead = new ArrayDeque<>();

  private volatile long recentUntilNanos = Long.MIN_VALUE;

  /**
   * How long after a commit no node is recent without it. A node's last sighting falls within a
   * lease of that commit, and its clock may run slow.
   */
  public static Duration outlasted(Duration lease) {
    return BOUND.plus(lease).multipliedBy(21).dividedBy(20);
  }

  /** Takes the cluster's watermark, as this node knows it under a lease. */
  public void announced(long seqno, long nowNanos) {
    if (ahead.isEmpty() || nowNanos - ahead.getLast().atNanos() >= SPACING_NANOS) {
      while (!ahead.isEmpty() && nowNanos - ahead.getFirst().atNanos() > BOUND.toNanos()) {
        ahead.removeFirst();
      }
      ahead.addLast(new Sighting(seqno, nowNanos));
    }
  }

  /** Takes the watermark that requests now see. */
  public void applied(long seqno) {
    while (!ahead.isEmpty() && ahead.getFirst().seqno() <= seqno) {
      recentUntilNanos = ahead.removeFirst().atNanos() + BOUND.toNanos();
    }
  }

  /** Whether the state has all that was Committed {@link #BOUND} ago. */
  public boolean isRecent(long nowNanos) {
    return nowNanos < recentUntilNanos;
  }
}
