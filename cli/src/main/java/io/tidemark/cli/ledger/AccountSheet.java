package io.tidemark.cli.ledger;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.ledger.Open;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * A CSV file of accounts. The header row names the columns {@code account}, {@code currency} and
 * {@code balance}, and perhaps {@code bank} and {@code details}, in any order; it also shows the
 * delimiter. Titles above it, empty rows and other columns are passed over.
 */
final class AccountSheet {
  private static final String DELIMITERS = ",;\t|";
  private static final int TITLE_LINES = 100;
  private static final List<String> REQUIRED = List.of("account", "currency", "balance");
  private static final List<String> OPTIONAL = List.of("bank", "details");
  private static final Pattern PADDING = Pattern.compile("\\A[\\h\\v]+|[\\h\\v]+\\z");

  private static final Pattern STARTS_WITH_DIGIT = Pattern.compile("\\d");

  /** Digits with a comma that separates thousands, or one that starts the cents. */
  private static final String GROUPED = "\\D*[1-9]\\d{0,2}(,\\d{2,3})*,\\d{3}";

  private static final String DECIMAL = "\\D*\\d[\\d.\\h'’]*(?<!\\.\\d{1,2}),\\d{1,2}";

  private static final Pattern SPLIT_NUMBER = Pattern.compile(GROUPED + "|" + DECIMAL);

  private static final String LONG_WORD =
      "(?iu:debit|credit|soll|haben|overdrawn|(euro|dollar|pound|franc|peso|rupee)s?|franken|kron[eo]r)";

  /**
   * The same with decimals, a sign or a currency after it, whether or not those are good. Thousands
   * may be followed by any words.
   */
  private static final Pattern SPLIT_AMOUNT =
      Pattern.compile(
          GROUPED
              + "(\\.\\d|\\h).*|(%s)((\\h*([^\\p{L}\\d\\h]|(\\p{L}{1,3}|%s)\\b)){1,4}|\\h(.*\\h)?%2$s\\b.*)"
                  .formatted(SPLIT_NUMBER, LONG_WORD));

  /** A number and a street, whose short words would pass for a currency and a sign. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          "(?iu)\\d+\\h+(\\p{L}.*\\h(st|street|rd|road|ave?|avenue|ln|lane|way|ct|pl|sq|row)\\.?|(rue|via|ave?|st)\\.?\\h\\p{L}.*)");

  private static final Pattern TOTAL =
      Pattern.compile(
          "(?i)(grand|sub)?[-_.]?(totals?|totaal|totale|totalt|totaux|sum|suma|summa|somme)"
              + "|gesamt|(gesamt|zwischen)?summe");

  /** The first bytes of .xlsx and .ods, which are zip files, and of .xls. */
  private static final List<String> WORKBOOK_STARTS = List.of("504b0304", "d0cf11e0");

  /** Receives each row, by the line on which it starts. */
  interface Visitor {
    void account(long line, Open.NewAccount account);

    void badRow(long line, String why);
  }

  /** The columns are in lower case, and the headings as they were written. */
  private record Header(long line, CSVFormat format, List<String> columns, List<String> headings) {
    /** The cell under the column; empty if the row stops short or the sheet has no such column. */
    String cell(CSVRecord row, String column) {
      int index = columns.indexOf(column);
      return index < 0 || index >= row.size() ? "" : trim(row.get(index));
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

  private final Path file;
  private final Charset encoding;
  private final Amounts amounts;

  AccountSheet(Path file, Charset encoding, Amounts amounts) {
    this.file = file;
    this.encoding = encoding;
    this.amounts = amounts;
  }

  /** Visits every row, and returns the names of the columns that it passed over. */
  @CanIgnoreReturnValue
  List<String> read(Visitor visitor) throws IOException {
    refuseWorkbook();
    try (BufferedReader text = open()) {
      List<String> titles = new ArrayList<>();
      Header header = findHeader(text, titles);
      for (int i = 0; i < titles.size(); i++) {
        if (header.looksLikeAccount(titles.get(i))) {
          visitor.badRow(i + 1, "an account stands above the header; move the header to the top");
        }
      }
      CSVParser parser = header.format().parse(text);
      long line = header.line() + 1;
      for (CSVRecord row : parser) {
        if (!row.stream().allMatch(cell -> trim(cell).isEmpty())) {
          visit(header, row, line, visitor);
        }
        line = header.line() + parser.getCurrentLineNumber() + 1;
      }
      return header.columns().stream().filter(name -> !name.isEmpty() && isIgnored(name)).toList();
    } catch (UncheckedIOException e) {
      throw explain(requireNonNull(e.getCause()));
    } catch (CharacterCodingException e) {
      throw explain(e);
    }
  }

  private void refuseWorkbook() throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      if (WORKBOOK_STARTS.contains(HexFormat.of().formatHex(in.readNBytes(4)))) {
        throw new IOException(file + " is a workbook; save its sheet as CSV, in UTF-8");
      }
    }
  }

