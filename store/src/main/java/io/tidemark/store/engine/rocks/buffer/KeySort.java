package io.tidemark.store.engine.rocks.buffer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts keys that lie in one array, keeping equal ones in their order. It sorts plain numbers, each
 * of which packs only those bits of a key in which the keys differ. Keys are mostly digits and
 * shared text, so one number often holds all that tells them apart. Ties are sorted likewise, by
 * their later bytes, and only when the caller is about to read them.
 */
final class KeySort {
  /** The array must go on for this long after its last key. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** How many words of eight bytes one round looks at. */
  private static final int WORDS = 4;

  /** So few keys are sorted by comparing them. */
  private static final int FEW_KEYS = 12;

  private long[][] words = new long[WORDS][0];
  private byte[] array = new byte[0];
  private long[] keys = new long[0];
  private long[] packed = new long[0];
  private int count;
  private Round first = Round.LAST;

  /**
   * What a round leaves to do.
   *
   * @param indexBits the low bits of each packed number, which play no part in a tie
   * @param shared keys that tie share this many bytes, if short ones are padded with zeros
   */
  private record Round(int indexBits, int shared) {
    /** Keys that tie are equal. */
    static final Round LAST = new Round(0, 0);
  }

  /** Names a key by where it lies. */
  static long key(int offset, int length) {
    return (long) offset << Integer.SIZE | length;
  }

  static int offsetOf(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  static int lengthOf(long key) {
    return (int) key;
  }

  /**
   * Puts keys that share their first {@code known} bytes nearly in order. Then call {@link #finish}
   * until it has reached the end.
   */
  void begin(byte[] bytes, long[] unsorted, int keyCount, int known) {
    array = bytes;
    keys = unsorted;
    count = keyCount;
    if (packed.length < count) {
      words = new long[WORDS][unsorted.length];
      packed = new long[unsorted.length];
    }
    first = round(0, count, known);
  }

  /** Goes on from where it last ended up to {@code to} at least, and returns how far. */
  int finish(int from, int to) {
    return sortTies(from, Math.min(to, count), count, first);
  }

  @CanIgnoreReturnValue
  private int sortTies(int from, int to, int limit, Round round) {
    if (round.indexBits == 0) {
      return to;
    }
    int start = from;
    while (start < to) {
      int end = start + 1;
      while (end < limit && (packed[end] ^ packed[start]) >>> round.indexBits == 0) {
        end++;
      }
      if (end - start > 1) {
        sortTies(start, end, end, round(start, end, round.shared));
      }
      start = end;
    }
    return start;
  }

  /** Sorts keys that share their first {@code known} bytes, as far as one number tells. */
  private Round round(int from, int to, int known) {
    if (to - from <= FEW_KEYS) {
      insertEach(from, to);
      return Round.LAST;
    }
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int i = from; i < to; i++) {
      long key = keys[i];
      shortest = Math.min(shortest, lengthOf(key));
      longest = Math.max(longest, lengthOf(key));
      words[0][i] = word(key, known);
      words[1][i] = word(key, known + Long.BYTES);
      words[2][i] = word(key, known + 2 * Long.BYTES);
      words[3][i] = word(key, known + 3 * Long.BYTES);
      packed[i] = 0;
    }
    int indexBits = bitsOf(to - from);
    int shared = known + WORDS * Long.BYTES;
    int freeBits = Long.SIZE - 1 - indexBits;
    for (int word = 0; word < WORDS; word++) {
      long mask = differences(words[word], from, to);
      // The last differences that do not fit are left to the next round.
      for (; Long.bitCount(mask) > freeBits; mask &= mask - 1) {
        int last = Long.numberOfLeadingZeros(Long.lowestOneBit(mask));
        shared = Math.min(shared, known + word * Long.BYTES + last / Byte.SIZE);
      }
      freeBits -= Long.bitCount(mask);
      pack(words[word], mask, from, to);
    }
    // Of two keys that are equal but for the padding, the shorter comes first.
    boolean isLast = shared >= longest && bitsOf(longest - shortest) <= freeBits;
    int lengthBits = isLast ? bitsOf(longest - shortest) : 0;

    for (int i = from; i < to; i++) {
      long number = packed[i] << lengthBits | (isLast ? lengthOf(keys[i]) - shortest : 0);
      packed[i] = number << indexBits | (i - from);
    }
    Arrays.sort(packed, from, to);
    long[] before = words[0];
    System.arraycopy(keys, from, before, from, to - from);
    for (int i = from; i < to; i++) {
      keys[i] = before[from + (int) (packed[i] & ((1L << indexBits) - 1))];
    }
    return isLast ? Round.LAST : new Round(indexBits, shared);
  }

  /** The bits in which any word differs from the first. */
  private static long differences(long[] column, int from, int to) {
    long bits = 0;
    for (int i = from; i < to; i++) {
      bits |= column[i] ^ column[from];
    }
    return bits;
  }

  /** Appends those bits of each word to its key's number. */
  private void pack(long[] column, long mask, int from, int to) {
    for (int i = from; mask != 0 && i < to; i++) {
      packed[i] = packed[i] << Long.bitCount(mask) | Long.compress(column[i], mask);
    }
  }

  private void insertEach(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      int at = i;
      for (; at > from && follows(keys[at - 1], key); at--) {
        keys[at] = keys[at - 1];
      }
      keys[at] = key;
    }
  }

  private boolean follows(long key, long other) {
    int from = offsetOf(key);
    int otherFrom = offsetOf(other);
    return Arrays.compareUnsigned(
            array, from, from + lengthOf(key), array, otherFrom, otherFrom + lengthOf(other))
        > 0;
  }

  /** Eight bytes of a key, with zeros for those beyond its end. */
  private long word(long key, int at) {
    int start = Math.min(at, lengthOf(key));
    int halfBits = Math.min(lengthOf(key) - start, Long.BYTES) * Byte.SIZE / 2;
    // In two halves, because a shift by 64 would shift nothing.
    return (long) WORD.get(array, offsetOf(key) + start) & ~(-1L >>> halfBits >>> halfBits);
  }

  private static int bitsOf(int number) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(number);
  }
}
