package io.tidemark.store.data;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Check;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing array that bytes and variable-length integers are appended to. */
public final class ByteWriter {
  public static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  public static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  public static final int LONGEST_NUMBER = 10;

  private byte[] array;
  private int size;

  public ByteWriter(int capacity) {
    array = new byte[capacity];
  }

  public ByteWriter putByte(int value) {
    reserve(1);
    array[size++] = (byte) value;
    return this;
  }

  /** Seven bits to a byte, least significant first. */
  public ByteWriter putNumber(long value) {
    size = putNumber(value, withRoom(LONGEST_NUMBER), size);
    return this;
  }

  /** The same into an array that has room. Returns where the number ends. */
  public static int putNumber(long value, byte[] bytes, int from) {
    int at = from;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[at] = (byte) rest;
    return at + 1;
  }

  /**
   * The backing array, with room for so many more bytes. The caller writes those from {@link #size}
   * on, and gives their end to {@link #truncate}.
   */
  public byte[] withRoom(int bytes) {
    reserve(bytes);
    return array;
  }

  /** A number that is as likely to be negative, and is short if it is near zero. */
  public ByteWriter putSigned(long value) {
    return putNumber(value << 1 ^ value >> 63);
  }

  /** Eight bytes, most significant first. */
  public ByteWriter putLong(long value) {
    reserve(Long.BYTES);
    LONG.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Four bytes, most significant first. */
  public ByteWriter putInt(int value) {
    reserve(Integer.BYTES);
    INT.set(array, size, value);
    size += Integer.BYTES;
    return this;
  }

  /** The bytes that {@link #putNumber} takes for a value. */
  public static int numberBytes(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  public ByteWriter put(byte[] source, int offset, int length) {
    reserve(length);
    Words.append(source, offset, array, size, length);
    size += length;
    return this;
  }

  /** Leaves room for bytes that the caller fills in, and returns where they start. */
  public int skip(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  /** The length, then the bytes. */
  public ByteWriter putSized(byte[] source, int offset, int length) {
    return putNumber(length).put(source, offset, length);
  }

  public ByteWriter put(ByteSlice source) {
    return put(source.array(), source.offset(), source.length());
  }

  public ByteWriter putSized(ByteSlice source) {
    return putSized(source.array(), source.offset(), source.length());
  }

  /** The length and the bytes of a valid name, which is ASCII. */
  public ByteWriter putName(String name) {
    return putNumber(name.length()).putAscii(name);
  }

  /** The same without the length. */
  @SuppressWarnings("deprecation") // It keeps each character's low byte, with no copy between.
  public ByteWriter putAscii(String name) {
    int length = name.length();
    reserve(length);
    name.getBytes(0, length, array, size);
    size += length;
    return this;
  }

  /**
   * Leaves room for the length of what is appended next, which must stay below 256 MiB.
   *
   * @return the position to give to {@link #endSized}
   */
  public int beginSized() {
    return putByte(0).putByte(0).putByte(0).putByte(0).size;
  }

  /** Fills in the length, as a number that is padded to four bytes. */
  public void endSized(int start) {
    int length = size - start;
    Check.that(length < 1 << 28, "a sized part fits its length", start, size);
    array[start - 4] = (byte) (length | 0x80);
    array[start - 3] = (byte) (length >>> 7 | 0x80);
    array[start - 2] = (byte) (length >>> 14 | 0x80);
    array[start - 1] = (byte) (length >>> 21);
  }

  /** The backing array, valid up to {@link #size} and until the next append. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }

  /** As {@link #putNumber}, with no branch on the length, where a processor cannot guess that. */
  @CanIgnoreReturnValue
  public ByteWriter putErraticNumber(long value) {
    size = putErraticNumber(value, withRoom(LONGEST_NUMBER), size);
    return this;
  }

  /** The same into an array that has room. Returns where the number ends. */
  public static int putErraticNumber(long value, byte[] bytes, int at) {
    if (value >>> (7 * Long.BYTES) != 0) {
      return putNumber(value, bytes, at);
    }
    int length = numberBytes(value);
    // Opens gaps between the groups of 28 bits, then between those of 14, and of 7.
    long bits = (value & 0x0FFFFFFFL) | (value & 0x00FFFFFF_F0000000L) << 4;
    bits = (bits & 0x00003FFF_00003FFFL) | (bits & 0x0FFFC000_0FFFC000L) << 2;
    bits = (bits & 0x007F007F_007F007FL) | (bits & 0x3F803F80_3F803F80L) << 1;
    long more = 0x00808080_80808080L >>> (Long.SIZE - Byte.SIZE * length);
    LONG.set(bytes, at, Long.reverseBytes(bits | more));
    return at + length;
  }

  private void reserve(int bytes) {
    if (bytes > array.length - size) {
      grow(bytes);
    }
  }

  private void grow(int bytes) {
    array = Arrays.copyOf(array, Math.max(size + bytes, size + size / 2));
  }
}
