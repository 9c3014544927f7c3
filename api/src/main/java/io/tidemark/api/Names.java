package io.tidemark.api;

/** The one rule for names of tables, procedures, identities, nodes and regions. */
public final class Names {
  private static final byte PLAIN = 0;
  private static final byte MARK = 1;
  private static final byte FOREIGN = 2;

  /** By character. A branch on each would be mispredicted wherever letters and digits mix. */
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
    int kinds = kindOf(text.charAt(from)) == PLAIN ? PLAIN : FOREIGN;
    for (int i = from + 1; i < to; i++) {
      kinds |= kindOf(text.charAt(i));
    }
    return kinds < FOREIGN;
  }

  /** At least {@link #FOREIGN} for a character beyond the table. */
  private static int kindOf(char c) {
    return KINDS[c & 0xFF] | (c & 0xFF00);
  }

  private static byte[] kinds() {
    byte[] kinds = new byte[256];
    for (int c = 0; c < kinds.length; c++) {
      boolean plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
      kinds[c] = plain ? PLAIN : c == '.' || c == '-' || c == '_' ? MARK : FOREIGN;
    }
    return kinds;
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
}
