package io.tidemark.store.window;

import io.tidemark.api.Check;
import io.tidemark.store.window.counter.CounterSlots;

/**
 * How far the window may run ahead of the engine before new writes are refused.
 *
 * @param versions transactions that are applied and not yet in the engine
 * @param bytes the heap that they take. Drained generations are kept in what they leave
 * @param generationWrites the writes in one generation, the unit in which memory is released
 * @param counterSlots how many counters a leader keeps, so that runs need not fetch them. Members
 *     work best with the same number
 */
public record WindowLimits(long versions, long bytes, int generationWrites, int counterSlots) {
  private static final long MOST_COUNTER_BYTES = 256 << 20;

  public WindowLimits {
    Check.that(versions > 0 && bytes > 0, "the window has room", versions, bytes);
    Check.that(generationWrites > 0, "a generation holds a write");
    Check.that(Integer.bitCount(counterSlots) == 1, "the slots are a power of two");
  }

  /** With about as many slots as a generation has writes. */
  public WindowLimits(long versions, long bytes, int generationWrites) {
    this(versions, bytes, generationWrites, Integer.highestOneBit(generationWrites));
  }

  /** The same with a tenth of the heap for counters, as a node that may lead has. */
  public WindowLimits withRoomForCounters(long heapBytes) {
    long room = Math.min(MOST_COUNTER_BYTES, heapBytes / 10);
    return new WindowLimits(versions, bytes, generationWrites, CounterSlots.fitting(room));
  }

  public long counterBytes() {
    return (long) counterSlots * CounterSlots.SLOT_BYTES;
  }

  /**
   * The most heap that all generations take, if any is drained. A full one fits, unless the heap is
   * tiny.
   */
  public long sparedBytes() {
    return Math.max(Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 10), bytes);
  }

  /**
   * Half a million versions, in a third of the heap and at most 1 GiB. In a small heap, what a node
   * always holds leaves the collector too little room for that. There the window takes a fifth, and
   * has smaller generations, so that drained ones fit too. In a tiny one it takes a tenth.
   */
  public static WindowLimits forHeap(long heap) {
    if (heap < 448L << 20) {
      return new WindowLimits(500_000, heap / 10, 1 << 15);
    }
    return heap < 1536L << 20
        ? new WindowLimits(500_000, heap / 5, 1 << 16)
        : new WindowLimits(500_000, Math.min(1L << 30, heap / 3), 1 << 17);
  }

  /** Those for the heap of this process. */
  public static WindowLimits defaults() {
    return forHeap(Runtime.getRuntime().maxMemory());
  }
}
