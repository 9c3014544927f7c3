package io.tidemark.store.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads short stretches of bytes eight at a time, where a loop or a call would cost more. */
public final class Words {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x01010101_01010101L;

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
