package io.tidemark.store.window;

import io.tidemark.api.Check;

/**
 * How far the window may run ahead of the engine before new writes are refused.
 *
 * @param versions transactions that are applied and not yet in the engine
 * @param bytes the heap that they take; four drained generations are kept on top of this
 * @param generationWrites the writes in one generation, the unit in which memory is released
 */
public record WindowLimits(long versions, long bytes, int generationWrites) {
  public WindowLimits {
    Check.that(versions > 0 && bytes > 0, "the window has room", versions, bytes);
    Check.that(generationWrites > 0, "a generation holds a write");
  }

  /**
   * Half a million versions, in a third of the heap and at most 1 GiB. A small heap gets smaller
   * generations, as drained ones are kept on top.
   */
  public static WindowLimits defaults() {
    long bytes = Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 3);
    return new WindowLimits(500_000, bytes, bytes < 512 << 20 ? 1 << 16 : 1 << 17);
  }
}
