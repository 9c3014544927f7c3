package io.tidemark.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.api.TxId;
import io.tidemark.cli.user.Text;
import io.tidemark.ledger.Entry;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementPrinterTest {
  @Test
  void textInACsvStaysTextAndAmountsStayNumbers() throws IOException {
    var text = new StringWriter();
    var printer = new StatementPrinter(new PrintWriter(text), true, true, false);
    printer.opening(Map.of("EUR", 10L));
    for (String message : List.of("=1+1", "@SUM(A1)", " -2", "00123", "rent, \"May\"\n=2")) {
      printer.entry(
          new Entry(
              new TxId(1, 2), "a/1", -3, null, "EUR", "transfer", "b/1", 0, "a", null, message));
    }
    printer.closing(printer.balances());

    List<CSVRecord> rows =
        CSVFormat.DEFAULT
            .builder()
            .setHeader()
            .get()
            .parse(new StringReader(text.toString()))
            .getRecords();
    assertThat(rows)
        .map(row -> row.get("message"))
        .containsExactly("", "'=1+1", "'@SUM(A1)", "' -2", "'00123", "rent, \"May\"\\x0a=2", "");
    assertThat(rows)
        .map(row -> row.get("balance"))
        .containsExactly("10", "7", "4", "1", "-2", "-5", "-5");
  }

  @Test
  void aFormulaAfterASemicolonStaysTextToo() {
    var text = new StringWriter();
    String message = "a;=1+1; @b;\"+c;-d; rent";
    new StatementPrinter(new PrintWriter(text), false, true, false)
        .entry(
            new Entry(
                new TxId(1, 2), "a/1", 3, null, "EUR", "transfer", "b/1", 0, "a", null, message));

    assertThat(text.toString()).contains("a\\x3b=1+1\\x3b @b\\x3b\"\"+c\\x3b-d; rent");
  }

  @Test
  void everyShortTextCanBeHadBackFromItsCell() {
    List<String> signs = List.of("", "'", ";", "-", "\\", "x", "0a", "\n", "\u200c", "é");
    for (List<String> parts : Lists.cartesianProduct(Collections.nCopies(4, signs))) {
      String text = String.join("", parts);
      String cell = SpreadsheetText.cell(text);

      assertThat(Text.key(cell.replaceFirst("^'", "")).asUtf8()).isEqualTo(text);
    }
  }

  @Test
  void anAccountWithNoEntriesHasItsBalanceInJson() {
    var text = new StringWriter();
    var printer = new StatementPrinter(new PrintWriter(text), true, false, true);
    printer.opening(Map.of("EUR", 10L));
    printer.closing(Map.of("EUR", 10L));

    assertThat(text.toString().lines())
        .containsExactly("{\"opening\":{\"EUR\":10},\"closing\":{\"EUR\":10}}");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"north/1,north/1", "12/3,'12/3", "mar/1,'mar/1", "Okt-27,'Okt-27", "true,'true"})
  void anIdentifierThatASpreadsheetWouldConvertGetsAnApostrophe(String name, String cell) {
    var text = new StringWriter();
    new StatementPrinter(new PrintWriter(text), false, true, false)
        .entry(
            new Entry(
                new TxId(2, 190),
                name,
                3,
                null,
                "EUR",
                "transfer",
                name,
                0,
                name,
                name,
                null,
                name));

    assertThat(text.toString().lines())
        .last()
        .isEqualTo(
            "'2.190,1970-01-01T00:00:00Z,transfer,%1$s,%1$s,3,,EUR,%1$s,%1$s,\"\",\"%1$s\""
                .formatted(cell));
  }
}
