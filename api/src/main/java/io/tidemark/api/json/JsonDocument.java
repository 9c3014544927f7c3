package io.tidemark.api.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * A document that was scanned once into tokens, from which it can be both fingerprinted and bound.
 * Immutable.
 *
 * <p>A token is named by its number, from {@link #ROOT}. The children of an object or an array
 * start at the number after its own, and an object's alternate between name and value. So in {@code
 * {"a":[7],"b":8}} the array is token 2, its child is 3, and {@code next(2)} is 4, the name "b".
 */
public final class JsonDocument {
  public static final int ROOT = 0;

  /** What a token is. */
  public enum Kind {
    OBJECT,
    ARRAY,
    /** A string whose characters are all ASCII. */
    ASCII,
    /** Any other string. */
    UNICODE,
    INTEGER,
    /** A number with a point or an exponent. */
    FRACTION,
    TRUE,
    FALSE,
    NULL
  }

  /** A token holds its kind and two numbers of this many bits. */
  private static final int NUMBER_BITS = 28;

  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final Kind[] KINDS = Kind.values();
  private static final long[] NO_TOKENS = {};

  private final byte[] source;
  private final byte[] unescaped;
  private final long[] tokens;

  JsonDocument(byte[] source, byte[] unescaped, long[] tokens) {
    this.source = source;
    this.unescaped = unescaped;
    this.tokens = tokens;
  }

  /** Takes any bytes, which must not change afterwards, and never throws. */
  public static JsonDocument scan(byte[] source) {
    try {
      return new JsonScanner(source).scan();
    } catch (LeftToJackson unusual) {
      return new JsonDocument(source, source, NO_TOKENS);
    }
  }

  /** The numbers are a text's start and end, or a container's size and the token after it. */
  @SuppressWarnings("EnumOrdinal") // Tokens never leave the process.
  static long token(Kind kind, int first, int second) {
    return ((long) kind.ordinal() << NUMBER_BITS | first) << NUMBER_BITS | second;
  }

  /** The bytes that were given. */
  public byte[] source() {
    return source;
  }

  /** False if the bytes are not JSON, or are so unusual that a full parser must judge them. */
  public boolean hasTokens() {
    return tokens.length > 0;
  }

  public Kind kind(int token) {
    return KINDS[(int) (tokens[token] >>> (2 * NUMBER_BITS))];
  }

  /** The token after this one and all its children. */
  public int next(int token) {
    Kind kind = kind(token);
    return kind == Kind.OBJECT || kind == Kind.ARRAY ? end(token) : token + 1;
  }

  /** The array that has each scalar's text, in UTF-8 and without quotes or escapes. */
  public byte[] texts() {
    return unescaped;
  }

  /** Where a scalar's text starts in {@link #texts}. */
  public int start(int token) {
    return (int) (tokens[token] >>> NUMBER_BITS) & NUMBER_MASK;
  }

  /** Where a scalar's text ends in {@link #texts}. */
  public int end(int token) {
    return (int) tokens[token] & NUMBER_MASK;
  }

  /** A scalar's text. */
  public String text(int token) {
    int start = start(token);
    return new String(
        unescaped, start, end(token) - start, kind(token) == Kind.UNICODE ? UTF_8 : ISO_8859_1);
  }

  /** The number of an array's items, or of an object's fields. */
  int size(int token) {
    return start(token);
  }

  /** Whether a scalar's text is these bytes of UTF-8. */
  public boolean hasText(int token, byte[] text) {
    return Arrays.equals(unescaped, start(token), end(token), text, 0, text.length);
  }
}
