package io.tidemark.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No sheet passes on its looks, whatever it has that the import does not read. */
class ImportCommandTest {
  private static final String PLAIN = "account;currency;balance\na/1;EUR;100\n";

  @TempDir Path folder;

  private record Run(int exit, String output) {}

  /** Each is a heading and its cells. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Af Bij;Bij;Af",
        "Segno;Avere;Dare",
        "D/H;Haber;Debe",
        "Naturaleza;Saldo acreedor;Saldo deudor",
        "借貸;借;貸",
        ";;;*",
        "Note;Bij;Af",
        "Note;a favor;a favor;en contra",
        "Note;all amounts in thousands;;",
        "Type name;Bij;Af",
        "Key;01;11;21;31;40;50;01;11;21;31;40;50",
        "Unit;1000;1000",
        "Factor;1.000.000",
        "Note;a;b;c;d;e;f;g;h;i;j;k;l;m;n;overdrawn",
        "Dr/Cr;Dr",
        "Dr/Cr;D",
        "BSCHL;40",
        "D/C Mark;D",
        "Soll/Haben;S",
        "CdtDbtInd;D",
        "balance_sign;-",
        "sign;-1",
        "Dr/Cr;(Dr)",
        "Debit/Credit;Débit",
        "debit;true",
        "ledger dr/cr at close;?",
        "Soll-Haben-Kennzeichen;X",
        "isDebit;Y",
        "bal_cd;D",
        "CD;?",
        "nostro_dc;D",
        "nostro_debit;true",
        "Sign;N",
        "Debit (Y/N);Y",
        "Soll (J/N);J",
        "Ledger side;Dt",
        "Sign of the balance;Debit balance",
        "Account sign;–",
        "ledger_cd;D",
        "sign of position;-",
        "BalanceSign;-",
        "BalanceSign;?",
        "DrCrInd;D",
        "DRCRIND;D",
        "SollHaben;S",
        "+/-;-",
        "Debet/Credit;Debet",
        "Balance type;D",
        "Balance status;D",
        "Vorzeichen;-",
        "status;overdrawn",
        "overdrawn;Y",
        "is_credit;false",
        "is_debit;1",
        "is_debit;1.0",
        "Sign (0=credit 1=debit);1",
        "Sign (0=debit 1=credit);0",
        "Debit/Credit;0",
        "D/C;2 Debit",
        "D/C;40",
        "D/C;100,00 DR",
        "Soll/Haben-Vorzeichen;1",
        "S/H Vorzeichen;1",
        "DrCr Sign;1",
        "DR_FLAG;Y",
        "is_dr;true",
        "OD_FLAG;Y",
        "NEGFLAG;Y",
        "CR_FLAG;N",
        "is_credit_balance;false",
        "SIGNIND;N",
        "Balance Type;Overdraft",
        "Factor;-1,00",
        "Status;In debit",
        "Type;Débiteur",
        "BALANCESIGN;-1",
        "balancesign;N",
        "DRCRIND;1",
        "Vorzeichen;-1",
        "Notes;Debit balance",
        "Status;OD",
        "Indicator;Debit Bal",
        "is_debit;1.00",
        "credit_flag;false",
        "details;DR",
        "details;100.00 DR",
        "Key;01;02;03;04;05;06;07;08;09;11;12;40;50",
        "Overdraft;12345,00;",
        "Debit;100,00;100,00",
        "Notes;owes us this;dormant",
        "Office;Wn;Ma;Wn",
        "Name;Bij;Af",
        "Short;Y",
        "Omschrijving;Huur;Loon;Kas;Spaar;Rood"
      })
  void aColumnThatCouldHoldSignsOrUnitsStopsTheImport(String column) throws IOException {
    assertNeedsItsTotal(sheetWith(column));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Name;Ann;Bob",
        "account_holder;North Bank;North Bank",
        "MiddleInitial;D",
        "last debit;2030-01-31;31.01.2030",
        "Rekening;NL91 ABNA 0417 1643 00",
        "Account number;1234567;7654321",
        "Notes;;",
        "details;Dr Smith;D"
      })
  void otherColumnsPassIfTheTotalAgrees(String column) throws IOException {
    String sheet = sheetWith(column);

    assertPasses(run(sheet, "--total", "EUR=" + 100 * (sheet.lines().count() - 1)));
  }

  /** Each is how a debit and a credit are written. No two cells are alike. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "#,00 DR;#,00 CR",
        "Af #;Bij #",
        "-#,00;#,00",
        "(#);#",
        "#;",
        "7#5 Dr;7#5 Cr",
        "-7#5;7#5"
      })
  void aColumnOfSignedAmountsStopsTheImportHoweverManyValuesItHas(String marks) throws IOException {
    assertNeedsItsTotal(sheetWithAmounts(marks));
  }

  @Test
  void anOverdraftBesideNoMoneyStopsTheImport() throws IOException {
    for (String heading : List.of("overdraft", "name", "details")) {
      assertNeedsItsTotal("account;currency;balance;" + heading + "\na/2;EUR;-;75,00 DR\n");
    }
  }

  /** Each is the rows' banks, names and balances. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a;x;1 a;y;2 a;Razem;3",
        "a;Razem;3 a;x;1 a;y;2",
        "a;x;1 a;Razem;3 a;y;2",
        "a;x;1 b;y;2 All;Razem;3",
        "a;x;1 a;Razem;1 b;y;7",
        "a;x;1 a;y;2 a;Razem;3 a;z;9",
        "a;x;5 a;Razem-1;5 a;y;1 a;z;2 a;Razem-2;3 a;Razem;8"
      })
  void aRowOfTotalsStopsTheImportWhateverItIsCalled(String rows) throws IOException {
    String sheet = "currency;bank;account;balance\nEUR;" + rows.replace(" ", "\nEUR;");

    assertNeedsItsTotal(sheet);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DR 75.00", "EUR 75.00 DR", "75.00-", "(75.00)", "Af 75,00"})
  void aDebitThatIsMarkedInTheDetailsIsNotOpenedAsACredit(String mark) throws IOException {
    String sheet = "account;currency;balance;details\na/1;EUR;100;\na/2;EUR;75;" + mark;

    assertNeedsItsTotal(sheet);
    assertStops(run(sheet, "--total", "EUR=25"), "EUR add up to 17500");
  }

  @Test
  void whatIsPassedOverIsNamedUnlessItIsIgnoredAndThatReplacesNoTotal() throws IOException {
    String sheet = "Saldi\naccount;currency;balance;Af Bij;\na/1;EUR;5;Bij;x\n";
    String all = "--ignore=line:1,Af Bij,column:5";

    assertStops(run(sheet), "ignored: line:1, af bij, column:5");
    assertStops(run(sheet, all), "give --total EUR=");
    Run checked = run(sheet, all, "--total=EUR=5");
    assertPasses(checked);
    assertThat(checked.output()).doesNotContain("ignored");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Balances in thousands",
        "All amounts in EUR '000",
        "Balances ($000s)",
        "Salden in TEUR",
        "Salden;in Tsd. €;",
        "Beträge in Mio. EUR",
        "Soldes en milliers d'euros",
        "Saldos (miles de euros)",
        "Importi in migliaia",
        "Bedragen x 1.000",
        "Bedragen x € 1.000",
        "Positions (€m)",
        "Positions, EURm",
        "Soldes k€",
        "単位:千円",
        "Amounts in cents",
        "All amounts in USD",
        "Debit balances",
        "Összegek ezer euróban",
        "Balances in 1.000",
        "-",
        "Kwoty w setkach"
      })
  void aTitleThatStatesAUnitOrAScaleStopsTheImport(String title) throws IOException {
    String sheet = "Accounts\n" + title + "\n" + PLAIN;

    assertNeedsItsTotal(sheet);
  }

  @Test
  void aScaleBesideTheHeadingsStopsTheImport() throws IOException {
    assertNeedsItsTotal(sheetWith("(in thousands);"));
  }

  @Test
  void everyCurrencyNeedsATotalThatAgrees() throws IOException {
    String sheet = "In thousands\n" + sheetWith("Segno;Avere;Dare") + "a/9;JPY;7;Avere\n";

    assertPasses(run(sheet, "--total", "EUR=200.00", "--total", "jpy=7"));
    assertStops(run(sheet, "--total", "EUR=0", "--total", "JPY=7"), "EUR add up to 20000");
    assertStops(run(sheet, "--total", "EUR=200"), "give --total JPY=");
    assertStops(run(PLAIN, "--total", "EUR=100", "--total", "USD=1"), "USD add up to 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--ignore=balance",
        "--ignore=typo",
        "--ignore=line:1",
        "--total=100",
        "--total=EUR=1,000"
      })
  void aMistakenOptionIsRefusedByName(String option) throws IOException {
    Run run = run(PLAIN, option);

    assertThat(run.exit()).isEqualTo(2);
    assertThat(run.output()).contains(option.split("=", 2));
  }

  /** Accounts of 100 euros, with one more column that is given as its heading and its cells. */
  private static String sheetWith(String column) {
    String[] cells = column.split(";", -1);
    var sheet = new StringBuilder("account;currency;balance;" + cells[0] + "\n");
    for (int i = 1; i < cells.length; i++) {
      sheet.append("a/%d;EUR;100,00;%s\n".formatted(i, cells[i]));
    }
    return sheet.toString();
  }

