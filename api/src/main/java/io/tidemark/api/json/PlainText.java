package io.tidemark.api.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds runs of ASCII that a JSON string holds as they are, eight bytes at a time. */
final class PlainText {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;

  private PlainText() {}

  /** The first quote, backslash, control character or byte beyond ASCII; or {@code to}. */
  static int end(byte[] bytes, int from, int to) {
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORD.get(bytes, at);
      // A subtraction sets the top bit of each byte that it finds. Its borrow can mark higher
      // bytes too, but only the lowest mark is used.
      long marks =
          (word
                  | (word - ' ' * EACH_BYTE)
                  | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                  | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE))
              & (EACH_BYTE << 7);
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    while (at < to && isPlain(bytes[at])) {
      at++;
    }
    return at;
  }

  static boolean isPlain(int character) {
    return character >= ' ' && character < 0x80 && character != '"' && character != '\\';
  }
}
