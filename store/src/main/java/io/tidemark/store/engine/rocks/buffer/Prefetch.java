package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Brings scattered rows into the processor's cache. In a tight loop without branches the waits for
 * memory overlap, so that each costs a tenth of what it would alone.
 */
final class Prefetch {
  /** How many rows {@link #rowsOf} and {@link #chunksOf} take at once. */
  static final int MOST_ROWS = RowBlock.MOST_WRITES;

  private static final int CACHE_LINE_BYTES = 64;

  /** Longer chunks are read in order, which the processor foresees by itself. */
  private static final int MOST_CHUNKS = 4;

  private final int[] rows = new int[MOST_ROWS];
  private final int[] places = new int[MOST_ROWS];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
  private long sink;

  /** Reads from about the first {@code bytes} of some rows. */
  void touch(MemorySegment memory, int[] addresses, int from, int to, int bytes) {
    int last = Math.min(bytes, RowMemory.PADDING_BYTES) - 1;
    for (int at = 0; at < last; at += CACHE_LINE_BYTES) {
      touchAt(memory, addresses, from, to, at);
    }
    touchAt(memory, addresses, from, to, last);
  }

  /** Fetches what writes to some keys will need: their slots, rows and newest chunks. */
  void rowsOf(MemorySegment memory, RowIndex index, long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      places[i] = index.addressOf(index.firstSlot(hashes[i]));
    }
    touch(memory, places, 0, count, 2 * Long.BYTES);
    int found = findRows(memory, hashes, count);
    touch(memory, rows, 0, found, RowFormat.KEY_AT + 4 * Long.BYTES);
    for (int i = 0; i < found; i++) {
      long head = memory.get(JAVA_LONG_UNALIGNED, rows[i]);
      places[i] = rows[i] + (int) RowFormat.stateOffset(head, RowFormat.count(head));
    }
    touch(memory, places, 0, found, RowFormat.STATE_BYTES);
  }

  /** Fetches the newest few chunks of some rows, which have themselves been touched. */
  void chunksOf(MemorySegment memory, int[] addresses, int from, int to) {
    int count = to - from;
    // The newest state is read first, and lies at the far end of its chunk.
    for (int i = 0; i < count; i++) {
      int row = addresses[from + i];
      long head = memory.get(JAVA_LONG_UNALIGNED, row);
      places[i] = row + (int) RowFormat.stateOffset(head, RowFormat.count(head) - 1);
    }
    touch(memory, places, 0, count, RowFormat.STATE_BYTES);
    System.arraycopy(addresses, from, rows, 0, count);
    System.arraycopy(addresses, from, places, 0, count);
    for (int round = 0; round < MOST_CHUNKS && count > 0; round++) {
      count = followHeads(memory, count);
      touch(memory, places, 0, count, RowFormat.chunkBytes(4));
    }
  }

  /** Lists the rows that lie in the first two slots of their hashes, which nearly all do. */
  private int findRows(MemorySegment memory, long[] hashes, int count) {
    int found = 0;
    for (int i = 0; i < count; i++) {
      long first = memory.get(JAVA_LONG_UNALIGNED, places[i]);
      long second = memory.get(JAVA_LONG_UNALIGNED, (long) places[i] + Long.BYTES);
      int row = RowIndex.rowOf(ifMatching(first, hashes[i], second));
      rows[found] = row;
      found += -row >>> (Integer.SIZE - 1);
    }
    return found;
  }

  /** The first of two entries that matches a hash, or zero. */
  private static long ifMatching(long first, long hash, long second) {
    long isFirst = (((first ^ hash) >>> Integer.SIZE) - 1) >> (Long.SIZE - 1);
    long isSecond = (((second ^ hash) >>> Integer.SIZE) - 1) >> (Long.SIZE - 1);
    return (first & isFirst) | (second & isSecond & ~isFirst);
  }

  /**
   * Moves each place from a head to that head's chunk, which begins with the next head. It drops
   * the rows whose chunk is as small as a first one, since that lies in the row itself.
   */
  private int followHeads(MemorySegment memory, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long head = memory.get(JAVA_LONG_UNALIGNED, places[i]);
      int row = rows[i];
      rows[kept] = row;
      places[kept] = row + (int) RowFormat.chunkOffset(head);
      kept += (2 - RowFormat.room(head)) >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  private void touchAt(MemorySegment memory, int[] addresses, int from, int to, long offset) {
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += memory.get(JAVA_BYTE, addresses[i] + offset);
    }
    sink += sum;
  }
}
