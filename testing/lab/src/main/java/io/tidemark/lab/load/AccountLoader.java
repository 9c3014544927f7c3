package io.tidemark.lab.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Population;
import io.tidemark.lab.load.traffic.Traffic.ApplicationName;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Tables;
import java.util.ArrayList;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Opens the accounts that a cluster lacks. A note in the store says how far each bank was loaded,
 * and opening is harmless to repeat, so a load that was cut short can simply be run again.
 */
final class AccountLoader {
  private static final Bytes DISPOSABLE = Bytes.utf8("disposable");
  private static final Bytes YES = Bytes.utf8("yes");
  private static final Bytes LEDGER_NOTE = Bytes.utf8("accounts");

  /** What the ledger's note will say once all loads that were begun are complete. */
  private static final Bytes BEGUN = Bytes.utf8("accounts-begun");

  /** ISO 4217 reserves it for tests. A drill's probes leave accounts in it behind. */
  private static final String TEST_CURRENCY = "XTS";

  private static final int BATCH_BYTES = 512 << 10;
  private static final int BYTES_BESIDE_DETAILS = 128;
  private static final int BATCHES_IN_FLIGHT = 32;
  private static final long PROGRESS_NANOS = 5_000_000_000L;

  private final TidemarkClient admin;
  private final Generator.Shared shared;
  private final Bytes note;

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
    note =
        shared.traffic().application == ApplicationName.LEDGER
            ? LEDGER_NOTE
            : Bytes.utf8("example-accounts");
  }

  /** Returns how many accounts were missing. */
  long load(Consumer<String> progress) {
    int detailsBytes = shared.traffic().detailsBytes;
    requireDisposable();
    Loaded loaded = loaded(note);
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
    if (note.equals(LEDGER_NOTE)) {
      admin.write(Write.put(Load.NOTES_TABLE, BEGUN, Json.write(after(loaded(BEGUN)))));
    }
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
    admin.write(Write.put(Load.NOTES_TABLE, note, Json.write(after(loaded))));
    return wanted;
  }

  /** Lets loads run whatever else the ledger holds. */
  static void markDisposable(TidemarkClient admin) {
    admin.write(Write.put(Load.NOTES_TABLE, DISPOSABLE, YES));
  }

  /**
   * The load creates money, so it stays out of a ledger with any that no load made. It looks every
   * time, as a cluster may have gone live since its trial.
   */
  private void requireDisposable() {
    Optional<Bytes> mark = read(DISPOSABLE);
    if (mark.isPresent()) {
      if (!mark.get().asUtf8().strip().equals(YES.asUtf8())) {
        throw refusal("this cluster's mark 'disposable' does not say yes");
      }
      return;
    }
    Loaded begun = loaded(BEGUN);
    for (Row funded : admin.scan(Tables.FUNDED.name(), KeyRange.ALL, View.LINEARIZABLE)) {
      String code = Keys.currencyOf(funded.key());
      if (!isOwn(funded, begun) && isMoney(code)) {
        throw refusal(
            "this cluster has accounts in %s that no load opened (%s), and a load would create money among them"
                .formatted(code, funded.key().asUtf8()));
      }
    }
  }

  private static boolean isMoney(String code) {
    return !code.equals(TEST_CURRENCY)
        && Currency.availableCurrencies().anyMatch(real -> real.getCurrencyCode().equals(code));
  }

  /** Whether a bank's funding is just the opening balances of accounts that loads meant to open. */
  private static boolean isOwn(Row funded, Loaded begun) {
    int bank = Population.bankNamed(Keys.bankOf(funded.key().asUtf8()));
    long amount = funded.value().asLong();
    return bank >= 0
        && Keys.currencyOf(funded.key()).equals(Call.CURRENCY)
        && amount % Account.OPENING_BALANCE == 0
        && amount / Account.OPENING_BALANCE < begun.of(bank); // Its first account is empty.
  }

  private static IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(
        "%s. If it is only for tests, say so: tidemark put %s disposable yes"
            .formatted(why, Load.NOTES_TABLE));
  }

  private Loaded loaded(Bytes key) {
    return read(key)
        .map(value -> Json.read(value, Loaded.class))
        .orElse(new Loaded(List.of(), shared.traffic().detailsBytes));
  }

  private Optional<Bytes> read(Bytes key) {
    return admin.get(Load.NOTES_TABLE, key, View.LINEARIZABLE).value().map(Row::value);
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
    var accounts = new LinkedHashMap<Account, String>();
    for (int number = batch.from(); number < batch.to(); number++) {
      accounts.put(new Account(batch.bank(), number), shared.texts().details(random));
    }
    inPartsIfSlow(
        List.copyOf(accounts.keySet()),
        part -> open(Maps.toMap(part, account -> requireNonNull(accounts.get(account)))));
    return accounts.size();
  }

  /** On a machine that is short of processor time, a whole batch can outrun a call's time limit. */
  static <T> void inPartsIfSlow(List<T> batch, Consumer<List<T>> open) {
    try {
      open.accept(batch);
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.PROCEDURE_FAILED || batch.size() == 1) {
        throw e;
      }
      Lists.partition(batch, Math.ceilDiv(batch.size(), 2))
          .forEach(half -> inPartsIfSlow(half, open));
    }
  }

  private void open(Map<Account, String> accounts) {
    Outcome outcome = admin.write(Application.of(shared.traffic()).open(accounts).toWrite());
    if (outcome.declined()) {
      throw new IllegalStateException(
          "cannot open the accounts from %s on: %s"
              .formatted(
                  accounts.keySet().iterator().next().name(),
                  outcome.declineReason().orElseThrow()));
    }
  }
}
