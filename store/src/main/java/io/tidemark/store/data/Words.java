package io.tidemark.store.data;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads short stretches of bytes eight at a time, where a loop or a call would cost more. */
public final class Words {
  /** Eight bytes, the first least significant. */
  public static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final ValueLayout.OfLong NATIVE_WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x01010101_01010101L;

  private static final int SHORT_BYTES = 4 * Long.BYTES;
  private static final int NAME_BYTES = 2 * Long.BYTES;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int MOST_TOUCHED_BYTES = 512 << 10;

  private Words() {}

  /** The first eight of at least one byte, the first least significant, and zeros if they end. */
  public static long head(byte[] array, int from, int length) {
    long word = 0;
    if (array.length >= Long.BYTES) {
      int start = Math.min(from, array.length - Long.BYTES);
      word = (long) WORD.get(array, start) >>> (Byte.SIZE * (from - start));
    } else {
      for (int at = array.length - 1; at >= from; at--) {
        word = word << Byte.SIZE | (array[at] & 0xFF);
      }
    }
    return word & mask(length);
  }

  /**
   * Copies to the end of what an array holds, and may overwrite up to 32 bytes after the copy. For
   * keys and other short stretches that is a few instructions, with no branch on their length.
   */
  public static void append(byte[] source, int from, byte[] target, int to, int length) {
    if (length >= 0
        && length <= SHORT_BYTES
        && from <= source.length - SHORT_BYTES
        && to <= target.length - SHORT_BYTES) {
      long first = (long) WORD.get(source, from);
      long second = (long) WORD.get(source, from + Long.BYTES);
      long third = (long) WORD.get(source, from + 2 * Long.BYTES);
      long fourth = (long) WORD.get(source, from + 3 * Long.BYTES);
      WORD.set(target, to, first);
      WORD.set(target, to + Long.BYTES, second);
      WORD.set(target, to + 2 * Long.BYTES, third);
      WORD.set(target, to + 3 * Long.BYTES, fourth);
    } else {
      System.arraycopy(source, from, target, to, length);
    }
  }

  /** The same for what seldom has over 16 bytes. It is short enough for the compiler to inline. */
  public static void appendName(byte[] source, int from, byte[] target, int to, int length) {
    if (length >= 0
        && length <= NAME_BYTES
        && from <= source.length - NAME_BYTES
        && to <= target.length - NAME_BYTES) {
      WORD.set(target, to, (long) WORD.get(source, from));
      WORD.set(target, to + Long.BYTES, (long) WORD.get(source, from + Long.BYTES));
    } else {
      append(source, from, target, to, length);
    }
  }

  /** The same from memory outside the heap, of which it may read up to 32 bytes too many. */
  public static void append(MemorySegment source, long from, byte[] target, int to, int length) {
    if (length >= 0 && length <= SHORT_BYTES && to <= target.length - SHORT_BYTES) {
      WORD.set(target, to, source.get(NATIVE_WORD, from));
      WORD.set(target, to + Long.BYTES, source.get(NATIVE_WORD, from + Long.BYTES));
      WORD.set(target, to + 2 * Long.BYTES, source.get(NATIVE_WORD, from + 2 * Long.BYTES));
      WORD.set(target, to + 3 * Long.BYTES, source.get(NATIVE_WORD, from + 3 * Long.BYTES));
    } else {
      MemorySegment.copy(source, ValueLayout.JAVA_BYTE, from, target, to, length);
    }
  }

  /** Whether two stretches of one length have the same bytes. It is quickest for 16 to 32. */
  public static boolean areEqual(byte[] one, int from, byte[] other, int otherFrom, int length) {
    if (length < NAME_BYTES || length > SHORT_BYTES) {
      return Arrays.equals(one, from, from + length, other, otherFrom, otherFrom + length);
    }
    int last = length - NAME_BYTES;
    return (difference(one, from, other, otherFrom)
            | difference(one, from + last, other, otherFrom + last))
        == 0;
  }

  /** Zero only if the next 16 bytes are the same. */
  private static long difference(byte[] one, int from, byte[] other, int otherFrom) {
    return ((long) WORD.get(one, from) ^ (long) WORD.get(other, otherFrom))
        | ((long) WORD.get(one, from + Long.BYTES)
            ^ (long) WORD.get(other, otherFrom + Long.BYTES));
  }

  /**
   * Reads a byte of each cache line, as far as the processor's cache would keep them. The caller
   * must use the result, which means nothing.
   */
  public static int touch(byte[] array) {
    int sum = 0;
    for (int at = 0; at < Math.min(array.length, MOST_TOUCHED_BYTES); at += CACHE_LINE_BYTES) {
      sum += array[at];
    }
    return sum;
  }

  /** The bits that {@link #head} keeps. */
  public static long mask(int length) {
    return -1L >>> (Long.SIZE - Byte.SIZE * Math.min(length, Long.BYTES));
  }

  /** Where a byte other than zero first lies in a range, or -1. */
  public static int indexOf(byte[] array, byte wanted, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long word = head(array, at, to - at) ^ (EACH_BYTE * (wanted & 0xFF));
      long zeros = (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
      if (zeros != 0) {
        return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
      }
    }
    return -1;
  }
}
