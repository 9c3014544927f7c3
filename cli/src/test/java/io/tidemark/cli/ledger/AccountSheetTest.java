package io.tidemark.cli.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.ledger.Open;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountSheetTest {
  private static final Open.NewAccount ZOE = new Open.NewAccount("a/zoe", "EUR", 123450, "Zoë; Co");

  @TempDir Path folder;

  @Test
  void readsAEuropeanExportWithTitlesAndEmptyRows() throws IOException {
    String text =
        """
        \uFEFFsep=;
        Accounts;;

        Bank; Details ;Currency;ACCOUNT;Balance;Name
        ;;;;;
        a;"Zoë; Co";eur;zoe;1.234,50;main account;
        """
            .replace("\n", "\r\n");
    assertThat(read(text, UTF_8)).isEqualTo(Map.of(6L, ZOE));
  }

  @Test
  void aHeadingMayHaveALineBreak() throws IOException {
    String text = "account,\"Account\r\nowner\",currency,balance\r\na/1,Ann,EUR,5\r\n";
    assertThat(read(text, UTF_8))
        .isEqualTo(Map.of(3L, new Open.NewAccount("a/1", "EUR", 500, null)));
  }

  @Test
  void readsExcelsUnicodeText() throws IOException {
    String text = "\uFEFFaccount\tcurrency\tbalance\tdetails\na/zoe\tEUR\t1234.5\tZoë; Co";
    assertThat(read(text, StandardCharsets.UTF_16LE)).isEqualTo(Map.of(2L, ZOE));
  }

  @Test
  void anotherEncodingIsNotGuessed() {
    assertThatThrownBy(
            () ->
                read(
                    "account,currency,balance,details\na/z,EUR,1,Zoë", StandardCharsets.ISO_8859_1))
        .hasMessageContaining("--encoding");
  }

  @Test
  void aWorkbookIsNotTakenForTextInAnotherEncoding() {
    assertThatThrownBy(() -> read("PK\3\4\u00ff", StandardCharsets.ISO_8859_1))
        .hasMessageContaining("save its sheet as CSV");
  }

  @Test
  void badRowsAreNamedByTheLineOnWhichTheyStart() throws IOException {
    String text =
        """
        account,currency,balance,details
        a/1,EUR,1,"two
        lines"
        a/2,EUR,"1,234"
        Total,,9

        a/3,EUR,1,234.50,x
        """;
    Map<Long, Object> rows = read(text, UTF_8);
    assertThat(rows).containsOnlyKeys(2L, 4L, 5L, 7L);
    assertThat(rows.get(4L)).asString().contains("\"1,234\" is ambiguous");
    assertThat(rows.get(5L)).isEqualTo("the currency is missing");
    assertThat(rows.get(7L)).asString().contains("more cells");
  }

  @Test
  void anAmountThatLostItsQuotesIsNotSplitOverTwoColumns() throws IOException {
    String text =
        """
        account,currency,balance,details,note
        a/1,EUR,1,250.00
        a/2,EUR,12,50 €
        a/3,EUR,1,250,000.00
        a/4,EUR,1.00,250
        a/5,EUR,1,12 High Street
        """;
    Map<Long, Object> rows = read(text, UTF_8);
    assertThat(List.of(rows.get(2L), rows.get(3L), rows.get(4L)))
        .allSatisfy(why -> assertThat(why).asString().contains("could be the one amount"));
    assertThat(rows.get(5L)).isEqualTo(new Open.NewAccount("a/4", "EUR", 100, "250"));
    assertThat(rows.get(6L)).isEqualTo(new Open.NewAccount("a/5", "EUR", 100, "12 High Street"));
  }

  @Test
  void aRowOfTotalsIsNotOpenedUnlessItsNameIsGivenInFull() throws IOException {
    String text =
        """
        bank,account,currency,balance
        north,Total,EUR,5
        north,SUB-TOTAL,EUR,5
        Summe,north,EUR,5
        north,north/Total,EUR,5
        """;
    Map<Long, Object> rows = read(text, UTF_8);
    assertThat(List.of(rows.get(2L), rows.get(3L), rows.get(4L)))
        .allSatisfy(why -> assertThat(why).asString().contains("row of totals"));
    assertThat(rows.get(5L)).isEqualTo(new Open.NewAccount("north/Total", "EUR", 500, null));
  }

  @Test
  void anAccountAboveTheHeaderIsNoTitle() throws IOException {
    String text =
        """
        "Accounts, of 2030/01
        Branch,Frankfurt,2030
        aareal/ops,EUR,"1,234"
        account,currency,balance
        north/ops,EUR,5
        """;
    Map<Long, Object> rows = read(text, UTF_8);
    assertThat(rows).containsOnlyKeys(3L, 5L);
    assertThat(rows.get(3L)).asString().contains("above the header");
  }

  @Test
  void twoDittoMarksDoNotSwallowARow() throws IOException {
    for (String text :
        List.of(
            "account,currency,balance,details\na/1,EUR,5,\"\na/2,EUR,6,\"\n",
            "account,currency,balance,details\na/1,EUR,5,\"\na/2,,6,\"\n",
            "details,account,currency,balance\n\",a/1,EUR,5\n\",a/2,EUR,6\n",
            "details,account,currency,balance\n\",a/1,EUR,5\n\",a/1,EUR,6\n",
            "details,account,currency,balance\n\"x\ny,a/1,EUR,5\n\",a/2,EUR,6\n",
            "details,account,currency,balance\n\"Smith, John,a/1,EUR,0\nJones 5\",a/2,EUR,3\n",
            "account,details,currency,balance\na/1,\",EUR,5\na/2,\",EUR,6\n")) {
      assertThat(read(text, UTF_8).get(2L)).asString().contains("quotation mark");
    }
  }

  @Test
  void aFirstCellOfTwoLinesSwallowsNothing() throws IOException {
    String text = "details,account,currency,balance\n\"Alice\n1 High Street\",a/1,EUR,12.50\n";

    assertThat(read(text, UTF_8).values())
        .containsExactly(new Open.NewAccount("a/1", "EUR", 1250, "Alice\n1 High Street"));
  }

  @Test
  void aSplitAmountIsFoundAlsoIfItWouldBeBadInQuotes() throws IOException {
    for (String amount :
        List.of("1,250.00-", "12,500.00 CR", "3,400 DR", "7,250.005", "1.250,00-")) {
      assertThat(read("account,currency,balance,details\na/1,EUR," + amount, UTF_8).get(2L))
          .asString()
          .contains("could be the one amount");
    }
  }

  @Test
  void aSplitAmountIsFoundByItsShapeWhateverTheOptionsSay() throws IOException {
    String row = "account,currency,balance,details\na/1,EUR,";
    for (Amounts amounts : List.of(new Amounts('.', false), new Amounts(null, true))) {
      for (String amount : List.of("1,250.-", "1,250 USD", "1 250,00 Dr", "1.250,00", "12,50")) {
        assertThat(read(row + amount, UTF_8, amounts).get(2L))
            .asString()
            .contains("could be the one amount");
      }
      for (String two : List.of("5,12 High St", "5,12.03.2030", "5.0,12", "5,2030")) {
        assertThat(read(row + two, UTF_8, amounts).get(2L)).isInstanceOf(Open.NewAccount.class);
      }
    }
  }

  @Test
  void aSplitAmountIsFoundBeforeLongerWordsToo() throws IOException {
    String row = "account,currency,balance,details\na/1,EUR,5,";
    for (String rest :
        List.of(
            "250 EUR overdrawn",
            "250 Swiss francs",
            "250 im Minus",
            "50 EUR opening",
            "50 Swiss francs")) {
      assertThat(read(row + rest, UTF_8).get(2L)).asString().contains("could be the one amount");
    }
    assertThat(read(row + "250 High Street", UTF_8).get(2L)).isInstanceOf(Open.NewAccount.class);
  }

  @Test
  void anAddressAfterAWholeBalanceIsNoAmount() throws IOException {
    String row = "account,currency,balance,details\na/1,EUR,5,";
    for (String address : List.of("12 Elm St", "250 Oak Rd.", "7 Rue du Bac", "12 Broadway")) {
      assertThat(read(row + address, UTF_8).get(2L))
          .isEqualTo(new Open.NewAccount("a/1", "EUR", 500, address));
    }
    for (String rest :
        List.of(
            "250 USD Dr",
            "250 Cr kr.",
            "250 euros",
            "50 Euro",
            "250 kr DKK",
            "250 EUR net",
            "250 EUR OD")) {
      assertThat(read(row + rest, UTF_8).get(2L)).asString().contains("could be the one amount");
    }
  }

  @Test
  void penceAreNotReadAsPounds() throws IOException {
    assertThat(read("account,currency,balance\na/1,GBp,500\na/2,GBP,500 GBp", UTF_8).values())
        .hasSize(2)
        .allSatisfy(why -> assertThat(why).isInstanceOf(String.class).asString().contains("GBp"));
  }

  private Map<Long, Object> read(String text, Charset charset) throws IOException {
    return read(text, charset, new Amounts(null, false));
  }

  private Map<Long, Object> read(String text, Charset charset, Amounts amounts) throws IOException {
    Path file = Files.writeString(folder.resolve("accounts.csv"), text, charset);
    try (var sheet = new AccountSheet(file, UTF_8, amounts, List.of())) {
      return rowsOf(sheet);
    }
  }

  @Test
  void everyPassReadsTheSameRowsThoughTheFileIsSavedAgain() throws IOException {
    String header = "account,currency,balance\n";
    Path file = Files.writeString(folder.resolve("accounts.csv"), header + "a/1,EUR,100.00\n");
    try (var sheet = new AccountSheet(file, UTF_8, new Amounts(null, false), List.of())) {
      Map<Long, Object> checked = rowsOf(sheet);
      Files.writeString(file, header + "a/1,EUR,9000.00\n");

      assertThat(rowsOf(sheet)).hasSize(1).isEqualTo(checked);
    }
  }

  private static Map<Long, Object> rowsOf(AccountSheet sheet) throws IOException {
    Map<Long, Object> rows = new TreeMap<>();
    sheet.read(
        new AccountSheet.Visitor() {
          @Override
          public void account(long line, Open.NewAccount account) {
            rows.put(line, account);
          }

          @Override
          public void badRow(long line, String why) {
            rows.put(line, why);
          }
        });
    return rows;
  }
}
