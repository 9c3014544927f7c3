package io.tidemark.store.data.batch;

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

  private static final int SLOTS = 2 * MOST_NAMES;

  // A slot's words: the name's first eight bytes, its last eight if it has more, and where it lies
  // in the batch, above its code, above one more than its length. The last is zero in a free slot.
  private static final int HEAD = 0;
  private static final int TAIL = 1;
  private static final int PLACE = 2;
  private static final int WORDS = 4;
  private static final int CODE_SHIFT = Character.SIZE;

  /** The head and the tail are all of a name that is no longer. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private final long[] slots = new long[SLOTS * WORDS];
  private final int[] slotOfCode = new int[MOST_NAMES];
  private int count;

  void clear() {
    for (int code = 0; code < Math.min(count, MOST_NAMES); code++) {
      slots[slotOfCode[code] + PLACE] = 0;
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
    if (length <= SHORT_BYTES && offset <= name.length - Long.BYTES) {
      long head = (long) Words.WORD.get(name, offset) & Words.mask(length);
      long tail = tailOf(name, offset, length);
      int slot = slotOf(KeyHash.of(head, tail));
      int place = (int) slots[slot + PLACE];
      if (slots[slot + HEAD] == head && slots[slot + TAIL] == tail && (char) place == length + 1) {
        return place >>> CODE_SHIFT;
      }
    }
    long place = slots[search(batch, name, offset, length) + PLACE];
    return place == 0 ? UNKNOWN : (int) place >>> CODE_SHIFT;
  }

  /** Gives the next code to the name that lies at this place in the batch. */
  void add(byte[] batch, int offset, int length) {
    if (!isFull()) {
      int slot = search(batch, batch, offset, length);
      slotOfCode[count] = slot;
      slots[slot + HEAD] = headOf(batch, offset, length);
      slots[slot + TAIL] = tailOf(batch, offset, length);
      slots[slot + PLACE] = (long) offset << Integer.SIZE | (long) count << CODE_SHIFT | length + 1;
    }
    count++;
  }

  /** The name's slot, or else the free one that it would get. */
  private int search(byte[] batch, byte[] name, int offset, int length) {
    long head = headOf(name, offset, length);
    long tail = tailOf(name, offset, length);
    long hash = length <= SHORT_BYTES ? KeyHash.of(head, tail) : KeyHash.of(name, offset, length);
    for (int slot = slotOf(hash); ; slot = (slot + WORDS) & (SLOTS * WORDS - 1)) {
      long place = slots[slot + PLACE];
      int at = (int) (place >>> Integer.SIZE);
      if (place == 0
          || (slots[slot + HEAD] == head
              && slots[slot + TAIL] == tail
              && (char) place == length + 1
              && (length <= SHORT_BYTES
                  || Arrays.equals(batch, at, at + length, name, offset, offset + length)))) {
        return slot;
      }
    }
  }

  private static long headOf(byte[] name, int offset, int length) {
    return length == 0 ? 0 : Words.head(name, offset, length);
  }

  private static long tailOf(byte[] name, int offset, int length) {
    return length <= Long.BYTES ? 0 : (long) Words.WORD.get(name, offset + length - Long.BYTES);
  }

  private static int slotOf(long hash) {
    return ((int) hash & (SLOTS - 1)) * WORDS;
  }
}
