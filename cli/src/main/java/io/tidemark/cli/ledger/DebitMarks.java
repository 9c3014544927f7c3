package io.tidemark.cli.ledger;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Tells whether a cell beside a balance may mark it as a debit. A wrong opening balance is for
 * good, so a word for a sign counts in any heading, and a mark of one under any heading, unless it
 * is known to mean something else there.
 */
final class DebitMarks {
  /** A debit under any heading. */
  private static final Pattern DEBIT =
      Pattern.compile(
          "(?iu)\\(?((dr|db|dbit|(in )?d[eé]b[ie]t|soll|overdrawn|negative)(.?(bal(ance)?|saldo))?|od|o/d)\\.?\\)?");

  /** A debit under any heading but one of {@link #OTHER_MATTER}. */
  private static final Pattern MARK =
      Pattern.compile(
          "(?iu)\\(?([-−–](1([.,]0+)?)?|d|dt|dbt|deb|s|neg|minus|overdraft|d[eé]biteur)\\.?\\)?");

  /** Here a dash stands for an empty cell, and a letter for a code or a name. */
  private static final Pattern OTHER_MATTER =
      Pattern.compile(
          "(?!.*(balance|bal\\b|saldo|amount|amt)).*(?<!\\p{L})((acct|account).type|status|class|grade"
              + "|rating|segment|product|branch|office|region|country|city|address|phone|fax|e.?mail"
              + "|name|initial|owner|note|comment|remark|memo|description|ref(erence)?|date|iban|bic"
              + "|limit)s?(?!\\p{L}).*");

  private static final Pattern WORD_START = Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})");

  /** Under such a heading, all is a debit that {@link #NO_DEBIT} does not match. */
  private static final Pattern SIGN =
      Pattern.compile(
          "cdt.?dbt|d[eé]b[ie]t|overdrawn|negative(?!.(rate|interest))|\\+\\P{L}*-|-\\P{L}*\\+"
              + "|vorzeichen|sign(ind|flag)|(balance|bal|saldo|amount|amt)(sign|side)|(?<!\\p{L})(drcr|crdr)"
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
  private static final Pattern ASKS =
      Pattern.compile("(?!.*sign).*(d[eé]b[ie]t|soll|overdrawn|negative).*");

  /** A flag, a posting key, or a number with a word for a debit. Only its writer knows which. */
  private static final Pattern NUMBERED =
      Pattern.compile(
          "(?iu)\\D*\\d{1,2}(\\.0)?\\D*|1[.,]0+|.*(?<!\\p{L})(dr?|db|s|soll|d[eé]b\\p{L}*)\\b.*");

  /** Here 1 is the opposite of -1. */
  private static final Pattern PLAIN_SIGN =
      Pattern.compile(
          "(?!.*(d[eé]b|neg|soll|dr|(?<!\\p{L})s\\P{L}?h(?!\\p{L})))\\D*(sign|vorzeichen)\\D*");

  /** Here 0 is a no. */
  private static final Pattern PLAIN_QUESTION = Pattern.compile("(?!.*(cr[eé]dit|haben))\\D*");

  private static final Pattern ASKS_THE_OPPOSITE =
      Pattern.compile(flagFor("cr|credit|pos|positive"));
  private static final Pattern ASKS_BRIEFLY = Pattern.compile(flagFor("dr|db|od|neg"));
  private static final Pattern NO = Pattern.compile("(?i)false|no?|f|0(\\.0+)?");

  private DebitMarks() {}

  private static String flagFor(String words) {
    return "(is|in).?(" + words + ")(.?bal(ance)?)?|(" + words + ").?(flag|ind(icator)?)";
  }

  /** Whether the cell is nothing but a word for a debit, which counts in free text too. */
  static boolean saysDebit(String cell) {
    return DEBIT.matcher(cell).matches();
  }

  static boolean isDebit(String written, String cell) {
    String heading = WORD_START.matcher(written).replaceAll(" ").toLowerCase(Locale.ROOT);
    if (saysDebit(cell)
        || (MARK.matcher(cell).matches() && !OTHER_MATTER.matcher(heading).matches())
        || (ASKS_BRIEFLY.matcher(heading).matches()
            && !cell.isEmpty()
            && !NO.matcher(cell).matches())
        || (ASKS_THE_OPPOSITE.matcher(heading).matches() && NO.matcher(cell).matches())) {
      return true;
    }
    String words = HARMLESS.matcher(heading).replaceAll(" ");
    if (!MAY_BE_SIGN.matcher(cell).matches()) {
      words = CODE.matcher(words).replaceAll(" ");
    }
    return SIGN.matcher(words).find() && !isKnownCredit(words, cell);
  }

  private static boolean isKnownCredit(String words, String cell) {
    boolean asks = ASKS.matcher(words).matches();
    return switch (cell) {
      case "n", "N" -> asks;
      case "0" -> asks && PLAIN_QUESTION.matcher(words).matches();
      case "1", "+1" -> PLAIN_SIGN.matcher(words).matches();
      default -> NO_DEBIT.matcher(cell).matches() && !NUMBERED.matcher(cell).matches();
    };
  }
}
