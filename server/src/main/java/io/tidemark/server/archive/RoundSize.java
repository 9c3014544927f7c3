package io.tidemark.server.archive;

import io.tidemark.server.config.HeapBudgets;
import java.time.Duration;

/**
 * How many chunks an {@link Archiver} stores, and how many it reads, in one step. A distant bucket
 * needs many at once. A narrow one needs few, or the step would take so long that the archive
 * counted as silent, and in the end every request would time out. So rounds grow while they are
 * full and quick (journal/distant-buckets.md).
 */
final class RoundSize {
  /** The size of the first round, and of the one after a failure. */
  static final int SMALL = 4;

  static final int LARGEST = 20;

  private static final long ROUND_NANOS = Duration.ofSeconds(3).toNanos();

  private final int chunkBytes;
  private final int least;
  private final int most;
  private int chunks;

  RoundSize(int chunkBytes, int least, int most) {
    this.chunkBytes = chunkBytes;
    this.least = least;
    this.most = most;
    chunks = least;
  }

  static RoundSize withinHeap() {
    HeapBudgets heap = HeapBudgets.given();
    return new RoundSize(
        Archiver.CHUNK_BYTES,
        Math.min(SMALL, heap.leastChunks()),
        Math.min(LARGEST, heap.mostChunks()));
  }

  /** A chunk ends with the entry that takes it to this size. */
  int chunkBytes() {
    return chunkBytes;
  }

  int chunks() {
    return chunks;
  }

  boolean hasGrown() {
    return chunks > least;
  }

  /** Whether a round that has so many chunks and bytes may have another. */
  boolean hasRoomAfter(int count, long bytes) {
    return count < chunks && (count < least || bytes < (long) most * chunkBytes);
  }

  /** Learns from a round. Chunks of large entries count as several. */
  void took(long nanos, int count, long bytes) {
    if (count > 0 && (!hasRoomAfter(count, bytes) || nanos > ROUND_NANOS)) {
      long inTime = Math.ceilDiv(Math.min(count, chunks) * ROUND_NANOS, Math.max(1, nanos));
      long inRoom = Math.ceilDiv((long) most * chunkBytes * count, Math.max(1, bytes));
      chunks = Math.clamp(Math.min(inTime, inRoom), least, Math.min(2 * chunks, most));
    }
  }

  void shrink() {
    chunks = least;
  }
}
