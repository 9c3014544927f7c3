package io.tidemark.cli.ledger;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.tidemark.cli.user.Text;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a column that the import does not read could hold the balances' signs or units.
 * Banks mark those in any language or code, such as {@code Af}, {@code Dare} or {@code 40}, so it
 * goes by what all such columns share: they have only a few different values, or they repeat each
 * balance with a mark beside it.
 */
final class UnusedColumn {
  /** This many different values are few in any sheet. */
  private static final int FEW = 4;

  /** This many are few if the column has twice as many cells, as one of posting keys does. */
  private static final int FEW_IF_REPEATED = 12;

  /** Headings that say who or where. The list errs safely: one that it lacks costs an --ignore. */
  private static final Pattern NAMES =
      Pattern.compile(
          "(account|acct|bank|branch|company|contact|legal|first|middle|last|full|short|konto)?"
              + "(owner|holder|customer|client|inhaber|kunden?|titular|titulaire)?"
              + "(name|naam|nom|nome|nombre|initial|address|street|city|region|country|branch|office"
              + "|phone|fax|email|iban|bic|id|no|number)?");

  private static final Pattern NOTES =
      Pattern.compile("(note|comment|remark|memo|description|ref|reference)s?");

  /** A date, an IBAN or another long number, unless it is negative or a factor such as 100,000. */
  private static final Pattern LONG_NUMBER =
      Pattern.compile("(?![-−–(]|\\D*1[0\\W]*\\z)(\\D*+\\d){5,40}+Z?");

  /** The one kind of mark that can be told among names and notes. */
  private static final Pattern DEBIT =
      Pattern.compile(
          "(?iu)\\(?((dr|db|dbit|(in )?d[eé]b[ie]t|soll|overdrawn|negative)(.?(bal(ance)?|saldo))?|od|o/d)\\.?\\)?");

  /** An amount with such a word, as in {@code 100,00 DR}. */
  private static final Pattern DEBIT_AMOUNT =
      Pattern.compile("\\d[\\d\\h.,'’]*+" + DEBIT.pattern());

  private static final Pattern UNSIGNED_AMOUNT = Pattern.compile("[\\d\\h.,'’+\\p{Sc}]*");

  private static final int SHOWN_CHARS = 30;

  private final String headingLetters;
  private final Set<String> values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private long cells;
  private boolean hasGaps;
  private @Nullable String debitWord;

  /** How many cells repeat their row's balance, and the first that adds a mark, as -100 does. */
  private long copies;

  private @Nullable String markedCopy;

  UnusedColumn(String heading) {
    headingLetters = heading.toLowerCase(Locale.ROOT).replaceAll("[-_.\\h\\v]", "");
  }

  /** Whether a cell is nothing but a well-known word for a debit. */
  static boolean saysDebit(String cell) {
    return DEBIT.matcher(cell).matches();
  }

  /** Takes the cell beside a balance that is not zero. */
  void add(String cell, long balance, String currency) {
    if (cell.isEmpty()) {
      hasGaps = true;
      return;
    }
    cells++;
    if (values.size() <= FEW_IF_REPEATED) {
      values.add(cell);
    }
    if (debitWord == null && (saysDebit(cell) || DEBIT_AMOUNT.matcher(cell).matches())) {
      debitWord = cell;
    }
    if (significantDigits(cell).equals(significantDigits(Long.toString(balance)))) {
      copies++;
      if (markedCopy == null && !UNSIGNED_AMOUNT.matcher(cell.replace(currency, "")).matches()) {
        markedCopy = cell;
      }
    }
  }

  private static String significantDigits(String text) {
    return CharMatcher.is('0').trimFrom(CharMatcher.inRange('0', '9').retainFrom(text));
  }

  /** What is suspect about the column, as in {@code holds only "Af", "Bij"}, or null. */
  @Nullable String doubt() {
    if (hasFewValues() && !isHarmless()) {
      return values.stream()
          .map(UnusedColumn::quoted)
          .collect(Collectors.joining(", ", "holds only ", ""));
    }
    // In a long sheet, some reference or house number equals its row's balance by chance.
    if (markedCopy != null && 2 * copies > cells) {
      return "holds " + quoted(markedCopy);
    }
    if (hasGaps && copies > 0 && copies == cells) {
      return "repeats only some of the balances"; // As a column of debits does, beside the credits.
    }
    return debitWord == null ? null : "holds " + quoted(debitWord);
  }

  private boolean hasFewValues() {
    int count = values.size();
    return count > 0 && (count <= FEW || (count <= FEW_IF_REPEATED && cells >= 2L * count));
  }

  /** In a short sheet every column has few values, so these kinds are told by other means. */
  private boolean isHarmless() {
    return (!headingLetters.isEmpty() && NAMES.matcher(headingLetters).matches())
        || values.stream().allMatch(LONG_NUMBER.asMatchPredicate())
        || (NOTES.matcher(headingLetters).matches() && isProse());
  }

  private boolean isProse() {
    return cells == values.size()
        && values.stream().anyMatch(value -> value.contains(" "))
        && values.stream().noneMatch(StatedUnits::hasScale);
  }

  static String quoted(String text) {
    return '"' + Text.printable(Ascii.truncate(text, SHOWN_CHARS, "...")) + '"';
  }
}
