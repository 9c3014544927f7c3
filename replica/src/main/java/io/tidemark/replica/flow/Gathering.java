package io.tidemark.replica.flow;

/**
 * For how long the writes of a stream may wait for each other, so that they share wake-ups and
 * messages. With cores to spare, a dense stream waits for nothing. The busier the cores are, the
 * longer the wait is, up to a part of what a commit takes. A longer wait makes the node less busy,
 * and is not counted in the commit's time, so it never feeds itself (journal/stretched-beats.md).
 *
 * @param waitNanos zero if commits are too quick for any wait
 * @param stretchNanos what a node that is short of cores adds to it
 * @param sparePercent by how much the cores could get busier before the node is short of them
 */
public record Gathering(long waitNanos, long stretchNanos, int sparePercent) {
  public static final Gathering NONE = new Gathering(0, 0, 0);

  /** Fewer writes in one wait are no stream. */
  private static final int FEWEST_WRITES = 2;

  private static final int WAITS_PER_COMMIT = 20;
  private static final long LONGEST_WAIT_NANOS = 1_000_000;

  /** If even a thin stream could wait no longer, it would be spared no wake-up. */
  private static final long WORTHWHILE_NANOS = 400_000;

  /** It bounds what callers lose who wait for each answer before they send again. */
  private static final int STRETCHES_PER_COMMIT = 3;

  private static final long LONGEST_STRETCH_NANOS = 8_000_000;

  // From 18,000 writes a second, and then down to 14,000.
  private static final long DENSE_GAP_NANOS = 55_000;
  private static final long STILL_DENSE_GAP_NANOS = 70_000;

  private static final int ROOMY_PERCENT = 60;
  private static final int BUSY_PERCENT = 75;

  /** A node's work comes in bursts, so at its capacity it is no busier than this on average. */
  private static final int FULL_PERCENT = 85;

  /**
   * Applies the rule.
   *
   * @param commitNanos what a commit takes from the start of its run, when nothing queues
   * @param loadPercent for how much of the time the node's cores have lately been busy
   */
  public static Gathering of(long commitNanos, int loadPercent) {
    long wait = Math.min(commitNanos / WAITS_PER_COMMIT, LONGEST_WAIT_NANOS);
    if (wait < WORTHWHILE_NANOS) {
      return NONE;
    }
    long stretch = Math.min(commitNanos / STRETCHES_PER_COMMIT, LONGEST_STRETCH_NANOS);
    return new Gathering(
        wait,
        partOf(stretch, loadPercent, BUSY_PERCENT, FULL_PERCENT),
        Math.max(0, BUSY_PERCENT - loadPercent));
  }

  /**
   * Whether so many writes in so long are better served at once, by all event loops. Gathered, they
   * would keep one thread over half busy, and queue behind each other and behind its every stall.
   * Serving them at once takes more of the cores, so it needs more room to begin than to go on.
   */
  public boolean servesAtOnce(long writes, long elapsedNanos, boolean didSo) {
    return didSo
        ? sparePercent > 0 && writes * STILL_DENSE_GAP_NANOS >= elapsedNanos
        : sparePercent >= BUSY_PERCENT - ROOMY_PERCENT && writes * DENSE_GAP_NANOS >= elapsedNanos;
  }

  /** The wait, without the stretch, if so many writes come in so long. Zero if they are too few. */
  public long nanosFor(long writes, long elapsedNanos) {
    return writes * waitNanos < FEWEST_WRITES * elapsedNanos ? 0 : waitNanos;
  }

  /** Nothing at one load, and the whole at another. */
  private static long partOf(long nanos, int percent, int none, int whole) {
    return nanos * (Math.clamp(percent, none, whole) - none) / (whole - none);
  }
}
