package io.tidemark.api.json;

import io.tidemark.api.json.JsonDocument.Kind;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * One pass over an object or an array in strict RFC 8259 and strict UTF-8. Its bounds are all below
 * Jackson's, so it accepts nothing that Jackson's parser would refuse, but for repeated names.
 */
final class JsonScanner {
  private static final int MOST_BYTES = 16 << 20;
  private static final int MOST_TOKENS = 1 << 17;
  private static final int MOST_DEPTH = 32;
  private static final int LONGEST_NAME = 1024;
  private static final int LONGEST_NUMBER = 64;

  private final byte[] in;
  private int at;

  /** The input, or from its first escape on a copy, in which strings are unescaped in place. */
  private byte[] texts;

  private boolean isCopied;
  private long[] tokens = new long[16];
  private int count;

  JsonScanner(byte[] in) {
    this.in = in;
    this.texts = in;
  }

  JsonDocument scan() {
    int first = skipBlanks();
    LeftToJackson.unless(in.length <= MOST_BYTES && (first == '{' || first == '['));
    value(0);
    skipBlanks();
    LeftToJackson.unless(at == in.length);
    return new JsonDocument(in, texts, tokens);
  }

  private void value(int depth) {
    switch (skipBlanks()) {
      case '"' -> string();
      case '{' -> container(Kind.OBJECT, '}', depth);
      case '[' -> container(Kind.ARRAY, ']', depth);
      case 't' -> word(Kind.TRUE, "true");
      case 'f' -> word(Kind.FALSE, "false");
      case 'n' -> word(Kind.NULL, "null");
      default -> number();
    }
  }

  private void container(Kind kind, char closing, int depth) {
    LeftToJackson.unless(depth < MOST_DEPTH);
    int own = count;
    add(kind, 0, 0);
    at++;
    int size = 0;
    for (; skipBlanks() != closing; size++) {
      LeftToJackson.unless(size == 0 || take(','));
      if (kind == Kind.OBJECT) {
        name();
      }
      value(depth + 1);
    }
    at++;
    tokens[own] = JsonDocument.token(kind, size, count);
  }

  private void name() {
    LeftToJackson.unless(skipBlanks() == '"');
    int start = at;
    string();
    LeftToJackson.unless(at - start <= LONGEST_NAME && skipBlanks() == ':');
    at++;
  }

  private void word(Kind kind, String word) {
    for (int i = 0; i < word.length(); i++) {
      LeftToJackson.unless(take(word.charAt(i)));
    }
    add(kind, at - word.length(), at);
  }

  private void number() {
    int start = at;
    take('-');
    if (!take('0')) {
      digits();
    }
    int integerEnd = at;
    if (take('.')) {
      digits();
    }
    if (take('e') || take('E')) {
      if (!take('+')) {
        take('-');
      }
      digits();
    }
    LeftToJackson.unless(at - start <= LONGEST_NUMBER);
    add(at == integerEnd ? Kind.INTEGER : Kind.FRACTION, start, at);
  }

  private void digits() {
    int start = at;
    while (peek() >= '0' && peek() <= '9') {
      at++;
    }
    LeftToJackson.unless(at > start);
  }

  private void string() {
    int start = at + 1;
    at = PlainText.end(in, start, in.length);
    if (take('"')) {
      add(Kind.ASCII, start, at - 1);
    } else {
      restOfString(start);
    }
  }

  /** Goes on from a string's first escape or first character beyond ASCII. */
  private void restOfString(int start) {
    boolean isAscii = true;
    int end = at;
    while (!take('"')) {
      int unchanged = at;
      if (take('\\')) {
        int codePoint = escape();
        isAscii &= codePoint < 0x80;
        if (!isCopied) {
          texts = in.clone();
          isCopied = true;
        }
        end = JsonBuffer.encodeUtf8(codePoint, texts, end);
        unchanged = at;
      } else {
        skipMultibyteCharacter();
        isAscii = false;
      }
      at = PlainText.end(in, at, in.length);
      if (end != unchanged) {
        System.arraycopy(in, unchanged, texts, end, at - unchanged);
      }
      end += at - unchanged;
    }
    add(isAscii ? Kind.ASCII : Kind.UNICODE, start, end);
  }

  /** The code point of the escape whose backslash was just taken. */
  private int escape() {
    int letter = peek();
    at++;
    return switch (letter) {
      case '"', '\\', '/' -> letter;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'u' -> {
        char first = hexChar();
        if (!Character.isSurrogate(first)) {
          yield first;
        }
        LeftToJackson.unless(take('\\') && take('u'));
        char second = hexChar();
        LeftToJackson.unless(Character.isSurrogatePair(first, second));
        yield Character.toCodePoint(first, second);
      }
      default -> throw LeftToJackson.INSTANCE;
    };
  }

  private char hexChar() {
    int value = 0;
    for (int i = 0; i < 4; i++, at++) {
      LeftToJackson.unless(HexFormat.isHexDigit(peek()));
      value = value << 4 | HexFormat.fromHexDigit(peek());
    }
    return (char) value;
  }

  /** Takes only the shortest form of a code point that is no surrogate. */
  private void skipMultibyteCharacter() {
    int lead = peek();
    LeftToJackson.unless(lead >= 0xC2 && lead <= 0xF4);
    int least = lead == 0xE0 ? 0xA0 : lead == 0xF0 ? 0x90 : 0x80;
    int most = lead == 0xED ? 0x9F : lead == 0xF4 ? 0x8F : 0xBF;
    at++;
    for (int left = lead < 0xE0 ? 1 : lead < 0xF0 ? 2 : 3; left > 0; left--, at++) {
      LeftToJackson.unless(peek() >= least && peek() <= most);
      least = 0x80;
      most = 0xBF;
    }
  }

  /** Returns the byte after the blanks, as {@link #peek} does. */
  private int skipBlanks() {
    int next = peek();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      at++;
      next = peek();
    }
    return next;
  }

  private boolean take(char expected) {
    if (peek() != expected) {
      return false;
    }
    at++;
    return true;
  }

  /** The next byte, unsigned, or -1 at the end. */
  private int peek() {
    return at < in.length ? in[at] & 0xFF : -1;
  }

  private void add(Kind kind, int start, int end) {
    if (count == tokens.length) {
      LeftToJackson.unless(count < MOST_TOKENS);
      tokens = Arrays.copyOf(tokens, Math.min(4 * count, MOST_TOKENS));
    }
    tokens[count++] = JsonDocument.token(kind, start, end);
  }
}
