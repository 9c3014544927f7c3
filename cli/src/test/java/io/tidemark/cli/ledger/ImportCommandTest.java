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

/** What a dry run makes of the columns and titles that the import does not read. */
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
    assertStops(run(sheetWith(column)), "could be a balance's sign", "--ignore", "--total");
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
  void namesDatesNotesAndEmptyColumnsPass(String column) throws IOException {
    assertPasses(run(sheetWith(column)));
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
    assertStops(run(sheetWithAmounts(marks)), "\"booked\"", "could be a balance's sign");
  }

  @Test
  void anOverdraftBesideNoMoneyStopsTheImport() throws IOException {
    for (String heading : List.of("overdraft", "name", "details")) {
      assertStops(
          run("account;currency;balance;" + heading + "\na/1;EUR;5;\na/2;EUR;-;75,00 DR\n"),
          "75,00 DR");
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
        "a;x;1 a;y;2 a;Razem;3 a;z;9"
      })
  void aRowOfTotalsStopsTheImportWhateverItIsCalled(String rows) throws IOException {
    String sheet = "currency;bank;account;balance\nEUR;" + rows.replace(" ", "\nEUR;");
    String line = "line:" + sheet.substring(0, sheet.indexOf("Razem")).lines().count();

    assertStops(run(sheet), "row of totals", line);
    assertPasses(run(sheet, "--ignore", line));
  }

  @Test
  void equalBalancesAreNoTotals() throws IOException {
    assertPasses(run("bank;account;currency;balance\na;x;EUR;1\na;y;EUR;1\na;z;EUR;1\n"));
  }

  @Test
  void aSignBesideNoMoneyDoesNotMatter() throws IOException {
    assertPasses(run("account;currency;balance;sign\na/1;EUR;0;D\na/2;EUR;5;\n"));
  }

  @Test
  void theImportGoesOnOnceEachColumnThatItNamesIsIgnored() throws IOException {
    String sheet = "account;currency;balance;Af Bij;\na/1;EUR;5;Bij;x\n";

    assertStops(run(sheet), "\"af bij\" holds \"Bij\"", "--ignore 'af bij'", "--ignore 'column:5'");
    assertStops(run(sheet, "--ignore", "Af Bij"), "column:5");
    assertPasses(run(sheet, "--ignore", "Af Bij,column:5"));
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

    assertStops(run(sheet), ":2: the title says", "--ignore 'line:2'");
    assertPasses(run(sheet, "--ignore", "line:2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Opening balances as of 31.01.2030",
        "Exported 2030-01-31T08:00:00.000",
        "ALL ACCOUNTS;;",
        "Balances in EUR"
      })
  void aPlainTitlePasses(String title) throws IOException {
    assertPasses(run(title + "\n" + PLAIN));
  }

  @Test
  void aUnitMustAgreeWithTheOptions() throws IOException {
    assertPasses(run("Amounts in EUR cents\n" + PLAIN, "--minor-units"));
    assertStops(run("Amounts in EUR\n" + PLAIN, "--minor-units"), "\"EUR\"");
  }

  @Test
  void aScaleBesideTheHeadingsStopsTheImport() throws IOException {
    assertStops(run(sheetWith("(in thousands);")), "says \"thousands\"");
  }

  @Test
  void controlTotalsSettleEveryDoubtOnlyIfAllAgree() throws IOException {
    String sheet = "In thousands\n" + sheetWith("Segno;Avere;Dare") + "a/9;JPY;7;Avere\n";

    assertPasses(run(sheet, "--total", "EUR=200.00", "--total", "jpy=7"));
    assertStops(run(sheet, "--total", "EUR=0", "--total", "JPY=7"), "EUR add up to 20000");
    assertStops(run(sheet, "--total", "EUR=200"), "balances in JPY too");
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

  private static void assertStops(Run run, String... words) {
    assertThat(run.exit()).as(run.output()).isOne();
    assertThat(run.output()).contains(words);
  }

  private static void assertPasses(Run run) {
    assertThat(run.exit()).as(run.output()).isZero();
  }
}
