package io.tidemark.lab.load;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.client.Snapshot;
import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.lab.load.traffic.Population;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The load in the words of the application in {@code testing/example-bank}. */
public enum ExampleApplication implements Application {
  INSTANCE;

  private static final Schema SCHEMA =
      new Schema(
          "bank.accounts",
          "bank.available",
          "bank.held",
          "bank.holds",
          "bank.holds_by_payee",
          "bank.payments",
          "bank.legs");

  private record Opening(String account, long balance, String details) {}

  private record Details(String account, String details) {}

  private record Hold(String hold, String from, String to, long amount) {}

  private record Close(String hold, long amount, String message) {}

  private record Netting(List<Leg> legs, String message) {}

  private record Part(Balances balances, long created, List<String> faults) {}

  private record Stored(long revision, String details) {}

  /** Writes the jar that nodes must be given, to a file that does not exist yet. */
  public static void writeJar(Path file) throws IOException {
    try (InputStream jar =
        ExampleApplication.class.getResourceAsStream("tidemark-example-bank.jar")) {
      Files.copy(requireNonNull(jar), file);
    }
  }

  /** Writes the jar to a file that is deleted when this process ends. */
  public static Path temporaryJar() throws IOException {
    Path jar = Files.createTempDirectory("tidemark").resolve("example.jar");
    writeJar(jar);
    jar.resolveSibling("").toFile().deleteOnExit();
    jar.toFile().deleteOnExit();
    return jar;
  }

  @Override
  public Schema schema() {
    return SCHEMA;
  }

  @Override
  public Call call(Order order) {
    return switch (order) {
      case Order.Transfer(var from, var to, long amount, String message) ->
          new Call("bank.transfer", new Paid(from.name(), to.name(), amount, message));
      case Order.Hold hold ->
          new Call(
              "bank.hold",
              new Hold(Call.name(hold), hold.from().name(), hold.to().name(), hold.amount()));
      case Order.Capture(var hold, long amount, String message) ->
          new Call("bank.close", new Close(Call.name(hold), amount, message));
      case Order.Release(var hold) -> new Call("bank.close", new Close(Call.name(hold), 0, ""));
      case Order.Netting(var legs, String message) ->
          new Call(
              "bank.net",
              new Netting(
                  legs.stream().map(leg -> new Leg(leg.account().name(), leg.amount())).toList(),
                  message));
      case Order.Revision _ -> Call.of(order);
      case Order.Rewrite(var accounts, var details) ->
          new Call(
              "bank.amend",
              Map.of(
                  "changes",
                  Streams.zip(accounts.stream().map(Account::name), details.stream(), Details::new)
                      .toList()));
    };
  }

  @Override
  public Call open(Map<Account, String> details) {
    return new Call(
        "bank.open",
        Map.of(
            "accounts",
            details.entrySet().stream()
                .map(e -> new Opening(e.getKey().name(), e.getKey().openingBalance(), e.getValue()))
                .toList()));
  }

  @Override
  public Bytes balanceKey(Account account) {
    return Bytes.utf8(account.name());
  }

  @Override
  public String details(Row account) {
    return Json.read(account.value(), Stored.class).details();
  }

  @Override
  public String payee(Row hold) {
    return Json.read(hold.value(), Hold.class).to();
  }

  @Override
  public Paid paid(Row payment) {
    return Json.read(payment.value(), Paid.class);
  }

  @Override
  public List<Leg> legs(Row netting) {
    return List.of(Json.read(netting.value(), Leg.class));
  }

  @Override
  public Reckoning reckon(Snapshot snapshot, int banks, AccountRanges ranges, LongAdder rows) {
    var balances = new Balances(banks);
    List<String> faults = new ArrayList<>();
    long created = 0;
    for (Part part : ranges.map(range -> read(snapshot, range, banks, rows))) {
      balances.add(part.balances());
      faults.addAll(part.faults());
      created += part.created();
    }
    for (Row row : snapshot.scan("bank.positions", KeyRange.ALL)) {
      int bank = Population.bankNamed(row.key().asUtf8().replace("/", ""));
      if (bank < banks) {
        balances.enterPosition(bank, row.value().asLong());
      }
    }
    if (created != 0) {
      faults.add("at %s, the money is off by %d".formatted(snapshot.version(), created));
    }
    return new Reckoning(snapshot.version(), balances, faults);
  }

  private static Part read(Snapshot snapshot, KeyRange range, int banks, LongAdder rows) {
    var balances = new Balances(banks);
    List<String> faults = new ArrayList<>();
    long created = 0;
    for (String table : List.of(SCHEMA.available(), SCHEMA.held())) {
      boolean isHeld = table.equals(SCHEMA.held());
      for (Row row : snapshot.scan(table, range)) {
        Account account = requireNonNull(Account.named(row.key().asUtf8()));
        long amount = row.value().asLong();
        balances.enter(account, amount, isHeld ? amount : 0);
        created += isHeld ? amount : amount - account.openingBalance();
        if (amount < 0) {
          faults.add("at %s, %s is overdrawn".formatted(snapshot.version(), account.name()));
        }
        rows.increment();
      }
    }
    return new Part(balances, created, faults);
  }
}
