package io.tidemark.consensus.pace;

/** How long an answer takes, smoothed as TCP does it (RFC 6298). Times are in nanoseconds. */
public final class RoundTrip {
  private long mean;
  private long deviation;

  public void measure(long sample) {
    if (mean == 0) {
      mean = Math.max(1, sample);
      deviation = sample / 2;
    } else {
      deviation += (Math.abs(sample - mean) - deviation) / 4;
      mean = Math.max(1, mean + (sample - mean) / 8);
    }
  }

  /** Zero until it has been measured. */
  public long mean() {
    return mean;
  }

  /** How long an answer may take before it is overdue. */
  public long timeout(long leastMargin) {
    return mean + Math.max(leastMargin, 4 * deviation);
  }
}
