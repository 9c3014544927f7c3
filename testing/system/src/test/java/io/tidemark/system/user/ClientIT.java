package io.tidemark.system.user;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Change;
import io.tidemark.client.ClientTransaction;
import io.tidemark.client.Feed;
import io.tidemark.client.Outcome;
import io.tidemark.client.Read;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TxHandle;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Books;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Tables;
import io.tidemark.ledger.Transfer;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.PinReply;
import io.tidemark.wire.v1.PinRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Java client and the ledger, against three real processes. */
@Timeout(180)
class ClientIT {
  private static final Principal ADMIN = new Principal("admin", Role.ADMIN);
  private static final Principal BANK_A = new Principal("bank-a", Role.MEMBER);
  private static final Principal BANK_B = new Principal("bank-b", Role.MEMBER);
  private static final Principal BANK_C = new Principal("bank-c", Role.MEMBER);
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Bytes KEY = Bytes.utf8("k");

  @AutoClose static LocalCluster cluster;
  private final List<TidemarkClient> clients = new ArrayList<>();

  @BeforeAll
  static void start() throws IOException {
    cluster = LocalCluster.options().voters(3).small().start();
  }

  @AfterEach
  void mend() throws IOException {
    clients.forEach(TidemarkClient::close);
    cluster.network().heal();
    cluster.start(cluster.file().names());
    cluster.nodes().awaitHealthy(cluster.file().names());
  }

  @Test
  void aBackupSparesTheLeaderAlthoughThatIsNearest() throws Exception {
    String leader = cluster.nodes().awaitLeader();
    TidemarkClient admin = connect(ADMIN, cluster.file().node(leader).region());
    await().atMost(PATIENCE).until(admin::connections, count -> count == 3);
    admin.admin().backup(null, OutputStream.nullOutputStream());

    List<String> served = new ArrayList<>();
    for (String node : cluster.file().names()) {
      if (Files.readString(cluster.process(node).log()).contains("A backup of")) {
        served.add(node);
      }
    }
    assertThat(served).hasSize(1).doesNotContain(leader);
  }

  @Test
  void everyTransferTakesEffectOnceWhenTheLeaderFreezes() throws Exception {
    TidemarkClient admin = connect(ADMIN);
    admin.write(open("bank-a/many", 1_000_000, "bank-b/many"));
    TidemarkClient bank = connect(BANK_A);
    Transfer transfer = new Transfer("bank-a/many", "bank-b/many", 1, "EUR", "m");
    String leader = cluster.nodes().awaitLeader();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      outcomes.add(bank.writeAsync(Write.call(Ledger.TRANSFER, transfer)));
      if (i == 1000) {
        outcomes.getFirst().join();
        cluster.process(leader).pause();
      }
    }
    assertThat(outcomes.stream().map(outcome -> outcome.join().id())).doesNotHaveDuplicates();
    cluster.process(leader).resume();

