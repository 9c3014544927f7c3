package io.tidemark.cli.ledger;

import com.google.common.base.Ascii;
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
 * goes by what all such columns share: they have only a few different values.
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

  private static final int SHOWN_CHARS = 30;

  private final String headingLetters;
  private final Set<String> values = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private long cells;
  private @Nullable String debitWord;

  UnusedColumn(String heading) {
    headingLetters = heading.toLowerCase(Locale.ROOT).replaceAll("[-_.\\h\\v]", "");
  }

  /** Whether a cell is nothing but a well-known word for a debit. */
  static boolean saysDebit(String cell) {
    return DEBIT.matcher(cell).matches();
  }

  /** Takes the cell beside a balance that is not zero. */
  void add(String cell) {
    if (cell.isEmpty()) {
      return;
    }
    cells++;
    if (values.size() <= FEW_IF_REPEATED) {
      values.add(cell);
    }
    if (debitWord == null && saysDebit(cell)) {
      debitWord = cell;
    }
  }

  /** What is suspect about the column, as in {@code holds only "Af", "Bij"}, or null. */
  @Nullable String doubt() {
    if (hasFewValues() && !isHarmless()) {
      return values.stream()
          .map(UnusedColumn::quoted)
          .collect(Collectors.joining(", ", "holds only ", ""));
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
