package io.tidemark.lab.load;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.TableKey;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.load.drive.Target.Funds;
import io.tidemark.lab.load.drive.Target.Missing;
import io.tidemark.lab.load.drive.Target.Reading;
import io.tidemark.lab.load.drive.Target.Wrong;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/** A bank's look at one account's funds, and at whatever else the traffic has it read with them. */
record AccountRead(TidemarkClient client, Generator.Shared shared, Account account, View view) {
  private static final int ROWS_SHOWN = 20;

  /** Most wide reads take whole records. One in this many reads the index, and one a statement. */
  private static final int SCAN_EVERY = 20;

  CompletableFuture<Reading> start(CallerTime callerTime) {
    Application application = Application.of(shared.traffic());
    Application.Schema schema = application.schema();
    var random = ThreadLocalRandom.current();
    boolean wide = random.nextDouble(100) < shared.traffic().wideReadPercent;
    List<TableKey> keys = new ArrayList<>();
    keys.add(new TableKey(schema.held(), application.balanceKey(account)));
    keys.add(new TableKey(schema.available(), application.balanceKey(account)));
    for (int more = random.nextInt(shared.traffic().readKeys); more > 0; more--) {
      var other =
          new Account(account.bank(), random.nextInt(shared.population().accounts(account.bank())));
      keys.add(new TableKey(schema.available(), application.balanceKey(other)));
    }
    if (wide) {
      keys.add(new TableKey(schema.accounts(), Bytes.utf8(account.name())));
    }
    long begun = callerTime.begin();
    CompletableFuture<Reading> funds = client.getAllAsync(keys, view).thenApply(AccountRead::funds);
    callerTime.end(begun);
    String bank = Population.name(account.bank());
    return switch (wide ? random.nextInt(SCAN_EVERY) : -1) {
      case 0 ->
          thenScan(
              funds,
              () -> client.lookup(schema.holds(), schema.holdsByPayee(), Keys.bank(bank), view),
              application::payee);
      case 1 -> {
        Bytes pair = Keys.payments(bank, Population.name(random.nextInt(shared.traffic().banks)));
        yield thenScan(
            funds,
            () -> client.scan(schema.payments(), KeyRange.prefix(pair), view),
            row -> application.paid(row).from());
      }
      default -> funds;
    };
  }

  /** Also reads a first page of rows, each of which must name an account of this bank. */
  private CompletableFuture<Reading> thenScan(
      CompletableFuture<Reading> funds, Supplier<Rows> rows, Function<Row, String> accountOf) {
    String bank = Population.name(account.bank());
    return funds.thenApplyAsync(
        read ->
            rows.get().stream()
                .limit(ROWS_SHOWN)
                .map(accountOf)
                .filter(name -> !Keys.bankOf(name).equals(bank))
                .<Reading>map(name -> new Wrong("%s was shown a row of %s".formatted(bank, name)))
                .findFirst()
                .orElse(read),
        Thread::startVirtualThread);
  }

  /** The first row is the held amount, which alone may be absent. */
  private static Reading funds(Read<List<Optional<Row>>> read) {
    List<Optional<Row>> rows = read.value();
    if (rows.lastIndexOf(Optional.<Row>empty()) > 0) {
      return new Missing();
    }
    long held = rows.getFirst().map(row -> row.value().asLong()).orElse(0L);
    return new Funds(rows.get(1).orElseThrow().value().asLong() + held, held, read.committed());
  }
}
