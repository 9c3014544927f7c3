package io.tidemark.cli.ledger;

import static io.tidemark.cli.ledger.SheetHeader.trim;
import static java.util.Objects.requireNonNull;

import com.google.common.io.FileBackedOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * A CSV file of accounts. The header row names the columns {@code account}, {@code currency} and
 * {@code balance}, and perhaps {@code bank} and {@code details}, in any order; it also shows the
 * delimiter. Titles above it, empty rows and other columns are passed over. Only the {@link
 * ControlTotals} show that none of them bears on a balance.
 */
final class AccountSheet implements AutoCloseable {
  private static final int TITLE_LINES = 100;

  private static final Pattern STARTS_WITH_DIGIT = Pattern.compile("\\d");

  /** Digits with a comma that separates thousands, or one that starts the cents. */
  private static final String GROUPED = "\\D*0*[1-9]\\d{0,2}(,\\d{2,3})*,\\d{3}";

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

  private static final int MOST_BYTES_IN_MEMORY = 16 << 20;

  private final FileBackedOutputStream copy = new FileBackedOutputStream(MOST_BYTES_IN_MEMORY);
  private final Path file;
  private final Charset encoding;
  private final Amounts amounts;
  private final List<String> ignored;

  /**
   * Copies the file, so that every pass reads the same rows whatever becomes of it.
   *
   * @param ignored headings, {@code column:N}, or {@code line:N} for a title
   */
  AccountSheet(Path file, Charset encoding, Amounts amounts, List<String> ignored)
      throws IOException {
    try (copy) {
      Files.copy(file, copy);
    }
    this.file = file;
    this.encoding = encoding;
    this.amounts = amounts;
    this.ignored = ignored;
  }

  /** Deletes the copy. */
  @Override
  public void close() throws IOException {
    copy.reset();
  }

  /** Visits every row, and returns the header. */
  @CanIgnoreReturnValue
  SheetHeader read(Visitor visitor) throws IOException {
    refuseWorkbook();
    try (BufferedReader text = open()) {
      SheetHeader header = findHeader();
      for (long line = 1; line <= header.lastLine(); line++) {
        String skipped = text.readLine();
        if (line < header.firstLine() && header.looksLikeAccount(skipped)) {
          visitor.badRow(line, "an account stands above the header; move the header to the top");
        }
      }
      CSVParser parser = header.format().parse(text);
      long line = header.lastLine() + 1;
      for (CSVRecord row : parser) {
        if (!row.stream().allMatch(cell -> trim(cell).isEmpty())) {
          visit(header, row, line, visitor);
        }
        line = header.lastLine() + parser.getCurrentLineNumber() + 1;
      }
      return header;
    } catch (UncheckedIOException e) {
      throw explain(requireNonNull(e.getCause()));
    } catch (CharacterCodingException e) {
      throw explain(e);
    }
  }

  private void refuseWorkbook() throws IOException {
    try (InputStream in = copy.asByteSource().openStream()) {
      if (WORKBOOK_STARTS.contains(HexFormat.of().formatHex(in.readNBytes(4)))) {
        throw new IOException(file + " is a workbook; save its sheet as CSV, in UTF-8");
      }
    }
  }

  private BufferedReader open() throws IOException {
    BOMInputStream bytes =
        BOMInputStream.builder()
            .setInputStream(copy.asByteSource().openStream())
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding;
    return new BufferedReader(new InputStreamReader(bytes, charset.newDecoder()));
  }

  private SheetHeader findHeader() throws IOException {
    SheetHeader header;
    try (BufferedReader text = open()) {
      header = SheetHeader.find(text.lines().limit(TITLE_LINES).toList(), ignored);
    }
    if (header == null) {
      throw new IOException(file + " has no header row with the columns " + SheetHeader.REQUIRED);
    }
    String repeated = header.repeatedHeading();
    if (repeated != null) {
      throw new IOException(
          "%s:%d: two columns are named %s".formatted(file, header.firstLine(), repeated));
    }
    header.requireIgnoredExist();
    return header;
  }

