package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.receipt.ReceiptPolicy;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TxHandle;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A bank that keeps paying and writing notes, and later holds a node to all that it was told. */
final class RecordedTraffic implements AutoCloseable {
  static final String BANK = "north";

  private static final int WRITERS = 6;
  private static final long OPENING_BALANCE = 1000;
  private static final String NOTES = "notes";
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final List<String> ACCOUNTS =
      IntStream.range(0, 8).mapToObj(i -> BANK + "/" + i).toList();

  /** A write, and either the transfer that it makes or the key of the note that it puts. */
  private record Request(Write write, @Nullable Transfer transfer, @Nullable Bytes note) {}

  private record Answered(Request request, Outcome outcome) {}

  private final TidemarkClient bank;
  private final NavigableMap<TxId, Answered> committed = new ConcurrentSkipListMap<>();
  private final Map<TxId, TxStatus> statuses = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(WRITERS);
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private volatile boolean stopped;

  RecordedTraffic(TidemarkClient admin, TidemarkClient bank) {
    this.bank = bank;
    var accounts =
        ACCOUNTS.stream().map(name -> new Open.NewAccount(name, "EUR", OPENING_BALANCE, null));
    admin.write(Write.call(Ledger.OPEN, new Open(accounts.toList())));
    for (int writer = 0; writer < WRITERS; writer++) {
      var random = new Random(writer);
      writers.add(CompletableFuture.runAsync(() -> keepWriting(random), threads));
    }
  }

  /** Waits until a few hundred more writes have committed. */
  void awaitProgress() {
    int goal = committed.size() + 300;
    Await.until(
        "more writes to commit",
        PATIENCE,
        () -> {
          writers.forEach(writer -> writer.getNow(null)); // Throws what a writer threw.
          return committed.size() >= goal;
        });
  }

  /** Lets each writer finish its write, and returns the last ID. */
  TxId finish() {
    stopped = true;
    writers.forEach(CompletableFuture::join);
    return committed.lastKey();
  }

  /** Replays the writes in the order of their IDs, and compares each answer and each row. */
  void assertRowsFollowFromTheAnswers(TidemarkClient node) {
    var balances = new HashMap<String, Long>();
    ACCOUNTS.forEach(account -> balances.put(account, OPENING_BALANCE));
    var notes = new TreeMap<Bytes, Row>();
    var payments = new ArrayList<TxId>();
    committed.forEach(
        (id, answered) -> {
          Transfer transfer = answered.request().transfer();
          boolean lacksFunds =
              transfer != null && balances.get(transfer.from()) < transfer.amount();
          assertThat(answered.outcome().declined()).as("%s is declined", id).isEqualTo(lacksFunds);
          if (transfer == null) {
            Bytes key = answered.request().note();
            notes.put(key, new Row(key, key, id));
          } else if (!lacksFunds) {
            balances.merge(transfer.from(), -transfer.amount(), Long::sum);
            balances.merge(transfer.to(), transfer.amount(), Long::sum);
            payments.add(id);
          }
        });
    assertThat(committed.values()).anyMatch(answered -> answered.outcome().declined());
    assertThat(rows(node, NOTES)).isEqualTo(List.copyOf(notes.values()));
    assertThat(rows(node, Tables.PAYMENTS.name()).stream().map(Row::version).toList())
        .isNotEmpty()
        .isEqualTo(payments);
    assertThat(
            rows(node, Tables.AVAILABLE.name()).stream()
                .collect(
                    Collectors.toMap(
                        row -> Keys.accountOf(row.key()), row -> row.value().asLong())))
        .isEqualTo(balances);
  }

  /** The first payment is the previous release's, and the last is this one's. */
  void assertOldAndNewPaymentsHaveReceipts(TidemarkClient node) {
    var payments =
        Maps.filterValues(
            committed, each -> each.request().transfer() != null && !each.outcome().declined());
    ReceiptPolicy policy = node.receipts().policy();
    for (TxId id : List.of(payments.firstKey(), payments.lastKey())) {
      assertThat(node.receipts().get(id).verify(policy).rows())
          .singleElement()
          .returns(null, row -> row.restatedAt())
          .returns(
              payments.get(id).request().transfer().amount(),
              row -> Payment.decode(row.key(), row.value()).amount());
    }
  }

  /** Asks for every status again, and sends every request again, which must not run twice. */
  void assertEveryAnswerIsRepeated(TidemarkClient node) {
    var asked = new HashMap<TxId, CompletableFuture<TxStatus>>();
    statuses.keySet().forEach(id -> asked.put(id, node.statusAsync(id, true)));
    asked.forEach(
        (id, status) -> assertThat(status.join()).as("%s", id).isEqualTo(statuses.get(id)));

    var resent = new HashMap<Outcome, CompletableFuture<Outcome>>();
    committed
        .values()
        .forEach(each -> resent.put(each.outcome(), node.writeAsync(each.request().write())));
    resent.forEach(
        (first, again) ->
            assertThat(again.join())
                .returns(true, Outcome::duplicate)
                .returns(first.id(), Outcome::id)
                .returns(first.json(), Outcome::json));
  }

  @Override
  public void close() {
    stopped = true;
    threads.shutdownNow();
  }

  private static List<Row> rows(TidemarkClient node, String table) {
    return node.scan(table, KeyRange.ALL, View.LINEARIZABLE).stream().toList();
  }

  private void keepWriting(Random random) {
    while (!stopped) {
      Request request = randomRequest(random);
      if (random.nextBoolean()) {
        followWhilePending(request.write());
      }
      Outcome outcome = bank.write(request.write());
      told(outcome.id(), TxStatus.COMMITTED);
      assertThat(committed.put(outcome.id(), new Answered(request, outcome))).isNull();
      Await.sleep(PAUSE);
    }
  }

  private void followWhilePending(Write write) {
    try {
      TxHandle handle = bank.submit(write);
      TxStatus status = handle.await(PATIENCE);
      told(handle.id(), status);
    } catch (TidemarkException e) {
      assertThat(e.code()).as("%s", e).isEqualTo(ErrorCode.UNKNOWN); // The resend will tell.
    }
  }

  private void told(TxId id, TxStatus status) {
    assertThat(statuses.computeIfAbsent(id, _ -> status)).as("%s", id).isEqualTo(status);
  }

  private static Request randomRequest(Random random) {
    if (random.nextInt(4) == 0) {
      Bytes key = Bytes.utf8(BANK + "/" + random.nextInt(500));
      return new Request(Write.put(NOTES, key, key), null, key);
    }
    int from = random.nextInt(ACCOUNTS.size());
    int to = (from + random.nextInt(1, ACCOUNTS.size())) % ACCOUNTS.size();
    var transfer =
        new Transfer(ACCOUNTS.get(from), ACCOUNTS.get(to), random.nextInt(1, 700), "EUR", null);
    return new Request(Write.call(Ledger.TRANSFER, transfer), transfer, null);
  }
}
