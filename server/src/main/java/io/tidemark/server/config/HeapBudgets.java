package io.tidemark.server.config;

import io.tidemark.log.LogOptions;
import io.tidemark.store.window.WindowLimits;

/**
 * Shares a node's heap among all that can take much of it, so that they fit even if all are full.
 * Clients get what the manual promises. The window and then the archive get what is left, up to
 * their own wishes (journal/admitting-memory.md).
 */
public record HeapBudgets(long heapBytes) {
  private static final long MIB = 1 << 20;

  /** A chunk of the archive is held once while it is stored, and twice while it is read back. */
  private static final long CHUNK_BYTES = 24 * MIB;

  /** Those of this process. */
  public static HeapBudgets given() {
    return new HeapBudgets(Runtime.getRuntime().maxMemory());
  }

  /** What a budget for clients can grant, with the part on top that is kept for newcomers. */
  public static long withNewcomers(long capacity) {
    return capacity + capacity / 8;
  }

  public long writeBytes() {
    return Math.min(256 * MIB, heapBytes / 8);
  }

  public long readBytes() {
    return Math.min(64 * MIB, heapBytes / 16);
  }

  public long replyBytes() {
    return Math.min(256 * MIB, heapBytes / 4);
  }

  /** These lie outside the heap, where the JVM allows as much again. */
  public long bodyBytes() {
    return Math.min(256 * MIB, heapBytes / 4);
  }

  /**
   * The decoded log that feeds share. It lasts for over two seconds at the peak, so a feed that is
   * held up, or comes from another node, need not read the log. That costs several times as much.
   */
  public long tailBytes() {
    return Math.min(128 * MIB, heapBytes / 20);
  }

  public WindowLimits window() {
    WindowLimits wanted = wantedWindow();
    long leftBytes = heapBytes - fixedBytes() - leastChunks() * CHUNK_BYTES;
    return new WindowLimits(
        wanted.versions(),
        Math.min(Math.max(leftBytes, heapBytes / 10), wanted.bytes()),
        wanted.generationWrites(),
        wanted.counterSlots());
  }

  /** How many of the archive's chunks may always be under way. */
  public int leastChunks() {
    return Math.clamp(heapBytes / (384 * MIB), 1, 4);
  }

  /** How many a round may grow to. Rounds grow only in a heap that has room for four. */
  public int mostChunks() {
    long leftBytes = Math.min(heapBytes / 6, heapBytes - fixedBytes() - window().bytes());
    return leastChunks() < 4
        ? leastChunks()
        : Math.clamp(leftBytes / CHUNK_BYTES, 4, Integer.MAX_VALUE);
  }

  /** What is taken if all are full at once. */
  long totalBytes() {
    return fixedBytes() + window().bytes() + mostChunks() * CHUNK_BYTES;
  }

  private WindowLimits wantedWindow() {
    return WindowLimits.forHeap(heapBytes).withRoomForCounters(heapBytes);
  }

  private long fixedBytes() {
    // The record's index, the flush, pages that are read ahead, and the notes on failed writes.
    long smallerBytes = heapBytes / 10;
    return withNewcomers(writeBytes() + readBytes() + replyBytes())
        + wantedWindow().counterBytes()
        + tailBytes()
        + LogOptions.cacheBytesIn(heapBytes)
        + smallerBytes;
  }
}
