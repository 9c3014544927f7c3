package io.tidemark.cli.ledger;

import io.tidemark.cli.user.Text;
import java.text.DateFormatSymbols;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Keeps a spreadsheet from reading a CSV's text as a formula, a number, a date or a boolean. */
final class SpreadsheetText {
  private static final Pattern BOOLEAN = Pattern.compile("(?i)(true|false) *");
  private static final Pattern WORD_AND_NUMBERS =
      Pattern.compile("(\\p{L}{3,}+)[-/., ]*+\\d[-/.,: \\d]*+");

  /** Where the list separator is a semicolon, a cell begins here whatever the quotes say. */
  private static final Pattern BEFORE_INNER_FORMULA = Pattern.compile(";(?=[\\h\"]*+[-=+@])");

  private static final Pattern LIKE_AN_ESCAPE = Pattern.compile("\\\\(?=x\\p{XDigit}{2})");
  private static final CSVFormat QUOTED =
      CSVFormat.DEFAULT.builder().setQuoteMode(QuoteMode.ALL).get();

  private static final List<String> MONTHS =
      Stream.of("en", "de", "fr", "es", "it", "nl", "pt")
          .flatMap(language -> Stream.of(new DateFormatSymbols(Locale.of(language)).getMonths()))
          .map(month -> month.toLowerCase(Locale.ROOT))
          .toList();

  private SpreadsheetText() {}

  /**
   * A line of CSV, without its end. Its last {@code quoted} cells are quoted whatever they hold,
   * since a reader may decide by the first rows whether a file has quotes.
   */
  static String row(int quoted, Object... cells) {
    int plain = cells.length - quoted;
    String start = CSVFormat.DEFAULT.format(Arrays.copyOf(cells, plain));
    return quoted == 0
        ? start
        : start + ',' + QUOTED.format(Arrays.copyOfRange(cells, plain, cells.length));
  }

  /**
   * An identifier, or text that another bank chose, as a cell. Dropping a leading apostrophe and
   * reading each {@code \xNN} as a byte gives the text back.
   */
  static String cell(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return "";
    }
    String escaped = Text.printable(LIKE_AN_ESCAPE.matcher(text).replaceAll("\\\\x5c"));
    return guarded(BEFORE_INNER_FORMULA.matcher(escaped).replaceAll("\\\\x3b"));
  }

  /** Puts an apostrophe before text such as {@code =1+1}, {@code 2.190} or {@code mar/1}. */
  private static String guarded(String text) {
    boolean converts =
        !Character.isLetter(text.codePointAt(0)) || BOOLEAN.matcher(text).matches() || isDate(text);
    return converts ? "'" + text : text;
  }

  private static boolean isDate(String text) {
    Matcher date = WORD_AND_NUMBERS.matcher(text.toLowerCase(Locale.ROOT));
    return date.matches() && MONTHS.stream().anyMatch(month -> month.startsWith(date.group(1)));
  }
}