  private BufferedReader open() throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(Files.newInputStream(file))
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
    return new BufferedReader(new InputStreamReader(bytes, charset.newDecoder()));
  }

  private Header findHeader(BufferedReader text, List<String> titles) throws IOException {
    String line = text.readLine();
    for (long number = 1; line != null && number <= TITLE_LINES; number++, line = text.readLine()) {
      for (int i = 0; i < DELIMITERS.length(); i++) {
        char delimiter = DELIMITERS.charAt(i);
        List<String> columns =
            Pattern.compile(String.valueOf(delimiter), Pattern.LITERAL)
                .splitAsStream(line)
                .toList();
        if (names(columns.stream().map(name -> name.replace("\"", ""))).containsAll(REQUIRED)) {
          return header(number, line, delimiter);
        }
      }
      titles.add(line);
    }
    throw new IOException(file + " has no header row with the columns " + REQUIRED);
  }

  private Header header(long number, String line, char delimiter) throws IOException {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get();
    List<String> headings = CSVParser.parse(line, format).iterator().next().toList();
    List<String> columns = names(headings.stream());
    for (String name : Stream.concat(REQUIRED.stream(), OPTIONAL.stream()).toList()) {
      if (Collections.frequency(columns, name) > 1) {
        throw new IOException("%s:%d: two columns are named %s".formatted(file, number, name));
      }
    }
    return new Header(number, format, columns, headings);
  }

  private void visit(Header header, CSVRecord row, long line, Visitor visitor) throws IOException {
    Open.NewAccount account;
    try {
      account = account(header, row);
    } catch (IllegalArgumentException | TidemarkException e) {
      visitor.badRow(line, String.valueOf(e.getMessage()));
      return;
    }
    visitor.account(line, account);
  }

  private Open.NewAccount account(Header header, CSVRecord row) throws IOException {
    requireOneAccount(header, row);
    if (row.stream().skip(header.columns().size()).anyMatch(cell -> !trim(cell).isEmpty())) {
      throw new IllegalArgumentException(
          "the row has more cells than the header; quote any cell that holds the delimiter");
    }
    for (String column : REQUIRED) {
      if (header.cell(row, column).isEmpty()) {
        throw new IllegalArgumentException("the " + column + " is missing");
      }
    }
    requireNoTotal(header, row);
    String currency = Amounts.currency(header.cell(row, "currency"));
    String details = header.cell(row, "details");
    requireWhole(header, row, currency);
    long balance = amounts.parse(header.cell(row, "balance"), currency);
    if (balance != 0) {
      requireNoDebitMark(header, row);
    }
    return new Open.NewAccount(
        header.accountName(row), currency, balance, details.isEmpty() ? null : details);
  }

  /** A lone quotation mark, such as a ditto, makes one cell of all that lies before the next. */
  private static void requireOneAccount(Header header, CSVRecord row) throws IOException {
    if (row.stream().noneMatch(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0)) {
      return;
    }
    String text = String.join(header.format().getDelimiterString(), row.values());
    for (String later : text.lines().skip(1).toList()) {
      if (header.looksLikeAccount(later)) {
        throw new IllegalArgumentException(
            "a quotation mark takes another account's line into this row; remove or close it");
      }
    }
  }

  private static void requireNoTotal(Header header, CSVRecord row) {
    String name = header.cell(row, "account");
    if (!name.contains("/")
        && (TOTAL.matcher(name).matches() || TOTAL.matcher(header.cell(row, "bank")).matches())) {
      throw new IllegalArgumentException(
          "this looks like a row of totals; remove it, or if it is an account, name it in full, as BANK/NAME");
    }
  }

  /** Finds {@code 1,250.00} without quotes, whose second half would pass for the next column. */
  private void requireWhole(Header header, CSVRecord row, String currency) {
    if (!header.format().getDelimiterString().equals(",")) {
      return;
    }
    String balance = header.cell(row, "balance");
    String joined = balance;
    for (int i = header.columns().indexOf("balance") + 1;
        i < row.size() && STARTS_WITH_DIGIT.matcher(row.get(i)).lookingAt();
        i++) {
      joined += "," + trim(row.get(i));
      // The options say how to read a number beside another column's, but details are text.
      if (amounts.couldBeAmount(joined, currency)
          || SPLIT_NUMBER.matcher(before(joined, currency)).matches()
          || (SPLIT_AMOUNT.matcher(joined).matches()
              && !ADDRESS.matcher(trim(row.get(i))).matches())
          || (i == header.columns().indexOf("details") && SPLIT_NUMBER.matcher(joined).matches())) {
        throw new IllegalArgumentException(
            ("the balance and the cell after it could be the one amount %s; if so put it in quotes,"
                    + " and if not write %s with its decimals")
                .formatted(joined, balance));
      }
    }
  }

  /** The text up to a currency's code, or nothing if it has none. */
  private static String before(String text, String currency) {
    return trim(text.substring(0, Math.max(0, text.indexOf(currency))));
  }

  /** Bank exports often keep an amount's sign in a column of its own. */
  private static void requireNoDebitMark(Header header, CSVRecord row) {
    for (int i = 0; i < Math.min(row.size(), header.columns().size()); i++) {
      String column = header.columns().get(i);
      String cell = trim(row.get(i));
      if (isIgnored(column)
          ? DebitMarks.isDebit(trim(header.headings().get(i)), cell)
          : column.equals("details") && DebitMarks.saysDebit(cell)) {
        throw new IllegalArgumentException(
            ("the column \"%s\" marks the balance as a debit, and an account cannot open"
                    + " overdrawn; remove the column if it means something else")
                .formatted(column));
      }
    }
  }

  private static boolean isIgnored(String column) {
    return !REQUIRED.contains(column) && !OPTIONAL.contains(column);
  }

  private IOException explain(IOException error) {
    String why =
        error instanceof CharacterCodingException
            ? "not " + encoding + " text; give its encoding, such as --encoding windows-1252"
            : error.getMessage() + ", counting from the row after the header";
    return new IOException(file + ": " + why, error);
  }

  private static List<String> names(Stream<String> cells) {
    return cells.map(cell -> trim(cell).toLowerCase(Locale.ROOT)).toList();
  }

  private static String trim(String cell) {
    return PADDING.matcher(cell).replaceAll("");
  }
}
