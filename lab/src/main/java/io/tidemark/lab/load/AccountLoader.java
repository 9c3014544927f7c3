package io.tidemark.lab.load;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Tables;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Opens the accounts that a cluster lacks. A note in the store says how far each bank was loaded,
 * and opening is harmless to repeat, so a load that was cut short can simply be run again.
 */
final class AccountLoader {
  private static final Bytes NOTE = Bytes.utf8("accounts");
  private static final Bytes DISPOSABLE = Bytes.utf8("disposable");
  private static final int BATCH_BYTES = 512 << 10;
  private static final int BYTES_BESIDE_DETAILS = 128;
  private static final int BATCHES_IN_FLIGHT = 32;
  private static final long PROGRESS_NANOS = 5_000_000_000L;

  private final TidemarkClient admin;
  private final Generator.Shared shared;

  /** How many accounts each bank has, and the mean size of the details of the latest. */
  private record Loaded(List<Integer> accounts, int detailsBytes) {
    int of(int bank) {
      return bank < accounts.size() ? accounts.get(bank) : 0;
    }
  }

  private record Batch(int bank, int from, int to) {}

  AccountLoader(TidemarkClient admin, Generator.Shared shared) {
    this.admin = admin;
    this.shared = shared;
  }

  /** Returns how many accounts were missing. */
  long load(Consumer<String> progress) {
    int detailsBytes = shared.traffic().detailsBytes;
    requireDisposable();
    Loaded loaded =
        admin
            .get(Load.NOTES_TABLE, NOTE, View.LINEARIZABLE)
            .value()
            .map(row -> Json.read(row.value(), Loaded.class))
            .orElse(new Loaded(List.of(), detailsBytes));
    if (loaded.detailsBytes() != detailsBytes) {
      progress.accept(
          "Note: accounts that are open already keep details of %d B, not %d B"
              .formatted(loaded.detailsBytes(), detailsBytes));
    }
    List<Batch> batches = missing(loaded);
    long wanted = batches.stream().mapToLong(batch -> batch.to() - batch.from()).sum();
    if (wanted == 0) {
      return 0;
    }
    progress.accept("Opening %,d accounts".formatted(wanted));
    long done = 0;
    long lastShown = System.nanoTime();
    var opened =
        batches.stream().gather(Gatherers.mapConcurrent(BATCHES_IN_FLIGHT, this::open)).iterator();
    while (opened.hasNext()) {
      done += opened.next();
      if (System.nanoTime() - lastShown > PROGRESS_NANOS) {
        lastShown = System.nanoTime();
        progress.accept("Opened %,d of %,d accounts".formatted(done, wanted));
      }
    }
    admin.write(Write.put(Load.NOTES_TABLE, NOTE, Json.write(after(loaded))));
    return wanted;
  }

  /** The load creates money, so it stays out of a ledger that has some of its own. */
  private void requireDisposable() {
    if (hasNote(DISPOSABLE) || hasNote(NOTE)) {
      return;
    }
    for (Row supply : admin.scan(Tables.SUPPLY.name(), KeyRange.ALL, View.LINEARIZABLE)) {
      String code = supply.key().asUtf8();
      if (Currency.availableCurrencies().anyMatch(real -> real.getCurrencyCode().equals(code))) {
        throw new IllegalArgumentException(
            "this cluster has accounts in %s, and a load would create money among them. If it is only for tests, say so: tidemark put %s disposable yes"
                .formatted(code, Load.NOTES_TABLE));
      }
    }
    admin.write(Write.put(Load.NOTES_TABLE, DISPOSABLE, Bytes.utf8("yes")));
  }

  private boolean hasNote(Bytes key) {
    return admin.get(Load.NOTES_TABLE, key, View.LINEARIZABLE).value().isPresent();
  }

  private List<Batch> missing(Loaded loaded) {
    int size = BATCH_BYTES / (shared.traffic().detailsBytes + BYTES_BESIDE_DETAILS);
    List<Batch> batches = new ArrayList<>();
    for (int bank : shared.population().allBanks()) {
      int end = shared.population().accounts(bank);
      for (int from = loaded.of(bank); from < end; from += size) {
        batches.add(new Batch(bank, from, Math.min(end, from + size)));
      }
    }
    return batches;
  }

  private Loaded after(Loaded before) {
    Population population = shared.population();
    return new Loaded(
        IntStream.range(0, Math.max(population.banks(), before.accounts().size()))
            .mapToObj(
                bank ->
                    Math.max(
                        before.of(bank), bank < population.banks() ? population.accounts(bank) : 0))
            .toList(),
        shared.traffic().detailsBytes);
  }

  private int open(Batch batch) {
    var random = new SplittableRandom(shared.seed() + new Account(batch.bank(), batch.from()).id());
    List<Open.NewAccount> accounts = new ArrayList<>();
    for (int number = batch.from(); number < batch.to(); number++) {
      var account = new Account(batch.bank(), number);
      String details = Call.text(shared.texts().details(random));
      accounts.add(
          new Open.NewAccount(account.name(), Call.CURRENCY, account.openingBalance(), details));
    }
    Outcome outcome = admin.write(Write.call(Ledger.OPEN, new Open(accounts)));
    if (outcome.declined()) {
      throw new IllegalStateException(
          "cannot open the accounts from %s on: %s"
              .formatted(accounts.getFirst().account(), outcome.declineReason().orElseThrow()));
    }
    return accounts.size();
  }
}
