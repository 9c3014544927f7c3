package io.tidemark.api;

/** The one rule for names of tables, procedures, identities, nodes and regions. */
public final class Names {
  private static final int ASCII = 128;
  private static final byte PLAIN = 0;
  private static final byte NOT_FIRST = 1;
  private static final byte FORBIDDEN = 2;
  private static final byte[] KINDS = kinds();

  private Names() {}

  /** Whether the name has 1 to 64 ASCII letters, digits, dots, dashes and underscores. */
  public static boolean isValid(String name) {
    return isValid(name, 0, name.length());
  }

  /** Whether this part of a text is a valid name. */
  public static boolean isValid(String text, int from, int to) {
    if (to <= from || to - from > Limits.NAME_CHARS) {
      return false;
    }
    // Letters and digits alternate at random, so a branch on each would be guessed wrong.
    int kinds = 0;
    int bits = 0;
    for (int i = from; i < to; i++) {
      char c = text.charAt(i);
      kinds |= KINDS[c & (ASCII - 1)];
      bits |= c;
    }
    return bits < ASCII && (kinds & FORBIDDEN) == 0 && KINDS[text.charAt(from)] == PLAIN;
  }

  /** Returns the name, or refuses it with a message that says what kind of name it is. */
  public static String require(String kind, String name) {
    if (!isValid(name)) {
      throw TidemarkException.badRequest(
          "%s name %s must be 1 to %d ASCII letters, digits, '.', '-' or '_', starting with a letter or digit"
              .formatted(kind, Bytes.utf8(name), Limits.NAME_CHARS));
    }
    return name;
  }

  private static byte[] kinds() {
    byte[] kinds = new byte[ASCII];
    for (int c = 0; c < ASCII; c++) {
      kinds[c] =
          Character.isLetterOrDigit(c) ? PLAIN : ".-_".indexOf(c) < 0 ? FORBIDDEN : NOT_FIRST;
    }
    return kinds;
  }
}
