package io.tidemark.replica.lead;

/**
 * Decides when a leader makes its next entry. Proposals arrive in bunches, since one watermark
 * wakes all proposers. So an entry leaves as soon as it holds what usually arrives in one spacing.
 * That makes no more entries than a timer does, and halves the median wait for one.
 */
final class EntryPacer {
  /** A mean moves by this fraction of its distance from each sample. */
  private static final double SMOOTHING = 16;

  /** A longer pause counts as this, so that it is soon forgotten. */
  private static final long LONGEST_GAP_NANOS = 10_000_000;

  private long lastEntryNanos = Long.MIN_VALUE / 2;
  private double meanGapNanos = LONGEST_GAP_NANOS;
  private double meanWrites;

  void onEntry(int writes, long nowNanos) {
    long gapNanos = Math.min(nowNanos - lastEntryNanos, LONGEST_GAP_NANOS);
    meanGapNanos += ((double) gapNanos - meanGapNanos) / SMOOTHING;
    meanWrites += (writes - meanWrites) / SMOOTHING;
    lastEntryNanos = nowNanos;
  }

  /**
   * When the next entry is due, unless more writes come.
   *
   * @param spacingNanos how far apart entries should be on average
   * @param leastNanos how far apart they must be in any case
   */
  long dueNanos(int waitingWrites, long spacingNanos, long leastNanos) {
    boolean isFull = waitingWrites * meanGapNanos >= meanWrites * (double) spacingNanos;
    return lastEntryNanos + Math.max(leastNanos, isFull ? spacingNanos / 2 : spacingNanos * 3 / 2);
  }
}
