package io.tidemark.server.front.admission;

/** How much of a heap of this size a node gives to its clients' requests and replies. */
public record HeapBudgets(long heapBytes) {
  private static final long MIB = 1 << 20;

  long writeBytes() {
    return Math.min(256 * MIB, heapBytes / 8);
  }

  long readBytes() {
    return Math.min(64 * MIB, heapBytes / 16);
  }

  /** These lie outside the heap, where the JVM allows as much again. */
  long bodyBytes() {
    return Math.min(256 * MIB, heapBytes / 4);
  }

  long replyBytes() {
    return Math.min(256 * MIB, heapBytes / 4);
  }
}
