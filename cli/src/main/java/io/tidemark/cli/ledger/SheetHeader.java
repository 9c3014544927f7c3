package io.tidemark.cli.ledger;

import io.tidemark.api.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * The header row of a sheet of accounts, which shows the delimiter and what each cell is.
 *
 * @param titles the lines above it
 * @param lastLine later than its first, if a heading has a line break
 * @param headings in lower case, and each on one line
 * @param ignored the columns and lines that the operator has said to pass over, in the same form
 */
record SheetHeader(
    List<String> titles,
    long lastLine,
    CSVFormat format,
    List<String> headings,
    Set<String> ignored) {
  static final List<String> REQUIRED = List.of("account", "currency", "balance");

  private static final List<String> OPTIONAL = List.of("bank", "details");
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final Pattern PADDING = Pattern.compile("\\A[\\h\\v]+|[\\h\\v]+\\z");

  /** The first row among these lines that has the required columns, or null. */
  static @Nullable SheetHeader find(List<String> lines, List<String> ignored) throws IOException {
    for (int at = 0; at < lines.size(); at++) {
      String rest = String.join("\n", lines.subList(at, lines.size()));
      for (char delimiter : DELIMITERS) {
        CSVFormat format =
            CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        List<String> cells = firstRow(rest, format);
        List<String> headings = normalised(cells.stream());
        if (headings.containsAll(REQUIRED)) {
          long breaks = String.join("", cells).chars().filter(c -> c == '\n').count();
          return new SheetHeader(
              lines.subList(0, at),
              at + 1 + breaks,
              format,
              headings,
              Set.copyOf(normalised(ignored.stream())));
        }
      }
    }
    return null;
  }

  private static List<String> firstRow(String text, CSVFormat format) throws IOException {
    try (CSVParser rows = CSVParser.parse(text, format)) {
      return rows.stream().findFirst().map(CSVRecord::toList).orElse(List.of());
    } catch (UncheckedIOException notCsv) {
      return List.of(); // A title, or a row with another delimiter.
    }
  }

  private static String lineName(long line) {
    return "line:" + line;
  }

  static String trim(String cell) {
    return PADDING.matcher(cell).replaceAll("");
  }

  private static List<String> normalised(Stream<String> cells) {
    return cells
        .map(cell -> trim(cell).replaceAll("[\\h\\v]+", " ").toLowerCase(Locale.ROOT))
        .toList();
  }

  long firstLine() {
    return titles.size() + 1L;
  }

  private boolean isRead(int column) {
    String heading = headings.get(column);
    return REQUIRED.contains(heading) || (OPTIONAL.contains(heading) && !isIgnored(column));
  }

  private boolean isIgnored(int column) {
    return !ignored.isEmpty()
        && (ignored.contains(headings.get(column)) || ignored.contains(numbered(column)));
  }

  /** The titles and columns that are passed over, and that the operator has not named. */
  List<String> unread() {
    Stream<String> lines =
        IntStream.range(0, titles.size())
            .filter(at -> !titles.get(at).isBlank())
            .mapToObj(at -> lineName(at + 1L))
            .filter(name -> !ignored.contains(name));
    Stream<String> columns =
        IntStream.range(0, headings.size())
            .filter(column -> !isRead(column) && !isIgnored(column))
            .mapToObj(
                column -> headings.get(column).isEmpty() ? numbered(column) : headings.get(column));
    return Stream.concat(lines, columns).toList();
  }

  private static String numbered(int column) {
    return "column:" + (column + 1);
  }

  /** A heading that two of the columns to be read share, or null. */
  @Nullable String repeatedHeading() {
    for (int i = 0; i < headings.size(); i++) {
      if (isRead(i) && Collections.frequency(headings, headings.get(i)) > 1) {
        return headings.get(i);
      }
    }
    return null;
  }

  /** Refuses an {@code --ignore} that is mistyped, or names a column that the import needs. */
  void requireIgnoredExist() {
    Set<String> unknown = new TreeSet<>(ignored);
    for (int line = 1; line <= titles.size(); line++) {
      unknown.remove(lineName(line));
    }
    for (int i = 0; i < headings.size(); i++) {
      if (!isRead(i)) {
        unknown.remove(headings.get(i));
        unknown.remove(numbered(i));
      }
    }
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "--ignore names no line or column that can be passed over: "
              + String.join(", ", unknown));
    }
  }

  /** The cell under a heading; empty if the row stops short, or no such column is read. */
  String cell(CSVRecord row, String heading) {
    int column = headings.indexOf(heading);
    return column >= 0 && isRead(column) ? cell(row, column) : "";
  }

  static String cell(CSVRecord row, int column) {
    return column < row.size() ? trim(row.get(column)) : "";
  }

  String accountName(CSVRecord row) {
    String bank = cell(row, "bank");
    String name = cell(row, "account");
    return bank.isEmpty() || name.startsWith(bank + '/') ? name : bank + '/' + name;
  }

  /** Whether a line, taken alone, has an account's name, and a currency or a balance. */
  boolean looksLikeAccount(String text) throws IOException {
    CSVFormat lenient = format.builder().setLenientEof(true).setTrailingData(true).get();
    for (CSVRecord row : CSVParser.parse(text, lenient)) {
      String[] name = accountName(row).split("/", -1);
      if (name.length == 2 && Names.isValid(name[0]) && Names.isValid(name[1])) {
        String currency = cell(row, "currency");
        String balance = cell(row, "balance");
        return currency.matches(balance.isEmpty() ? "[A-Z]{3}" : "[A-Za-z]{3}")
            || balance.matches("\\W*\\d\\P{L}*");
      }
    }
    return false;
  }
}
