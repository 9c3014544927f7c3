package io.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.api.json.StoredReads;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** An immutable key or value. Compares by unsigned bytes, as tables are ordered. Base64 in JSON. */
public final class Bytes implements Comparable<Bytes> {
  public static final Bytes EMPTY = new Bytes(new byte[0]);

  private static final int SHOWN_BYTES = 120;

  private final byte[] data;

  /** The run that got these bytes from the store, which learns how any thread decodes them. */
  final @Nullable StoredReads source;

  private Bytes(byte[] data) {
    this(data, null);
  }

  private Bytes(byte[] data, @Nullable StoredReads source) {
    this.data = data;
    this.source = source;
  }

  /** For the store: an equal value, as it is handed to a run of a procedure. */
  public Bytes handedTo(@Nullable StoredReads run) {
    return new Bytes(data, run);
  }

  /** Takes the array without copying it. The caller must never change it afterwards. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Bytes wrap(byte[] data) {
    return new Bytes(data);
  }

  public static Bytes copyOf(byte[] data) {
    return new Bytes(data.clone());
  }

  /**
   * Encodes text. Half of a surrogate pair is {@code BAD_REQUEST}: it has no encoding, and Java's
   * question mark in its place would make one key of two texts.
   */
  public static Bytes utf8(String text) {
    if (!isWellFormed(text)) {
      throw TidemarkException.badRequest(
          "the text " + new Bytes(text.getBytes(UTF_8)) + " has half of a surrogate pair");
    }
    return new Bytes(text.getBytes(UTF_8));
  }

  /** Whether UTF-8 can store the text unchanged. */
  public static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        return false;
      }
    }
    return true;
  }

  /** A counter's value: eight bytes, big-endian. */
  public static Bytes ofLong(long value) {
    return new Bytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  /** The bytes themselves, not a copy. The caller must never change them. */
  @JsonValue
  public byte[] array() {
    return data;
  }

  public int length() {
    return data.length;
  }

  public boolean isEmpty() {
    return data.length == 0;
  }

  public byte byteAt(int index) {
    return data[index];
  }

  public String asUtf8() {
    return new String(data, UTF_8);
  }

  /** Reads a counter's value. */
  public long asLong() {
    if (data.length != Long.BYTES) {
      throw TidemarkException.badRequest("a counter has 8 bytes; this value has " + data.length)
          .causedBy(this);
    }
    return ByteBuffer.wrap(data).getLong();
  }

  public Bytes slice(int from, int to) {
    return new Bytes(Arrays.copyOfRange(data, from, to), source);
  }

  public Bytes concat(Bytes tail) {
    byte[] joined = Arrays.copyOf(data, data.length + tail.data.length);
    System.arraycopy(tail.data, 0, joined, data.length, tail.data.length);
    return new Bytes(joined);
  }

  public boolean startsWith(Bytes prefix) {
    int length = prefix.data.length;
    return data.length >= length && Arrays.equals(data, 0, length, prefix.data, 0, length);
  }

  /** The smallest key after this one. */
  public Bytes successor() {
    return new Bytes(Arrays.copyOf(data, data.length + 1));
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(data, other.data);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes bytes && Arrays.equals(data, bytes.data);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(data);
  }

  /** Quoted, escaped and shortened, so that it is safe in a message or a log line. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("\"");
    for (int i = 0; i < Math.min(data.length, SHOWN_BYTES); i++) {
      byte b = data[i];
      if (b >= ' ' && b <= '~' && b != '"' && b != '\\') {
        text.append((char) b);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(b));
      }
    }
    return text.append(data.length > SHOWN_BYTES ? "\"..." : "\"").toString();
  }
}
