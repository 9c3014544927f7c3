package io.tidemark.cli.ledger;

import io.tidemark.cli.user.Text;
import java.text.DateFormatSymbols;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a spreadsheet from reading a CSV's text as a formula, a number, a date or a boolean. */
final class SpreadsheetText {
  private static final Pattern BOOLEAN = Pattern.compile("(?i)(true|false) *");
  private static final Pattern WORD_AND_NUMBERS =
      Pattern.compile("(\\p{L}{3,}+)[-/., ]*+\\d[-/.,: \\d]*+");

  /** Where the list separator is a semicolon, a cell begins here whatever the quotes say. */
  private static final Pattern BEFORE_INNER_FORMULA = Pattern.compile(";(?=[\\h\"]*+[-=+@])");

  private static final List<String> MONTHS =
      Stream.of("en", "de", "fr", "es", "it", "nl", "pt")
          .flatMap(language -> Stream.of(new DateFormatSymbols(Locale.of(language)).getMonths()))
          .map(month -> month.toLowerCase(Locale.ROOT))
          .toList();

  private SpreadsheetText() {}

  /** An identifier, or text that another bank chose, as a cell. */
  static String cell(@Nullable String text) {
    return text == null || text.isEmpty() ? "" : guarded(Text.printable(text));
  }

  /** Puts an apostrophe before text such as {@code =1+1}, {@code 2.190} or {@code mar/1}. */
  static String guarded(String text) {
    boolean converts =
        !Character.isLetter(text.codePointAt(0)) || BOOLEAN.matcher(text).matches() || isDate(text);
    return (converts ? "'" : "") + BEFORE_INNER_FORMULA.matcher(text).replaceAll(";'");
  }

  private static boolean isDate(String text) {
    Matcher date = WORD_AND_NUMBERS.matcher(text.toLowerCase(Locale.ROOT));
    return date.matches() && MONTHS.stream().anyMatch(month -> month.startsWith(date.group(1)));
  }
}
