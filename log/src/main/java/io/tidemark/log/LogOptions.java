package io.tidemark.log;

/**
 * The log's sizes. Entries that the engine has not flushed are kept whatever the retention says.
 *
 * @param segmentBytes a segment is closed once it is this long
 * @param cacheBytes how much of the committed, durable log stays in memory
 * @param retentionBytes the oldest segments are trimmed while the log is larger than this
 */
public record LogOptions(int segmentBytes, long cacheBytes, long retentionBytes) {
  public static final LogOptions DEFAULT =
      new LogOptions(64 << 20, cacheBytesIn(Runtime.getRuntime().maxMemory()), 1L << 30);

  private static final int MAX_SEGMENT_BYTES = 1 << 30;

  public LogOptions {
    if (segmentBytes < 1 || segmentBytes > MAX_SEGMENT_BYTES) {
      throw new IllegalArgumentException("a segment is 1 byte to 1 GiB, not " + segmentBytes);
    }
    if (cacheBytes < 0 || retentionBytes < 0) {
      throw new IllegalArgumentException("the log's cache and retention cannot be negative");
    }
  }

  /** The default cache in a heap of this size. */
  public static long cacheBytesIn(long heapBytes) {
    return Math.min(64 << 20, heapBytes / 32);
  }

  /**
   * Where a segment is closed: a large one up to a sixteenth early, by its random salt. Beginning
   * the next takes three syncs, and no commit waits for those unless the voters all do it at once.
   */
  int lengthOfSegment(long salt) {
    int mostMebibytes = (segmentBytes / 16) >> 20;
    return segmentBytes - Math.floorMod(salt, (mostMebibytes << 20) + 1);
  }

  /** Also shrinks the segments if need be, as the log is trimmed by whole ones. */
  public LogOptions withRetention(long retentionBytes) {
    long fitting = Math.max(1 << 20, retentionBytes / 16);
    return new LogOptions((int) Math.min(segmentBytes, fitting), cacheBytes, retentionBytes);
  }
}
