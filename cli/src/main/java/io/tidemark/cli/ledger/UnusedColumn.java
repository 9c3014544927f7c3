package io.tidemark.cli.ledger;

import com.google.common.base.Ascii;
import io.tidemark.cli.user.Text;
import io.tidemark.ledger.Open;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a column that the import does not read could bear on the balances. Banks mark signs
 * and units in any language or code, such as {@code Af}, {@code Dare} or {@code 40}. So every cell
 * could, unless it is of a kind that is known to be harmless.
 */
final class UnusedColumn {
  /** Headings that say who or where. */
  private static final Pattern NAMES =
      Pattern.compile(
          "(account|acct|bank|branch|company|contact|legal|first|middle|last|full|short|konto)?"
              + "(owner|holder|customer|client|inhaber|kunden?|titular|titulaire"
              + "|name|naam|nom|nome|nombre|initial|address|street|city|region|country|branch|office"
              + "|company|contact|phone|fax|email|iban|bic|id|(?<=.)(no|number)){1,2}");

  private static final Pattern IBAN = Pattern.compile("[A-Z]{2}\\d\\d( ?[A-Z\\d]){11,30}");

  private static final String DEBIT_WORD =
      "\\(?((dr|db|dbit|(in )?d[eé]b[ie]t|soll|af|dare|debe|overdrawn|negative)(.?(bal(ance)?|saldo))?|od|o/d)\\.?\\)?";

  /** What belies even a heading that is trusted: a word for a debit, as in {@code 100,00 DR}. */
  private static final Pattern DEBIT =
      Pattern.compile("(?iu)(\\d[\\d\\h.,'’]*+)?" + DEBIT_WORD + "|[-−–]\\h?\\d[\\d\\h.,'’]*");

  /** What may be a sign, if a column goes back and forth between two such. */
  private static final Pattern MARK = Pattern.compile("\\H{0,8}");

  private static final int SHOWN_CHARS = 30;

  private final boolean holdsNames;

  /** The first three. */
  private final SortedSet<String> values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private long rows;
  private boolean isEmpty = true;
  private @Nullable String firstSuspect;

  UnusedColumn(String heading) {
    holdsNames = NAMES.matcher(heading.replaceAll("[-_. ]", "")).matches();
  }

  boolean holdsNames() {
    return holdsNames;
  }

  /** Whether text that should be a name or a note plainly marks the account as overdrawn. */
  static boolean saysDebit(String cell, Open.NewAccount account) {
    return matters(cell, account) && DEBIT.matcher(cell).matches();
  }

  /** No sign or unit changes a zero, but an amount beside one may be the real balance. */
  private static boolean matters(String cell, Open.NewAccount account) {
    return account.balance() != 0 || cell.chars().anyMatch(Character::isDigit);
  }

  void add(String cell, Open.NewAccount account) {
    isEmpty &= cell.isEmpty();
    if (!matters(cell, account)) {
      return;
    }
    rows++;
    if (values.size() < 3) {
      values.add(cell);
    }
    if (firstSuspect == null && (holdsNames ? saysDebit(cell, account) : !isHarmless(cell))) {
      firstSuspect = cell;
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** A cell that could bear on its balance, or null. */
  @Nullable String suspect() {
    boolean alternates =
        rows > 2 && values.size() == 2 && values.stream().allMatch(MARK.asMatchPredicate());
    return holdsNames && alternates ? values.last() : firstSuspect;
  }

  private static boolean isHarmless(String cell) {
    return cell.isEmpty()
        || PlainWords.DATE.matcher(cell).matches()
        || IBAN.matcher(cell).matches();
  }

  static String quoted(String text) {
    return '"' + Text.printable(Ascii.truncate(text, SHOWN_CHARS, "...")) + '"';
  }
}
