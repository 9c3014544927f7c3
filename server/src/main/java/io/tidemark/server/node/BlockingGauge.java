package io.tidemark.server.node;

/**
 * Whether runs spend much of their time blocked, as on the disk. Their length cannot tell, since a
 * run that computes or has lost its processor is long too, and more threads only make that worse.
 * So it goes by a sample of runs, of which the kernel says whether their thread slept.
 */
final class BlockingGauge {
  /** Older samples fade over about this much of the sampled runs' time. */
  private static final double MEMORY_NANOS = 10_000_000;

  /** One long run, such as one that waited for a class to load, must not decide alone. */
  private static final long LONGEST_NANOS = 1_000_000;

  /** Threads race to update this, and a loss costs one sample. */
  private volatile double blockedShare;

  void add(long runNanos, boolean slept) {
    double share = blockedShare;
    double weight = Math.min(runNanos, LONGEST_NANOS) / MEMORY_NANOS;
    blockedShare = share + weight * ((slept ? 1 : 0) - share);
  }

  boolean isHigh() {
    return blockedShare > 0.5;
  }
}
