package io.tidemark.store.data;

import java.util.Arrays;

/** Reads what a {@link ByteWriter} wrote. Reading past the end is a {@link FormatException}. */
public final class ByteReader {
  /** In each of eight bytes, the bit which says that a number goes on. */
  private static final long MORE_BITS = 0x80808080_80808080L;

  private byte[] array;
  private int position;
  private int end;

  public ByteReader() {
    this(new byte[0]);
  }

  public ByteReader(byte[] array) {
    this.array = array;
    this.end = array.length;
  }

  public ByteReader reset(byte[] source, int offset, int length) {
    array = source;
    position = offset;
    end = offset + length;
    return this;
  }

  public byte[] array() {
    return array;
  }

  public int position() {
    return position;
  }

  /** Returns to a position that it has been at. */
  public void moveTo(int earlier) {
    position = earlier;
  }

  public int remaining() {
    return end - position;
  }

  public int getByte() {
    return array[skip(1)] & 0xFF;
  }

  public long getNumber() {
    return position < end && array[position] >= 0 ? array[position++] : getLongerNumber();
  }

  /** The same for a number that is as likely to take two bytes as one. */
  public long getSmallNumber() {
    int at = position;
    if (at + 1 >= end || (array[at] & array[at + 1]) < 0) {
      return getLongerNumber();
    }
    int more = array[at] >> (Integer.SIZE - 1);
    position = at + 1 - more;
    return (array[at] & 0x7F) | (array[at + 1] << 7 & more);
  }

  /** Reads a number of up to eight bytes at once, as a loop would mispredict its length. */
  private long getLongerNumber() {
    if (end - position < Long.BYTES) {
      return getNumberByBytes();
    }
    long word = nextWord();
    long lastBytes = ~word & MORE_BITS;
    if (lastBytes == 0) {
      return getNumberByBytes();
    }
    position += Long.numberOfTrailingZeros(lastBytes) / Byte.SIZE + 1;
    long bits = word & (lastBytes ^ (lastBytes - 1));
    // Closes the gaps between the groups of 7 bits, then between those of 14, and of 28.
    bits = (bits & 0x007F007F_007F007FL) | (bits & 0x7F007F00_7F007F00L) >>> 1;
    bits = (bits & 0x00003FFF_00003FFFL) | (bits & 0x3FFF0000_3FFF0000L) >>> 2;
    return (bits & 0x0FFFFFFFL) | (bits & 0x0FFFFFFF_00000000L) >>> 4;
  }

  private long getNumberByBytes() {
    long value = 0;
    int at = position;
    for (int shift = 0; shift < Long.SIZE && at < end; shift += 7) {
      byte next = array[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new FormatException("a number is cut short or too long");
  }

  public void skipNumbers(int count) {
    for (int i = 0; i < count; i++) {
      var _ = getLongerNumber();
    }
  }

  /** It takes one step if they have at most eight bytes together. */
  public void skipThreeNumbers() {
    long lastBytes = remaining() < Long.BYTES ? 0 : ~nextWord() & MORE_BITS;
    lastBytes &= lastBytes - 1;
    lastBytes &= lastBytes - 1;
    if (lastBytes == 0) {
      skipNumbers(3);
    } else {
      position += Long.numberOfTrailingZeros(lastBytes) / Byte.SIZE + 1;
    }
  }

  /** The next eight bytes, the first least significant. */
  private long nextWord() {
    return Long.reverseBytes((long) ByteWriter.LONG.get(array, position));
  }

  public long getSigned() {
    long folded = getLongerNumber();
    return folded >>> 1 ^ -(folded & 1);
  }

  public long getLong() {
    return (long) ByteWriter.LONG.get(array, skip(Long.BYTES));
  }

  /** A number that must lie between zero and {@code max}. */
  public int getInt(int max) {
    long value = getNumber();
    if (value < 0 || value > max) {
      throw new FormatException("a length or index of " + value + " is not within " + max);
    }
    return (int) value;
  }

  /** The length of bytes that follow. */
  public int getLength() {
    return getInt(remaining());
  }

  /** Passes over bytes, and returns where they start. */
  public int skip(int length) {
    if (length > end - position) {
      throw new FormatException("a record is cut short");
    }
    position += length;
    return position - length;
  }

  /** Reads a length, and points the slice at that many bytes. */
  public void getSized(ByteSlice into) {
    int length = getLength();
    into.set(array, skip(length), length);
  }

  public byte[] getBytes(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(array, start, start + length);
  }
}
