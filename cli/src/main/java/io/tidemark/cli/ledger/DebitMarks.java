package io.tidemark.cli.ledger;

import java.util.regex.Pattern;

/**
 * Tells whether a cell beside a balance may mark it as a debit. A wrong opening balance is for
 * good, so a word for a sign counts in any heading, unless it is known to mean something else
 * there.
 */
final class DebitMarks {
  /** A debit under any heading. */
  private static final Pattern DEBIT =
      Pattern.compile("(?iu)\\(?(dr|db|dbit|d[eé]bit|soll)\\.?\\)?");

  /** Under such a heading, all is a debit that {@link #NO_DEBIT} does not match. */
  private static final Pattern SIGN =
      Pattern.compile(
          "cdt.?dbt|d[eé]bit"
              + "|(?<!\\p{L})(dr\\P{L}*cr|cr\\P{L}*dr|d\\P{L}?c|c\\P{L}?d|s\\P{L}?h|soll|sign|side)(?!\\p{L})");

  /** The parts of a heading in which such a word names no sign. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(direct|auto|sepa).?d[eé]bit|d[eé]bit.?(card|date|time|allowed|blocked|limit|count)"
              + "|sign.?(off|up|on)(?!\\p{L})|dc.(office|branch)"
              + "|(branch|status|type|product|class|region|country|currency|ccy).cd");

  /** After any other word but one for the balance, "cd" is more likely a code than a sign. */
  private static final Pattern CODE =
      Pattern.compile("(?<=\\p{L})(?<!balance|bal|saldo|amount|amt)\\P{L}cd\\z");

  private static final Pattern MAY_BE_SIGN = Pattern.compile("(?iu)\\W*(d|dt|deb.*|1)?\\W*");

  /** A mark of a credit, a date, or an amount, as in a column of the debits that were made. */
  private static final Pattern NO_DEBIT =
      Pattern.compile(
          "(?iu)|\\+|\\(?(c|cr|crdt|cr[eé]dit|h|haben|false|no)\\.?\\)?|[^-−–(]*\\d[^-−–)]*"
              + "|\\d+-\\d+-\\d+([ t].*)?");

  /** Elsewhere an N may stand for "negative". */
  private static final Pattern ASKS = Pattern.compile("(?!.*sign).*(d[eé]bit|soll).*");

  private DebitMarks() {}

  /** The heading is in lower case. */
  static boolean isDebit(String heading, String cell) {
    if (DEBIT.matcher(cell).matches()) {
      return true;
    }
    String words = HARMLESS.matcher(heading).replaceAll(" ");
    if (!MAY_BE_SIGN.matcher(cell).matches()) {
      words = CODE.matcher(words).replaceAll(" ");
    }
    return SIGN.matcher(words).find()
        && !NO_DEBIT.matcher(cell).matches()
        && !(cell.equalsIgnoreCase("n") && ASKS.matcher(words).matches());
  }
}
