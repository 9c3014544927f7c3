package io.tidemark.api;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Builds a key from parts, so that keys sort as their parts do, first part first.
 *
 * {@snippet :
 * Tuple queue = Tuple.of("bank-001");
 * Bytes key = queue.descending(priority).number(arrival).text(reference).key();
 * List<Row> mostUrgent = tx.scan(QUEUE, queue.range(), 10);
 *
 * Tuple.Parts parts = Tuple.parts(mostUrgent.getFirst().key());
 * String bank = parts.name();
 * long itsPriority = parts.descending();
 * }
 *
 * <p>A key is printable text, so it can be read in a scan, typed in a URL, and be the owner of
 * appended rows. It does not say what kind each part is: read the parts as they were written.
 * Immutable.
 *
 * <table>
 *   <caption>The encoding, which never changes</caption>
 *   <tr><th>Part</th><th>Bytes</th></tr>
 *   <tr><td>Name</td><td>The name and {@code /}</td></tr>
 *   <tr><td>Number from 0 up</td><td>{@code a} for one digit, {@code b} for two and so on, the
 *     digits, and {@code /}. 42 is {@code b42/}</td></tr>
 *   <tr><td>Number below 0</td><td>Of {@code -n - 1}: {@code Z} for one digit, {@code Y} for two and
 *     so on, each digit taken from 9, and {@code /}. -3 is {@code Z7/}</td></tr>
 *   <tr><td>Descending number</td><td>The number {@code -n - 1}</td></tr>
 *   <tr><td>Text</td><td>UTF-8 and {@code !}. Characters up to {@code %} are written as {@code %XX}
 *     </td></tr>
 * </table>
 */
public final class Tuple {
  /** The tuple with no parts. Its range is a whole table. */
  public static final Tuple EMPTY = new Tuple("");

  private static final char END = '/';
  private static final char END_OF_TEXT = '!';
  private static final char ESCAPE = '%';
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private static final Pattern ESCAPED = Pattern.compile("%([0-9A-F]{2})");

  private final String encoded;

  private Tuple(String encoded) {
    this.encoded = encoded;
  }

  /** A tuple that starts with its owner's name, so that this member may read the key. */
  public static Tuple of(String owner) {
    return EMPTY.name(owner);
  }

  /** Takes a key apart. */
  public static Parts parts(Bytes key) {
    return new Parts(key);
  }

  /**
   * Adds a {@linkplain Names name}, such as a member's. Keys with one name lie together, but names
   * sort with their slash, so {@code a-b} comes before {@code a}. Use {@link #text} if that
   * matters.
   */
  public Tuple name(String name) {
    return new Tuple(encoded + Names.require("the", name) + END);
  }

  /** Adds a number, least first. For a time, add {@code toEpochMilli()}. */
  public Tuple number(long number) {
    String digits = Long.toString(number < 0 ? ~number : number);
    char size = (char) (number < 0 ? 'Z' + 1 - digits.length() : 'a' - 1 + digits.length());
    return new Tuple(encoded + size + (number < 0 ? fromNines(digits) : digits) + END);
  }

  /** Adds a number, greatest first. */
  public Tuple descending(long number) {
    return number(~number);
  }

  /** Adds any text, in order of its code points. */
  public Tuple text(String text) {
    if (!Bytes.isWellFormed(text)) {
      throw TidemarkException.badRequest("text in a key may not hold half of a surrogate pair");
    }
    var longer = new StringBuilder(encoded);
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c <= ESCAPE) {
        longer.append(ESCAPE).append(HEX.toHexDigits((byte) c));
      } else {
        longer.append(c);
      }
    }
    return new Tuple(longer.append(END_OF_TEXT).toString());
  }

  public Bytes key() {
    return Bytes.utf8(encoded);
  }

  /** This key, and all that start with its parts. */
  public KeyRange range() {
    return KeyRange.prefix(key());
  }

  /** The keys from this one on, up to but not including those that start with another's parts. */
  public KeyRange until(Tuple end) {
    return new KeyRange(key(), end.key());
  }

  @Override
  public String toString() {
    return key().toString();
  }

  private static String fromNines(String digits) {
    var taken = new StringBuilder(digits.length());
    digits.chars().forEach(digit -> taken.append((char) ('9' + '0' - digit)));
    return taken.toString();
  }

  /** Reads a key's parts in turn. A part of another kind is refused, as far as that shows. */
  public static final class Parts {
    private final Bytes key;
    private String rest;

    private Parts(Bytes key) {
      this.key = key;
      this.rest = key.asUtf8();
    }

    public String name() {
      String name = take(END, "name");
      require(Names.isValid(name), "name");
      return name;
    }

    public long number() {
      String part = take(END, "number");
      require(part.length() > 1, "number");
      try {
        String digits = part.substring(1);
        long number =
            part.charAt(0) < 'a' ? ~Long.parseLong(fromNines(digits)) : Long.parseLong(digits);
        require(EMPTY.number(number).encoded.equals(part + END), "number");
        return number;
      } catch (NumberFormatException e) {
        throw missing("number");
      }
    }

    public long descending() {
      return ~number();
    }

    public String text() {
      String part = take(END_OF_TEXT, "text");
      return ESCAPED
          .matcher(part)
          .replaceAll(
              found ->
                  Matcher.quoteReplacement(
                      Character.toString(HexFormat.fromHexDigits(found.group(1)))));
    }

    private String take(char end, String kind) {
      int at = rest.indexOf(end);
      require(at >= 0, kind);
      String part = rest.substring(0, at);
      rest = rest.substring(at + 1);
      return part;
    }

    private void require(boolean holds, String kind) {
      if (!holds) {
        throw missing(kind);
      }
    }

    private TidemarkException missing(String kind) {
      return TidemarkException.badRequest("the next part of key " + key + " is no " + kind);
    }
  }
}