  private void visit(SheetHeader header, CSVRecord row, long line, Visitor visitor)
      throws IOException {
    Open.NewAccount account;
    try {
      account = account(header, row);
    } catch (IllegalArgumentException | TidemarkException e) {
      visitor.badRow(line, String.valueOf(e.getMessage()));
      return;
    }
    visitor.account(line, account);
  }

  private Open.NewAccount account(SheetHeader header, CSVRecord row) throws IOException {
    requireOneAccount(header, row);
    if (row.stream().skip(header.headings().size()).anyMatch(cell -> !trim(cell).isEmpty())) {
      throw new IllegalArgumentException(
          "the row has more cells than the header; quote any cell that holds the delimiter");
    }
    for (String column : SheetHeader.REQUIRED) {
      if (header.cell(row, column).isEmpty()) {
        throw new IllegalArgumentException("the " + column + " is missing");
      }
    }
    requireNoTotal(header, row);
    String currency = Amounts.currency(header.cell(row, "currency"));
    String details = header.cell(row, "details");
    requireWhole(header, row, currency);
    long balance = amounts.parse(header.cell(row, "balance"), currency);
    return new Open.NewAccount(
        header.accountName(row), currency, balance, details.isEmpty() ? null : details);
  }

  /** A lone quotation mark, such as a ditto, makes one cell of all that lies before the next. */
  private static void requireOneAccount(SheetHeader header, CSVRecord row) throws IOException {
    List<String> broken =
        row.stream().filter(cell -> cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0).toList();
    String delimiter = header.format().getDelimiterString();
    // A first cell that has taken in another row has that row's delimiters.
    if (broken.isEmpty()
        || (broken.equals(List.of(row.get(0))) && !row.get(0).contains(delimiter))) {
      return;
    }
    for (String later : String.join(delimiter, row.values()).lines().skip(1).toList()) {
      if (header.looksLikeAccount(later)) {
        throw new IllegalArgumentException(
            "a quotation mark takes another account's line into this row; remove or close it. If the cell does have several lines, move its column to the end");
      }
    }
  }

  private static void requireNoTotal(SheetHeader header, CSVRecord row) {
    String name = header.cell(row, "account");
    if (!name.contains("/")
        && (TOTAL.matcher(name).matches() || TOTAL.matcher(header.cell(row, "bank")).matches())) {
      throw new IllegalArgumentException(
          "this looks like a row of totals; remove it, or if it is an account, name it in full, as BANK/NAME");
    }
  }

  /** Finds {@code 1,250.00} without quotes, whose second half would pass for the next column. */
  private void requireWhole(SheetHeader header, CSVRecord row, String currency) {
    if (!header.format().getDelimiterString().equals(",")) {
      return;
    }
    String balance = header.cell(row, "balance");
    String joined = balance;
    for (int i = header.headings().indexOf("balance") + 1;
        i < row.size() && STARTS_WITH_DIGIT.matcher(row.get(i)).lookingAt();
        i++) {
      joined += "," + trim(row.get(i));
      // The options say how to read a number beside another column's, but details are text.
      if (amounts.couldBeAmount(joined, currency)
          || SPLIT_NUMBER.matcher(before(joined, currency)).matches()
          || (SPLIT_AMOUNT.matcher(joined).matches()
              && !ADDRESS.matcher(trim(row.get(i))).matches())
          || (i == header.headings().indexOf("details")
              && SPLIT_NUMBER.matcher(joined).matches())) {
        throw new IllegalArgumentException(
            ("the balance and the cell after it could be the one amount %s; if so put it in quotes,"
                    + " and if not write %s with %s")
                .formatted(joined, balance, amounts.minorUnits() ? ".0 after it" : "its decimals"));
      }
    }
  }

  /** The text up to a currency's code, or nothing if it has none. */
  private static String before(String text, String currency) {
    return trim(text.substring(0, Math.max(0, text.indexOf(currency))));
  }

  private IOException explain(IOException error) {
    String why =
        error instanceof CharacterCodingException
            ? "not " + encoding + " text; give its encoding, such as --encoding windows-1252"
            : error.getMessage() + ", counting from the row after the header";
    return new IOException(file + ": " + why, error);
  }
}
