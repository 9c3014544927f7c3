package io.tidemark.store.engine.rocks.buffer;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Brings scattered rows into the processor's cache. In a tight loop without branches the waits for
 * memory overlap, so that each costs a tenth of what it would alone.
 */
final class Prefetch {
  private static final int CACHE_LINE_BYTES = 64;

  private final MemorySegment memory;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
  private int sink;

  Prefetch(MemorySegment memory) {
    this.memory = memory;
  }

  /** Reads from about the first {@code bytes} of some rows. */
  void touch(int[] addresses, int from, int to, int bytes) {
    int last = Math.min(bytes, RowMemory.PADDING_BYTES) - 1;
    for (int at = 0; at < last; at += CACHE_LINE_BYTES) {
      touchAt(addresses, from, to, at);
    }
    touchAt(addresses, from, to, last);
  }

  private void touchAt(int[] addresses, int from, int to, long offset) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += memory.get(ValueLayout.JAVA_BYTE, addresses[i] + offset);
    }
    sink += sum;
  }
}