    Bytes balance = Keys.balance("bank-b/many", "EUR");
    Row row = admin.get(Tables.AVAILABLE.name(), balance, View.LINEARIZABLE).value().orElseThrow();
    assertThat(row.value().asLong()).isEqualTo(2000);
    Books books = new Books(true);
    try (Snapshot snapshot = admin.pin(admin.version(View.LINEARIZABLE))) {
      for (var table : books.tables()) {
        snapshot
            .scan(table.name(), KeyRange.ALL)
            .forEach(r -> books.add(table, r.key(), r.value()));
      }
    }
    assertThat(books.report().faults()).isEmpty();
  }

  @Test
  void aWriteOnACutOffLeaderTurnsInvalidAndThenSucceedsElsewhere() throws Exception {
    TidemarkClient admin;
    Write write;
    TxHandle handle;
    // The leader issues IDs only while its lease lasts, which a busy machine can miss.
    do {
      cluster.network().heal();
      cluster.nodes().awaitHealthy(cluster.file().names());
      String leader = cluster.nodes().awaitLeader();
      admin = connect(ADMIN, cluster.file().node(leader).region());
      await().atMost(PATIENCE).until(admin::connections, count -> count == 3);
      admin.write(Write.put("cut", KEY, Bytes.utf8("old")));
      write = Write.put("cut", KEY, Bytes.utf8("new"));
      cluster.network().partition(List.of(leader));
      handle = admin.submit(write);
    } while (handle.await(PATIENCE) == TxStatus.COMMITTED);

    assertThat(handle.status()).isEqualTo(TxStatus.INVALID);
    TidemarkClient told = admin;
    assertThatThrownBy(() -> told.get("cut", KEY, View.CURRENT)).hasMessageContaining("Invalid");
    assertThat(text(admin.get("cut", KEY, View.CURRENT))).isEqualTo("old");
    // The outcome may be that of a resend, so only its ID tells that the write has run anew.
    TxId before = admin.version(View.LINEARIZABLE);
    assertThat(admin.write(write).id()).isGreaterThan(before);
    assertThat(text(admin.get("cut", KEY, View.CURRENT))).isEqualTo("new");
  }

  @Test
  void aScanAndAFeedOutliveTheirNodeWithoutGapOrRepeat() throws Exception {
    String doomed = cluster.file().names().getLast();
    TidemarkClient admin = connect(ADMIN, cluster.file().node(doomed).region());
    while (admin.connections() < 3) {
      Thread.sleep(10);
    }
    List<Bytes> keys = IntStream.range(0, 4000).mapToObj(i -> Bytes.ofLong(i)).toList();
    TxId before = admin.version(View.LINEARIZABLE);
    admin.transact(tx -> keys.forEach(key -> tx.put("long", key, KEY)));
    List<Bytes> scanned = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    try (Snapshot snapshot = admin.pin();
        Feed feed = admin.feed(before, List.of("long"))) {
      changes.addAll(feed.poll(PATIENCE));
      for (Row row : snapshot.scan("long", KeyRange.ALL)) {
        if (scanned.isEmpty()) {
          cluster.process(doomed).kill();
          admin.write(Write.delete("long", keys.getLast()));
        }
        scanned.add(row.key());
      }
      changes.addAll(feed.poll(PATIENCE));
    }
    assertThat(scanned).isEqualTo(keys);
    assertThat(changes).hasSize(keys.size() + 1);
    assertThat(changes.getLast().value()).isNull();
  }

  @Test
  void aScanOfManyFullPagesShowsItsVersionWhileTheRowsChange() throws Exception {
    TidemarkClient admin = connect(ADMIN);
    List<Bytes> keys = IntStream.range(0, 250_000).mapToObj(i -> Bytes.ofLong(i)).toList();
    for (List<Bytes> some : Lists.partition(keys, 25_000)) {
      admin.transact(tx -> some.forEach(key -> tx.put("longer", key, key)));
    }
    List<Bytes> scanned = new ArrayList<>();
    try (Snapshot snapshot = admin.pin()) {
      for (Row row : snapshot.scan("longer", KeyRange.ALL)) {
        if (scanned.size() % 20_000 == 0) {
          admin.write(Write.delete("longer", Bytes.ofLong(scanned.size() + 110_000L)));
          admin.write(Write.put("longer", Bytes.ofLong(scanned.size() + 120_001L), KEY));
        }
        assertThat(row.value()).isEqualTo(row.key());
        scanned.add(row.key());
      }
    }
    assertThat(scanned).isEqualTo(keys);
  }

  @Test
  void aPinIsTakenAgainWhenItsNodeDiesAndIsReleasedThere() throws Exception {
    TidemarkClient admin = connect(ADMIN);
    admin.write(Write.put("pinned", KEY, Bytes.utf8("then")));
    try (Snapshot snapshot = admin.pin()) {
      admin.write(Write.put("pinned", KEY, Bytes.utf8("now")));

      cluster.process(awaitNodesWithPins(1).getFirst()).kill();

      awaitNodesWithPins(1);
      assertThat(snapshot.get("pinned", KEY).orElseThrow().value().asUtf8()).isEqualTo("then");
    }
    awaitNodesWithPins(0);
  }

  @Test
  void aPinOutlastsARestartOfItsNode() throws Exception {
    String node = cluster.network().others(List.of(cluster.nodes().awaitLeader())).getFirst();
    var lasting = PinRequest.newBuilder().setLeaseMs(600_000).build();
    PinReply pin = cluster.nodes().stub(node, PATIENCE).pin(lasting);
    Path file = Path.of(cluster.file().node(node).data(), "pins");
    await()
        .atMost(PATIENCE)
        .ignoreException(NoSuchFileException.class)
        .until(() -> Files.readString(file, ISO_8859_1).contains(Long.toString(pin.getPinId())));

    cluster.process(node).kill();
    cluster.start(List.of(node));
    cluster.nodes().awaitHealthy(cluster.file().names());

    var held = PinRequest.newBuilder().setPinId(pin.getPinId());
    assertThat(cluster.nodes().stub(node, PATIENCE).pin(held.build()).getAt())
        .isEqualTo(pin.getAt());
    var _ = cluster.nodes().stub(node, PATIENCE).pin(held.setRelease(true).build());
  }

  /**
   * A resend makes a second pin for a moment. None runs out in this time, which is half a lease.
   */
  private static List<String> awaitNodesWithPins(int count) {
    return await()
        .atMost(Duration.ofSeconds(30))
        .until(ClientIT::nodesWithPins, nodes -> nodes.size() == count);
  }

  private static List<String> nodesWithPins() {
    return cluster.file().names().stream()
        .filter(node -> cluster.process(node).isAlive())
        .map(cluster.nodes()::awaitStatus)
        .filter(status -> status.getPins() > 0)
        .map(NodeStatus::getNode)
        .toList();
  }

  @Test
  void aKeysHistoryIsWholeEvenIfItTakesSeveralPages() throws Exception {
    TidemarkClient admin = connect(ADMIN);
    List<TxId> ids = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      ids.addFirst(
          admin.write(Write.put("bulky", KEY, Bytes.wrap(new byte[Limits.VALUE_BYTES - 1]))).id());
    }
    assertThat(admin.history("bulky", KEY, 10).stream().map(change -> change.id())).isEqualTo(ids);
  }

  @Test
  void aTransactionReadsWhatItHasAdded() throws Exception {
    TidemarkClient admin = connect(ADMIN, "east");
    Bytes fresh = Bytes.utf8("fresh");
    admin.write(Write.put("sums", KEY, Bytes.ofLong(40)));

    admin.transact(
        tx -> {
          tx.add("sums", KEY, 2, 0, 100);
          assertThat(tx.get("sums", KEY)).contains(Bytes.ofLong(42));
          tx.add("sums", KEY, 1, 0, 100);
          tx.add("sums", fresh, 7, 0, 100);
          assertThat(tx.scan("sums", KeyRange.ALL).values())
              .containsExactly(Bytes.ofLong(7), Bytes.ofLong(43));
        });

    assertThat(admin.scan("sums", KeyRange.ALL, View.COMMITTED).stream().map(Row::value))
        .containsExactly(Bytes.ofLong(7), Bytes.ofLong(43));
  }

  @Test
  void racingTransactionsLoseNoUpdate() throws Exception {
    TidemarkClient admin = connect(ADMIN);
    Consumer<ClientTransaction> increment =
        tx ->
            tx.put(
                "race", KEY, Bytes.ofLong(tx.get("race", KEY).map(Bytes::asLong).orElse(0L) + 1));
    try (var threads = Executors.newFixedThreadPool(4)) {
      Callable<Outcome> task = () -> admin.transact(increment);
      for (Future<Outcome> done : threads.invokeAll(Collections.nCopies(20, task))) {
        assertThat(done.get().declined()).isFalse();
      }
    }
    assertThat(admin.history("race", KEY, 100).stream().map(change -> change.value().asLong()))
        .startsWith(20L, 19L)
        .hasSize(20);
  }

  @Test
  void aPayeeSeesItsHoldAndPaymentAndAStrangerNeither() throws Exception {
    connect(ADMIN).write(open("bank-a/shop", 100, "bank-b/shop"));
    Hold hold = new Hold("bank-a/order", "bank-a/shop", "bank-b/shop", 60, "EUR", null, "order 7");
    TxId placed = connect(BANK_A).write(Write.call(Ledger.HOLD, hold)).id();
    TidemarkClient payee = connect(BANK_B);
    assertThat(holdsOfB(payee, placed)).containsExactly(hold);

    Write capture = Write.call(Ledger.CAPTURE, new Capture(hold.hold(), null, null, null));
    TxId captured = payee.write(capture).id();
    assertThat(payee.write(capture)).isEqualTo(new Outcome(captured, Bytes.EMPTY, false, true));
    assertThat(holdsOfB(payee, captured)).isEmpty();
    KeyRange fromA = KeyRange.prefix(Keys.payments("bank-a", "bank-b"));
    assertThat(payee.scan(Tables.PAYMENTS.name(), fromA, View.CURRENT))
        .anyMatch(row -> "order 7".equals(Payment.decode(row.key(), row.value()).message()));

    TidemarkClient stranger = connect(BANK_C);
    assertThatThrownBy(() -> holdsOfB(stranger, placed)).hasMessageContaining("may not");
    assertThatThrownBy(() -> stranger.scan(Tables.PAYMENTS.name(), fromA, View.CURRENT))
        .hasMessageContaining("may not");
  }

  private static List<Hold> holdsOfB(TidemarkClient client, TxId after) {
    String index = Tables.HOLDS_BY_PAYEE.name();
    return client
        .lookup(Tables.HOLDS.name(), index, Keys.bank("bank-b"), View.CURRENT.after(after))
        .stream()
        .map(row -> Hold.decode(row.key(), row.value()))
        .toList();
  }

  private static Write open(String funded, long balance, String empty) {
    return Write.call(
        Ledger.OPEN,
        new Open(
            List.of(
                new Open.NewAccount(funded, "EUR", balance, null),
                new Open.NewAccount(empty, "EUR", 0, null))));
  }

  private static String text(Read<Optional<Row>> read) {
    return read.value().orElseThrow().value().asUtf8();
  }

  private TidemarkClient connect(Principal who) throws IOException {
    return connect(who, "");
  }

  private TidemarkClient connect(Principal who, String region) throws IOException {
    ClusterFile file = cluster.file();
    Inventory.KeyFiles keys = file.identity(who);
    clients.add(
        TidemarkClient.builder()
            .identity(Path.of(file.ca()), Path.of(keys.cert()), Path.of(keys.key()))
            .seed(file.nodes().getFirst().url().toString())
            .region(region)
            .timeout(PATIENCE)
            .build());
    return clients.getLast();
  }
}
