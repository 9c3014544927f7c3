package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;

/**
 * Trades a leader's packets for time. Each entry costs the voters a message, a sync and a reply, so
 * entries are close together only while nothing queues: that is, while a commit takes little longer
 * than the link's round trip. The figures are in journal/entry-cadence.md.
 *
 * <p>While they are close together, replication is <em>split</em>. The voters that commits wait for
 * get each entry straight from the leader, and the other followers get several at a time.
 */
final class Cadence {
  private static final long LEAST_SPACING_NANOS = 500_000;

  /** Also the time between two messages to the followers that no commit waits for. */
  static final long LONGEST_SPACING_NANOS = 2_000_000;

  /** Entries that are further apart than this leave too little to send together. */
  private static final long SPLIT_BELOW_NANOS = 1_500_000;

  /** A split that has begun lasts up to this gap, so that routes do not change back and forth. */
  private static final long SPLIT_UNTIL_NANOS = 1_900_000;

  /** A split sends every byte three times, which above this rate the leader cannot spare. */
  private static final long SPLIT_BELOW_BYTES_PER_MICROSECOND = 128;

  /** Entries of this size are further apart only because the leader is busy. */
  private static final long LARGE_ENTRY_BYTES = 16 << 10;

  /**
   * Busy machines make commits late now and then, and hubs would make that worse. A full link makes
   * all of them late, so the split ends after this many in a row.
   */
  private static final int LATE_IN_A_ROW = 4;

  /** A leader that writes this much in each step has proposals waiting. */
  private static final long BACKLOG_STEP_BYTES = 256 << 10;

  /** Inside one region a commit is so quick that even the least spacing would be noticed. */
  private static final int ENTRIES_PER_COMMIT = 8;

  /** The spacing is this much shorter than the time that an entry spends in queues anyway. */
  private static final int QUEUEING_PER_SPACING = 8;

  /** A mean moves by this fraction of its distance from each sample. */
  private static final int SMOOTHING = 8;

  private final Timing timing;

  // One entry at a time is timed until it commits.
  private long timedSeqno;
  private long timedAt;
  private long commitNanos;
  private long meanQueueingNanos;
  private int lateInARow;

  private long lastSeqno;
  private long firstEntryAt = NEVER;
  private long lastEntryAt = NEVER;
  private long lastWrittenBytes;
  private long meanGapNanos = 2 * LONGEST_SPACING_NANOS;
  private long meanEntryBytes;
  private boolean dense;

  private long sparingNanos;
  private long sparingUntil = NEVER;

  Cadence(Timing timing) {
    this.timing = timing;
  }

  /** Takes note of where the log ends, and of how many bytes this leader has written so far. */
  void observeLog(long seqno, long writtenBytes, long now) {
    if (seqno == lastSeqno) {
      return;
    }
    meanGapNanos = smoothed(meanGapNanos, Math.min(now - lastEntryAt, 2 * LONGEST_SPACING_NANOS));
    meanEntryBytes = smoothed(meanEntryBytes, writtenBytes - lastWrittenBytes);
    dense = meanGapNanos < (dense ? SPLIT_UNTIL_NANOS : SPLIT_BELOW_NANOS);
    dense |= meanEntryBytes >= LARGE_ENTRY_BYTES && meanGapNanos < 2 * SPLIT_BELOW_NANOS;
    lastSeqno = seqno;
    firstEntryAt = firstEntryAt == NEVER ? now : firstEntryAt;
    lastEntryAt = now;
    lastWrittenBytes = writtenBytes;
    if (timedSeqno == 0) {
      timedSeqno = seqno;
      timedAt = now;
    }
  }

  /** Takes note of the watermark, and of the idle links' round trip to the nearest majority. */
  void observeCommit(long seqno, long majorityTrip, long now) {
    // One lost packet delays a commit by a round trip, and must not pass for a lasting queue.
    long mostNanos = 2 * QUEUEING_PER_SPACING * LONGEST_SPACING_NANOS;
    // An entry that has waited that long is not waited for, or a full link would be noticed late.
    if (timedSeqno == 0 || (seqno < timedSeqno && now - timedAt - majorityTrip < mostNanos)) {
      return;
    }
    timedSeqno = 0;
    commitNanos = now - timedAt;
    meanQueueingNanos =
        smoothed(meanQueueingNanos, Math.clamp(commitNanos - majorityTrip, 0, mostNanos));
    lateInARow = commitNanos - majorityTrip >= mostNanos ? lateInARow + 1 : 0;
    if (lateInARow >= LATE_IN_A_ROW && !worksOffOutage(now)) {
      sparePackets(now);
    }
  }

  /** The least time between the starts of two entries. */
  long spacingNanos() {
    long wanted = meanQueueingNanos / QUEUEING_PER_SPACING;
    return Math.min(
        commitNanos / ENTRIES_PER_COMMIT,
        Math.clamp(wanted, LEAST_SPACING_NANOS, LONGEST_SPACING_NANOS));
  }

  boolean isSplit(long now) {
    boolean isAffordable = 1000 * meanEntryBytes < SPLIT_BELOW_BYTES_PER_MICROSECOND * meanGapNanos;
    return now >= sparingUntil && ((dense && isAffordable) || worksOffOutage(now));
  }

  /**
   * The writes that waited for an election look like a bulk load, and commit late. But hubs would
   * slow them further, since the new leader's neighbours have the same backlog to run.
   */
  private boolean worksOffOutage(long now) {
    return meanEntryBytes >= BACKLOG_STEP_BYTES && now - firstEntryAt < 2 * timing.settle();
  }

  /**
   * If queues return as soon as the split does, it is their cause, and is tried ever more rarely.
   */
  void sparePackets(long now) {
    if (now >= sparingUntil) {
      boolean relapse = now - sparingUntil < timing.patience();
      sparingNanos = relapse ? Math.min(4 * sparingNanos, timing.withdrawal()) : timing.patience();
      sparingUntil = now + sparingNanos;
    }
    sparingUntil = Math.max(sparingUntil, now + timing.patience());
  }

  private static long smoothed(long mean, long sample) {
    return mean + (sample - mean) / SMOOTHING;
  }
}
