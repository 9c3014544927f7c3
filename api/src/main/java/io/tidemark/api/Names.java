package io.tidemark.api;

/** The one rule for names of tables, procedures, identities, nodes and regions. */
public final class Names {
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
    for (int i = from; i < to; i++) {
      char c = text.charAt(i);
      boolean plain = (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
      if (!plain && (i == from || (c != '.' && c != '-' && c != '_'))) {
        return false;
      }
    }
    return true;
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
