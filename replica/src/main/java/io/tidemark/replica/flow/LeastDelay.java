package io.tidemark.replica.flow;

/** The least of the recent delays on some way, which is what the way takes when nothing queues. */
public final class LeastDelay {
  /** A delay is forgotten after one to two such periods, as links change. */
  private static final long PERIOD_NANOS = 10_000_000_000L;

  private long leastNanos = Long.MAX_VALUE;
  private long periodLeastNanos = Long.MAX_VALUE;
  private long periodEndNanos = Long.MIN_VALUE;

  /**
   * Takes the delay of one thing that set out among others, and returns how much of that amount
   * filled the way rather than a queue: the rate times the least delay, as in FAST TCP.
   */
  public long unqueued(long among, long delayNanos, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      leastNanos = periodLeastNanos;
      periodLeastNanos = Long.MAX_VALUE;
    }
    periodLeastNanos = Math.min(periodLeastNanos, delayNanos);
    leastNanos = Math.min(leastNanos, delayNanos);
    return (long) ((double) among * leastNanos / delayNanos);
  }

  /** Zero until there has been a delay. */
  public long nanos() {
    return leastNanos == Long.MAX_VALUE ? 0 : leastNanos;
  }

  public void forget() {
    leastNanos = Long.MAX_VALUE;
    periodLeastNanos = Long.MAX_VALUE;
  }
}
