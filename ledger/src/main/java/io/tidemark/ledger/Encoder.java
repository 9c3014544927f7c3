package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a stored value: a format byte, then names and numbers, then free text to the end. */
final class Encoder {
  static final byte FORMAT = 1;

  /** The format of a record whose value starts with its {@link Origin}. */
  static final byte RECORD_FORMAT = 2;

  /** The same with a reference after the origin. Release 0.4.0 cannot read it. */
  static final byte REFERENCED_FORMAT = 4;

  private byte[] bytes = new byte[64];
  private int size;

  Encoder() {
    this(FORMAT);
  }

  Encoder(byte format) {
    put(format);
  }

  /** At most 255 bytes, after their length. */
  Encoder bytes(Bytes value) {
    put(value.length());
    int at = take(value.length());
    System.arraycopy(value.array(), 0, bytes, at, value.length());
    return this;
  }

  /** At most 255 ASCII characters, after their length. */
  Encoder name(String name) {
    return nameFrom(name, 0);
  }

  /** Likewise the {@code NAME} of {@code BANK/NAME}. */
  Encoder localPart(String owned) {
    return nameFrom(owned, owned.indexOf('/') + 1);
  }

  /** Leaves room for bytes that the store fills in. */
  Encoder blank(int length) {
    take(length);
    return this;
  }

  /** A zigzag varint. */
  Encoder number(long number) {
    long rest = (number << 1) ^ (number >> 63);
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      put((int) rest | 0x80);
    }
    put((int) rest);
    return this;
  }

  /** The same number with one byte more than it needs, which marks it for a reader who looks. */
  Encoder paddedNumber(long number) {
    number(number).bytes[size - 1] |= (byte) 0x80;
    return blank(1);
  }

  Bytes finish(@Nullable String text) {
    byte[] tail = text == null ? Bytes.EMPTY.array() : text.getBytes(UTF_8);
    byte[] value = Arrays.copyOf(bytes, size + tail.length);
    System.arraycopy(tail, 0, value, size, tail.length);
    return Bytes.wrap(value);
  }

  @SuppressWarnings("deprecation") // It keeps each character's low byte, with no copy between.
  private Encoder nameFrom(String text, int from) {
    put(text.length() - from);
    int at = take(text.length() - from);
    text.getBytes(from, text.length(), bytes, at);
    return this;
  }

  private void put(int octet) {
    int at = take(1);
    bytes[at] = (byte) octet;
  }

  /** Adds so many zeros, and returns where they start. */
  private int take(int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + length));
    }
    size += length;
    return size - length;
  }
}
