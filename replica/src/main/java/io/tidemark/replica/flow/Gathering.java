package io.tidemark.replica.flow;

/**
 * For how long the writes of a stream may wait for each other, so that they share wake-ups and
 * messages. It is a small part of what a commit takes, and a larger one on a node that is short of
 * cores. A longer wait makes the node less busy, and is not counted in the commit's time, so it
 * never feeds itself (journal/stretched-beats.md).
 *
 * @param usualNanos the wait on a node with cores to spare; zero if commits are too quick for any
 * @param stretchNanos what the node's load adds to it
 */
public record Gathering(long usualNanos, long stretchNanos) {
  public static final Gathering NONE = new Gathering(0, 0);

  private static final int USUAL_PER_COMMIT = 20;
  private static final long LONGEST_USUAL_NANOS = 1_000_000;

  /** A shorter wait would spare no wake-up. */
  private static final long SHORTEST_USUAL_NANOS = 400_000;

  /** It bounds what callers lose who wait for each answer before they send again. */
  private static final int STRETCHES_PER_COMMIT = 4;

  private static final long LONGEST_STRETCH_NANOS = 6_000_000;

  private static final int ROOMY_PERCENT = 70;
  private static final int FULL_PERCENT = 90;

  /**
   * Applies the rule.
   *
   * @param commitNanos what a commit takes from the start of its run, when nothing queues
   * @param loadPercent for how much of the time the node's cores have lately been busy
   */
  public static Gathering of(long commitNanos, int loadPercent) {
    long usual = Math.min(commitNanos / USUAL_PER_COMMIT, LONGEST_USUAL_NANOS);
    if (usual < SHORTEST_USUAL_NANOS) {
      return NONE;
    }
    long longest = Math.min(commitNanos / STRETCHES_PER_COMMIT, LONGEST_STRETCH_NANOS);
    int over = Math.clamp(loadPercent, ROOMY_PERCENT, FULL_PERCENT) - ROOMY_PERCENT;
    return new Gathering(usual, longest * over / (FULL_PERCENT - ROOMY_PERCENT));
  }

  public long nanos() {
    return usualNanos + stretchNanos;
  }
}
