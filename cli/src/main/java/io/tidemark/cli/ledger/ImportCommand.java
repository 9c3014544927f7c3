package io.tidemark.cli.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.client.View;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Checks a whole CSV file, by itself and against the ledger, and then, if no row is bad, opens its
 * accounts.
 */
@Command(
    name = "import",
    description = "Open the accounts in a CSV file. Safe to run again.",
    footer = {
      "",
      "The header names the columns account, currency and balance, and perhaps bank and details:",
      "  account,currency,balance,details",
      "  bank-001/payroll,EUR,\"1,250.00\",Payroll account"
    })
final class ImportCommand extends ClientCommand {
  enum Mark {
    POINT,
    COMMA
  }

  @Parameters(paramLabel = "FILE")
  Path file = Path.of("");

  @Option(names = "--decimal", description = "point or comma. Needed for amounts like 1,234.")
  @Nullable Mark decimal;

  @Option(names = "--minor-units", description = "Balances are in cents, not in euros.")
  boolean minorUnits;

  @Option(names = "--encoding", description = "Default: UTF-8, or what a byte order mark says.")
  Charset encoding = UTF_8;

  @Option(names = "--dry-run", description = "Check the file and print its totals. Sends nothing.")
  boolean dryRun;

  @Option(names = "--new-banks", description = "Accept new banks whose names resemble known ones.")
  boolean newBanks;

  @Option(
      names = "--ignore",
      paramLabel = "NAME",
      split = ",",
      description = "Pass over a column, by its heading or as column:N, or a title as line:N.")
  List<String> ignored = new ArrayList<>();

  @Option(
      names = "--total",
      paramLabel = "CURRENCY=AMOUNT",
      description = "What the balances must add up to, from your books. Each currency needs one.")
  List<String> controlTotals = new ArrayList<>();

  /** The totals are the file's balances, by currency and in minor units. */
  private record Summary(
      long accounts,
      Map<String, BigInteger> totals,
      long opened,
      long existing,
      long badRows,
      List<BadRows.BadRow> problems) {}

  private final BadRows badRows = new BadRows();
  private final Map<String, BigInteger> totals = new TreeMap<>();

  /** The line on which each bank first appears. */
  private final Map<String, Long> firstLines = new LinkedHashMap<>();

  private long accounts;

  @Override
  protected Exit run() throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " must be an ordinary file");
    }
    Character mark = decimal == null ? null : Character.valueOf(decimal == Mark.POINT ? '.' : ',');
    var amounts = new Amounts(mark, minorUnits);
    try (var sheet = new AccountSheet(file, encoding, amounts, ignored)) {
      return run(sheet, ControlTotals.parse(controlTotals, amounts));
    }
  }

  private Exit run(AccountSheet sheet, ControlTotals control) throws IOException {
    checkFile(sheet, control);
    if (!dryRun && badRows.count() == 0) {
      checkBanks();
    }
    if (!dryRun && badRows.count() == 0) {
      load(sheet, Loader.Pass.CHECK, "Checking");
    }
    if (dryRun || badRows.count() > 0) {
      report(0, 0, "Nothing was imported.");
      return badRows.count() == 0 ? Exit.OK : Exit.FAILED;
    }
    Loader loader;
    try {
      loader = load(sheet, Loader.Pass.OPEN, "Importing");
    } catch (TidemarkException e) {
      String message = e.code() + ": " + e.getMessage();
      if (!printedAsJson(message, false)) {
        remark("tidemark: " + message);
      }
      remark("Some accounts may have been opened. Run the import again to open the rest.");
      return Exit.INCOMPLETE;
    }
    report(
        loader.opened(),
        loader.existing(),
        "%d opened, %d already open.".formatted(loader.opened(), loader.existing()));
    if (badRows.count() == 0) {
      return Exit.OK;
    }
    return loader.opened() == 0 ? Exit.FAILED : Exit.INCOMPLETE;
  }

  /** No sheet can show that it was read rightly, so none passes without its control totals. */
  private void checkFile(AccountSheet sheet, ControlTotals control) throws IOException {
    List<String> unread = sheet.read(new Checker()).unread();
    if (badRows.count() > 0) {
      return;
    }
    if (!unread.isEmpty()) {
      remark(
          file
              + ": these titles and columns are ignored: "
              + Text.printable(String.join(", ", unread)));
    }
    control.differences(totals).forEach(why -> badRows.add(BadRows.WHOLE_FILE, why));
  }

  @CanIgnoreReturnValue
  private Loader load(AccountSheet sheet, Loader.Pass pass, String task) throws IOException {
    try (ProgressBar bar = progress(task, accounts)) {
      var loader = new Loader(client(), pass, badRows, bar::stepBy);
      sheet.read(loader);
      loader.finish();
      return loader;
    }
  }

  /** Names the banks that have neither an account nor a certificate, and stops at likely slips. */
  private void checkBanks() throws IOException {
    Set<String> known = new TreeSet<>(issuedIdentities());
    try {
      for (Row row : client().scan(Tables.FUNDED.name(), KeyRange.ALL, View.CURRENT)) {
        known.add(Keys.bankOf(row.key().asUtf8()));
      }
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.FORBIDDEN) {
        return; // A member can open only its own accounts, which the ledger checks.
      }
      throw e;
    }
    var names = new BankNames(known);
    List<String> unknown = firstLines.keySet().stream().filter(bank -> !names.knows(bank)).toList();
    if (!unknown.isEmpty()) {
      remark(file + ": these banks are new to the cluster: " + String.join(", ", unknown));
    }
    for (String bank : newBanks ? List.<String>of() : unknown) {
      names
          .resembling(bank)
          .ifPresent(
              similar ->
                  badRows.add(
                      requireNonNull(firstLines.get(bank)),
                      "there is no bank %s, but there is %s; mend the name, or give --new-banks"
                          .formatted(bank, similar)));
    }
  }

  private void report(long opened, long existing, String ending) {
    if (!printsJson()) {
      for (BadRows.BadRow row : badRows.first()) {
        remark(
            file + (row.line() == BadRows.WHOLE_FILE ? "" : ":" + row.line()) + ": " + row.why());
      }
    }
    String sums =
        totals.entrySet().stream()
            .map(total -> total.getValue() + " " + total.getKey())
            .collect(Collectors.joining(", "));
    print(
        new Summary(accounts, totals, opened, existing, badRows.count(), badRows.first()),
        () ->
            badRows.count() > 0
                ? "Bad rows: %d. %s".formatted(badRows.count(), ending)
                : "%d accounts, holding in minor units: %s. %s"
                    .formatted(accounts, sums.isEmpty() ? "nothing" : sums, ending));
  }

  /** The first pass, which counts and finds accounts that are listed twice. */
  private final class Checker implements AccountSheet.Visitor {
    private final Map<String, Long> lines = new HashMap<>();

    @Override
    public void account(long line, Open.NewAccount account) {
      Long earlier = lines.putIfAbsent(account.account(), line);
      if (earlier != null) {
        badRows.add(line, account.account() + " is also on line " + earlier);
        return;
      }
      accounts++;
      firstLines.putIfAbsent(Keys.bankOf(account.account()), line);
      BigInteger total =
          totals.merge(account.currency(), BigInteger.valueOf(account.balance()), BigInteger::add);
      if (total.bitLength() >= Long.SIZE) {
        badRows.add(line, "the balances in " + account.currency() + " add up to more than 64 bits");
      }
    }

    @Override
    public void badRow(long line, String why) {
      badRows.add(line, why);
    }
  }
}
