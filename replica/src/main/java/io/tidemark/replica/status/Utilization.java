package io.tidemark.replica.status;

/** For how much of the recent past a thread was at work, or was ready and waited for a core. */
public final class Utilization {
  /** Long enough to hold several steps, and shorter than a commit. */
  private static final long PERIOD_NANOS = 20_000_000;

  private long sinceNanos;
  private long busyNanos;
  private volatile int percent;

  public Utilization(long nowNanos) {
    sinceNanos = nowNanos;
  }

  public void add(long startNanos, long endNanos) {
    busyNanos += endNanos - startNanos;
    if (endNanos - sinceNanos >= PERIOD_NANOS) {
      percent = (int) (100 * busyNanos / (endNanos - sinceNanos));
      sinceNanos = endNanos;
      busyNanos = 0;
    }
  }

  public int percent() {
    return percent;
  }
}
