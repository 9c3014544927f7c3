package io.tidemark.store.data.batch;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import java.util.Arrays;

/**
 * Numbers the names that the open batch has spelt out: its tables; or its callers, procedures, and
 * the owners that keys start with. A name is known by where it lies in the batch, so nothing is
 * copied.
 */
final class NameCodes {
  static final int UNKNOWN = -1;

  /** Past this many, a new name is not remembered, and is spelt out each time. */
  private static final int MOST_NAMES = 512;

  private static final int SLOTS = 4 * MOST_NAMES;

  // What is kept of each name: its first and its last eight bytes, and its offset above its length.
  private static final int HEAD = 0;
  private static final int TAIL = 1;
  private static final int PLACE = 2;
  private static final int WORDS = 3;

  /** One more than the code of the name in each slot, and zero if it is free. */
  private final short[] slots = new short[SLOTS];

  private final short[] slotOfCode = new short[MOST_NAMES];
  private final long[] known = new long[MOST_NAMES * WORDS];
  private int count;

  void clear() {
    for (int code = 0; code < Math.min(count, MOST_NAMES); code++) {
      slots[slotOfCode[code]] = 0;
    }
    count = 0;
  }

  boolean isFull() {
    return count >= MOST_NAMES;
  }

  /** The code that the next new name gets. */
  int next() {
    return count;
  }

  /** The name's code, or {@link #UNKNOWN}. */
  int find(ByteWriter batch, byte[] name, int offset, int length) {
    long head = headOf(name, offset, length);
    long tail = tailOf(name, offset, length);
    for (int slot = firstSlot(head, name, offset, length);
        slots[slot] != 0;
        slot = (slot + 1) & (SLOTS - 1)) {
      int code = slots[slot] - 1;
      long place = known[code * WORDS + PLACE];
      int at = (int) (place >>> Integer.SIZE);
      if (known[code * WORDS + HEAD] == head
          && known[code * WORDS + TAIL] == tail
          && (int) place == length
          && (length <= 2 * Long.BYTES
              || Arrays.equals(batch.array(), at, at + length, name, offset, offset + length))) {
        return code;
      }
    }
    return UNKNOWN;
  }

  /** Gives the next code to the name with which the batch now ends. */
  void add(ByteWriter batch, int length) {
    if (!isFull()) {
      int offset = batch.size() - length;
      long head = headOf(batch.array(), offset, length);
      long tail = tailOf(batch.array(), offset, length);
      int slot = firstSlot(head, batch.array(), offset, length);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (SLOTS - 1);
      }
      slots[slot] = (short) (count + 1);
      slotOfCode[count] = (short) slot;
      known[count * WORDS + HEAD] = head;
      known[count * WORDS + TAIL] = tail;
      known[count * WORDS + PLACE] = (long) offset << Integer.SIZE | length;
    }
    count++;
  }

  private static long headOf(byte[] name, int offset, int length) {
    return length == 0 ? 0 : Words.head(name, offset, length);
  }

  private static long tailOf(byte[] name, int offset, int length) {
    return length <= Long.BYTES
        ? 0
        : (long) ByteWriter.LONG.get(name, offset + length - Long.BYTES);
  }

  private static int firstSlot(long head, byte[] name, int offset, int length) {
    long hash = length <= Long.BYTES ? KeyHash.of(head) : KeyHash.of(name, offset, length);
    return (int) hash & (SLOTS - 1);
  }
}