  /** Twenty different balances. Each replaces the # in one of the two patterns, in turn. */
  private static String sheetWithAmounts(String patterns) {
    var sheet = new StringBuilder("account;currency;balance;Booked\n");
    for (int balance = 21; balance <= 40; balance++) {
      String cell = patterns.split(";", -1)[balance % 2].replace("#", String.valueOf(balance));
      sheet.append("a/%d;EUR;%d;%s\n".formatted(balance, balance, cell));
    }
    return sheet.toString();
  }

  private Run run(String sheet, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve("accounts.csv"), sheet);
    List<String> arguments =
        new ArrayList<>(List.of("ledger", "import", "--dry-run", file.toString()));
    arguments.addAll(List.of(options));
    var output = new StringWriter();
    var out = new PrintWriter(output, true);
    int exit = Main.commandLine().setOut(out).setErr(out).execute(arguments.toArray(String[]::new));
    return new Run(exit, output.toString());
  }

  /** No sheet here adds up to a cent. */
  private void assertNeedsItsTotal(String sheet) throws IOException {
    assertStops(run(sheet), "give --total EUR=");
    assertStops(run(sheet, "--total", "EUR=0.01"), "EUR add up to");
  }

  private static void assertStops(Run run, String... words) {
    assertThat(run.exit()).as(run.output()).isOne();
    assertThat(run.output()).contains(words);
  }

  private static void assertPasses(Run run) {
    assertThat(run.exit()).as(run.output()).isZero();
  }
}
