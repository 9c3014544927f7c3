package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote, in the same order. */
final class Decoder {
  private final byte[] bytes;
  private int position;

  Decoder(Bytes value) {
    this(value, Encoder.FORMAT);
  }

  Decoder(Bytes value, int expected) {
    bytes = value.array();
    int format = next();
    if (format != expected) {
      throw new IllegalArgumentException(
          "this ledger reads format " + expected + ", but the record has format " + format);
    }
  }

  String name() {
    int length = next();
    position += length;
    return new String(bytes, position - length, length, US_ASCII);
  }

  /** What follows a record's origin: its reference, if its format has one. */
  @Nullable String reference() {
    return bytes[0] == Encoder.REFERENCED_FORMAT ? bytes().asUtf8() : null;
  }

  /** Passes over that, and returns where its length stands, or -1. */
  int skipReference() {
    return bytes[0] == Encoder.REFERENCED_FORMAT ? skipName() : -1;
  }

  /** Passes over a name or bytes, and returns where their length stands. */
  int skipName() {
    int start = position;
    position = start + 1 + Byte.toUnsignedInt(bytes[start]);
    return start;
  }

  Bytes bytes() {
    int length = next();
    position += length;
    return Bytes.wrap(Arrays.copyOfRange(bytes, position - length, position));
  }

  long number() {
    long zigzag = 0;
    int octet = 0x80;
    for (int shift = 0; octet >= 0x80; shift += 7) {
      octet = next();
      zigzag |= (octet & 0x7fL) << shift;
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Whether the number that was just read, and is not zero, is a padded one. */
  boolean wasPadded() {
    return bytes[position - 1] == 0;
  }

  /** The text at the end, or null if there is none. */
  @Nullable String rest() {
    return position == bytes.length
        ? null
        : new String(bytes, position, bytes.length - position, UTF_8);
  }

  private int next() {
    return Byte.toUnsignedInt(bytes[position++]);
  }
}
