package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * By how much each of the nodes in one place has lately been slower than the quickest of them. A
 * machine whose host withholds its cores is slow in bursts, so one look often finds nothing wrong
 * with it. See {@code journal/fewer-wake-ups.md}.
 */
final class RecentLooks {
  /** A mean moves by this fraction of its distance from each look. */
  private static final int SMOOTHING = 4;

  /** A stall counts for no more than this, so that it is forgotten within about ten looks. */
  private static final long MOST_NANOS = MILLISECONDS.toNanos(15);

  private final Map<Link, Long> behindNanos = new HashMap<>();

  /** Takes the times that one look found. What slowed all of them alike leaves no mark. */
  void add(Map<Link, Long> answerNanos) {
    long leastNanos = Collections.min(answerNanos.values());
    behindNanos.keySet().removeIf(link -> !link.isConnected());
    answerNanos.forEach(
        (link, nanos) -> {
          long mean = behindNanos.getOrDefault(link, 0L);
          long sample = Math.min(nanos - leastNanos, MOST_NANOS);
          behindNanos.put(link, mean + (sample - mean) / SMOOTHING);
        });
  }

  /** By how much the other node has been the quicker one. */
  long gainNanos(Link home, Link other) {
    return behindNanos.getOrDefault(home, 0L) - behindNanos.getOrDefault(other, 0L);
  }
}
