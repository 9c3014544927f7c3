package io.tidemark.replica.flow;

/** The least of the recent delays on some way, which is what the way takes when nothing queues. */
public final class LeastDelay {
  /** A delay is forgotten after one to two such periods, as links change. */
  private static final long PERIOD_NANOS = 10_000_000_000L;

  private long leastNanos = Long.MAX_VALUE;
  private long periodLeastNanos = Long.MAX_VALUE;
  private long periodEndNanos = Long.MIN_VALUE;

  /**
   * Takes the delay of one thing that set out among others, and returns how much may now be under
   * way: the rate times the least delay, and a queue of a fixed size, as in FAST TCP.
   *
   * <p>The limit falls only if the queue was longer than that. A sender that had little to send
   * keeps its limit, and so need not win it back over several round trips at its next burst. While
   * next to nothing queues the limit doubles, so that a backlog soon drains at full speed.
   */
  public long nextLimit(long limit, long queue, long among, long delayNanos, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      leastNanos = periodLeastNanos;
      periodLeastNanos = Long.MAX_VALUE;
    }
    periodLeastNanos = Math.min(periodLeastNanos, delayNanos);
    leastNanos = Math.min(leastNanos, delayNanos);
    long moving = (long) ((double) among * leastNanos / delayNanos);
    long next = moving + (among - moving < queue / 8 ? Math.max(queue, among) : queue);
    return next < among ? next : Math.max(limit, next);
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
