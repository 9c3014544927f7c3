package io.tidemark.store.window;

import io.tidemark.api.Check;

/**
 * How far the window may run ahead of the engine before new writes are refused.
 *
 * @param versions transactions that are applied and not yet in the engine
 * @param bytes the heap that they take; {@link #sparedBytes} come on top of this
 * @param generationWrites the writes in one generation, the unit in which memory is released
 */
public record WindowLimits(long versions, long bytes, int generationWrites) {
  public WindowLimits {
    Check.that(versions > 0 && bytes > 0, "the window has room", versions, bytes);
    Check.that(generationWrites > 0, "a generation holds a write");
  }

  /** The most heap that drained generations keep. A full one fits, unless the heap is tiny. */
  public long sparedBytes() {
    return Math.max(Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 10), bytes);
  }

  /**
   * Half a million versions, in a third of the heap and at most 1 GiB. In a small heap, what a node
   * always holds leaves the collector too little room for that. There the window takes a fifth, and
   * has smaller generations, as drained ones are kept on top. In a tiny one it takes a tenth.
   */
  public static WindowLimits defaults() {
    long heap = Runtime.getRuntime().maxMemory();
    if (heap < 448L << 20) {
      return new WindowLimits(500_000, heap / 10, 1 << 15);
    }
    return heap < 1536L << 20
        ? new WindowLimits(500_000, heap / 5, 1 << 16)
        : new WindowLimits(500_000, Math.min(1L << 30, heap / 3), 1 << 17);
  }
}
