package io.tidemark.api.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HexFormat;

/** A buffer for one document, with the very bytes that Jackson's generator would write. */
final class JsonBuffer {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String ESCAPED = "\"\\\b\f\n\r\t";
  private static final String ESCAPE_LETTERS = "\"\\bfnrt";
  private static final int LONGEST_ESCAPE = 6;
  private static final int LONGEST_LONG = 20;
  private static final int LONG_TEXT_CHARS = 24;
  private static final int FIRST_BYTES = 512;
  private static final int MOST_KEPT_BYTES = 16 << 10;

  /** Each thread's buffer, or null while it is in use: an accessor may itself write JSON. */
  private static final ThreadLocal<byte[]> SPARE = new ThreadLocal<>();

  private byte[] bytes;
  private int size;

  JsonBuffer() {
    byte[] spare = SPARE.get();
    SPARE.set(null);
    bytes = spare == null ? new byte[FIRST_BYTES] : spare;
  }

  /** Returns what was written. Nothing may be written afterwards. */
  byte[] finish() {
    release();
    return Arrays.copyOf(bytes, size);
  }

  /** Leaves the buffer to this thread's next document. */
  void release() {
    if (bytes.length <= MOST_KEPT_BYTES) {
      SPARE.set(bytes);
    }
  }

  void put(char ascii) {
    reserve(1);
    bytes[size++] = (byte) ascii;
  }

  void put(byte[] json) {
    reserve(json.length);
    System.arraycopy(json, 0, bytes, size, json.length);
    size += json.length;
  }

  /** Text that needs no escapes, such as a number's. */
  void put(String ascii) {
    stage(ascii);
    size += ascii.length();
  }

  /** Ends an object or an array, each of whose items was followed by a comma. */
  void close(char bracket) {
    if (bytes[size - 1] == ',') {
      size--;
    }
    put(bracket);
  }

  void putNumber(long number) {
    reserve(LONGEST_LONG);
    int end = size + LONGEST_LONG;
    int start = end;
    long rest = number;
    do {
      bytes[--start] = (byte) ('0' + Math.abs(rest % 10));
      rest /= 10;
    } while (rest != 0);
    if (number < 0) {
      bytes[--start] = '-';
    }
    System.arraycopy(bytes, start, bytes, size, end - start);
    size += end - start;
  }

  void putString(String text) {
    put('"');
    putEscaping(text, text.length() < LONG_TEXT_CHARS ? 0 : putPlainStart(text));
    put('"');
  }

  /** Writes a code point, and returns where it ends. */
  static int encodeUtf8(int codePoint, byte[] to, int at) {
    if (codePoint < 0x80) {
      to[at] = (byte) codePoint;
      return at + 1;
    }
    int more = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    to[at] = (byte) ((0xFF80 >> more) | (codePoint >> (6 * more)));
    for (int i = 1; i <= more; i++) {
      to[at + i] = (byte) (0x80 | ((codePoint >> (6 * (more - i))) & 0x3F));
    }
    return at + 1 + more;
  }

  /** Writes what it can of a text that needs no escapes, and returns how many characters. */
  private int putPlainStart(String text) {
    stage(text);
    // A copy and a comparison are vectorised, and so are faster than a look at each character.
    if (!new String(bytes, size, text.length(), ISO_8859_1).equals(text)) {
      return 0;
    }
    int start = size;
    size = PlainText.end(bytes, start, start + text.length());
    return size - start;
  }

  private void putEscaping(String text, int from) {
    int length = text.length();
    int next = from;
    while (next < length) {
      reserve(length - next + LONGEST_ESCAPE);
      byte[] to = bytes;
      int shift = size - next;
      for (; next < length && PlainText.isPlain(text.charAt(next)); next++) {
        to[shift + next] = (byte) text.charAt(next);
      }
      size = shift + next;
      if (next < length) {
        putSpecial(text.charAt(next++));
      }
    }
  }

  private void putSpecial(char special) {
    if (special >= 0x80 && !Character.isSurrogate(special)) {
      size = encodeUtf8(special, bytes, size);
      return;
    }
    put('\\');
    int known = ESCAPED.indexOf(special);
    if (known >= 0) {
      put(ESCAPE_LETTERS.charAt(known));
    } else {
      put('u');
      put(HEX.toHexDigits(special));
    }
  }

  /** Copies the low byte of each character to just beyond what was written. */
  @SuppressWarnings("deprecation") // No other method copies from a string without garbage.
  private void stage(String text) {
    reserve(text.length());
    text.getBytes(0, text.length(), bytes, size);
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), 2 * bytes.length));
    }
  }
}
