package io.tidemark.store.data.batch;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import java.util.Arrays;

/**
 * Numbers the names that the open batch has spelt out: callers, procedures, and the owners that
 * keys start with. A name is known by where it lies in the batch, so nothing is copied.
 */
final class NameCodes {
  static final int UNKNOWN = -1;

  /** Past this many, a new name is not remembered, and is spelt out each time. */
  private static final int MOST_NAMES = 512;

  private static final int SLOTS = 2 * MOST_NAMES;

  /** One more than the code of the name in each slot, and zero if it is free. */
  private final short[] slots = new short[SLOTS];

  private final short[] slotOfCode = new short[MOST_NAMES];
  private final int[] offsets = new int[MOST_NAMES];
  private final int[] lengths = new int[MOST_NAMES];
  private final long[] heads = new long[MOST_NAMES];
  private int count;

  /** The free slot at which the last search ended. */
  private int vacancy;

  private long missedHead;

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
  int find(byte[] batch, byte[] name, int offset, int length) {
    long head = length == 0 ? 0 : Words.head(name, offset, length);
    long hash = length <= Long.BYTES ? KeyHash.of(head) : KeyHash.of(name, offset, length);
    int slot = (int) hash & (SLOTS - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (SLOTS - 1)) {
      int code = slots[slot] - 1;
      int at = offsets[code];
      if (heads[code] == head
          && lengths[code] == length
          && (length <= Long.BYTES
              || Arrays.equals(batch, at, at + length, name, offset, offset + length))) {
        return code;
      }
    }
    vacancy = slot;
    missedHead = head;
    return UNKNOWN;
  }

  /** Notes where the name that {@link #find} has just missed was written. */
  void add(int offset, int length) {
    if (!isFull()) {
      slotOfCode[count] = (short) vacancy;
      offsets[count] = offset;
      lengths[count] = length;
      heads[count] = missedHead;
      slots[vacancy] = (short) (count + 1);
    }
    count++;
  }
}
