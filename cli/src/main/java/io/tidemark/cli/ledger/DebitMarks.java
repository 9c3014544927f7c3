package io.tidemark.cli.ledger;

import java.util.regex.Pattern;

/**
 * Tells whether a cell beside a balance marks it as a debit. The more surely its heading names a
 * sign, the less the cell has to say.
 */
final class DebitMarks {
  /** A debit under any heading. */
  private static final Pattern DEBIT =
      Pattern.compile("(?iu)\\(?(dr|db|dbit|d[eé]bit|soll)\\.?\\)?");

  private static final String SIGN_WORD = "(d[eé]bit|soll|sign|side|d\\P{L}?c|s\\P{L}?h)";

  /** Words that may surround that of a sign, and leave it the sign of the balance. */
  private static final String FILLERS =
      "(\\P{L}|is|of|opening|closing|balance|bal|saldo|amount|amt|mark|flag|indicator|ind|code"
          + "|type|kennzeichen|kz)*";

  /** Under such a heading, all is a debit that {@link #NO_DEBIT} does not match. */
  private static final Pattern NAMES_SIGN =
      Pattern.compile(
          "cdt.?dbt|d[eé]bit.{0,4}cr[eé]dit|cr[eé]dit.{0,4}d[eé]bit|soll.?haben"
              + "|(?<!\\p{L})(dr\\P{L}*cr|cr\\P{L}*dr|d/c|c/d|s/h)(?!\\p{L})"
              + "|\\A%s%s%s\\z".formatted(FILLERS, SIGN_WORD, FILLERS)
              // After any other word, "cd" is short for "code".
              + "|\\A((balance|bal|saldo|amount|amt)\\P{L}*)?c\\P{L}?d%s\\z".formatted(FILLERS));

  /** A mark of a credit, or an amount, as in a column of the debits that led to the balance. */
  private static final Pattern NO_DEBIT =
      Pattern.compile(
          "(?iu)|\\+|\\(?(c|cr|crdt|cr[eé]dit|h|haben|false|no?)\\.?\\)?|[^-−(]*\\d[^-−)]*");

  private static final Pattern MENTIONS_SIGN =
      Pattern.compile(
          "d[eé]bit|(?<!\\p{L})(%s|c\\P{L}d|cd\\P{L}\\p{L}+)(?!\\p{L})".formatted(SIGN_WORD));

  private static final Pattern SHORT_DEBIT =
      Pattern.compile("(?iu)\\(?([ds]|[-−]1?|neg|negative|minus)\\.?\\)?");

  /** A heading that asks whether something is a debit. */
  private static final Pattern ASKS =
      Pattern.compile("(?<!direct.?|auto.?|sepa.?)(d[eé]bit|soll)%s\\z".formatted(FILLERS));

  private static final Pattern YES = Pattern.compile("(?iu)true|yes|ja|oui|[tyjx]");

  private DebitMarks() {}

  /** The heading is in lower case. */
  static boolean isDebit(String heading, String cell) {
    return DEBIT.matcher(cell).matches()
        || (SHORT_DEBIT.matcher(cell).matches() && MENTIONS_SIGN.matcher(heading).find())
        || (YES.matcher(cell).matches() && ASKS.matcher(heading).find())
        || (!NO_DEBIT.matcher(cell).matches() && NAMES_SIGN.matcher(heading).find());
  }
}
