package io.tidemark.system.release;

import static io.tidemark.system.release.Freezer.ADMIN;
import static io.tidemark.system.release.Freezer.GREETING;
import static io.tidemark.system.release.Freezer.NODE;
import static io.tidemark.system.release.Freezer.NORTH;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.client.Change;
import io.tidemark.client.Feed;
import io.tidemark.client.KeptHeads;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Payment;
import io.tidemark.ledger.Tables;
import io.tidemark.log.Membership;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.AtOnce;
import io.tidemark.server.archive.ObjectStore;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.history.History;
import io.tidemark.store.history.Restore;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Freezer.Facts;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What each released version wrote, this version reads whole. When this fails, mend the reader: a
 * released version's files are never written again.
 */
@ParameterizedClass
@MethodSource("versions")
class FrozenFormatsIT {
  private static final String FIRST_WITH_NEWEST_PROTOCOL = "0.6.0";

  @Parameter Path frozen;
  @TempDir Path folder;

  static List<Path> versions() throws IOException {
    try (Stream<Path> versions = Files.list(Path.of("src/test/frozen").toAbsolutePath())) {
      return versions.sorted().toList();
    }
  }

  @Test
  void aDataFolderOpensWithItsStateHistoryLogAndRequestIds() throws Exception {
    Facts facts = facts();
    TxId first = TxId.parse(facts.first());
    TxId last = TxId.parse(facts.last());
    certifyAfresh(facts.cluster());
    unpack(Freezer.DATA);

    try (var _ = claimWitness(facts.cluster());
        LocalCluster cluster = withAnyFrozenArchive(Freezer.options(folder)).start();
        TidemarkClient admin = Freezer.connect(cluster, ADMIN);
        TidemarkClient north = Freezer.connect(cluster, NORTH);
        TidemarkClient revoked = Freezer.connect(cluster, new Principal("mallory", Role.AUDITOR))) {
      assertHoldsTheFrozenState(admin);
      assertThat(admin.get("notes", Freezer.UNFLUSHED, View.LINEARIZABLE).value()).isPresent();
      assertThat(hashOfBackup(admin, last)).isEqualTo(facts.digest());
      if (!frozen.endsWith("0.1.0")) { // Its digest had its request IDs, as only a backup does now.
        assertThat(admin.admin().digest(NODE, last).hash()).isEqualTo(facts.digest());
      }
      if (facts.replaced() != null) {
        assertThat(
                value(admin, "notes", NewerRows.REWRITTEN, View.at(TxId.parse(facts.replaced()))))
            .isEqualTo(NewerRows.FIRST_VALUE);
        Path heads = Files.copy(frozen.resolve(Freezer.HEADS), folder.resolve(Freezer.HEADS));
        assertThat(KeptHeads.parse(Files.readString(heads)).committed())
            .isGreaterThanOrEqualTo(last);
        assertThat(new Shell(folder).ok("tidemark get --dir . --heads client.heads notes greeting"))
            .contains("goodbye");
      }
      assertThat(admin.status(first)).isEqualTo(TxStatus.COMMITTED);
      assertThat(admin.status(new TxId(first.term(), last.seqno()))).isEqualTo(TxStatus.INVALID);
      assertThat(value(admin, "notes", GREETING, View.at(first))).isEqualTo(Bytes.utf8("hello"));

      List<Change> history = admin.history("notes", GREETING, 10);
      assertThat(history)
          .map(Change::value)
          .containsExactly(Bytes.utf8("goodbye"), null, Bytes.utf8("hello"));
      assertThat(feedThrough(admin, last))
          .filteredOn(change -> change.key().equals(GREETING))
          .isEqualTo(history.reversed());

      // A state that is over a week old takes no payment without this.
      new Shell(folder).ok("tidemark advance-time --dir .");
      Outcome again = north.write(Freezer.payment());
      assertThat(again.duplicate()).isTrue();
      assertThat(again.id()).hasToString(facts.payment());
      assertThat(north.receipts().get(again.id()).verify(north.receipts().policy()).rows())
          .singleElement()
          .returns(isOlderThanReceipts(), row -> row.restatedAt() != null)
          .returns(2500L, row -> Payment.decode(row.key(), row.value()).amount());
      assertThat(north.write(Freezer.overdraft()))
          .returns(true, Outcome::duplicate)
          .returns(true, Outcome::declined);
      if (Files.exists(frozen.resolve(Freezer.ARCHIVE))) {
        assertThat(north.write(Freezer.hold()).duplicate()).isTrue();
        assertThat(north.write(Freezer.hold().withRequestId("again")).declined()).isTrue();
        assertThat(new Shell(folder).ok("tidemark archive check --dir .")).contains("matches");
      }
      assertThat(
              north
                  .receipts()
                  .get(north.write(newPayment()).id())
                  .verify(north.receipts().policy())
                  .rows())
          .singleElement()
          .returns(null, row -> row.restatedAt())
          .returns(1L, row -> Payment.decode(row.key(), row.value()).amount());
      if (!frozen.endsWith(FIRST_WITH_NEWEST_PROTOCOL)) {
        assertThat(cluster.process(NODE).log())
            .content()
            .contains("moves the cluster to protocol " + Membership.NEWEST_PROTOCOL);
      }
      assertThatThrownBy(() -> revoked.get("notes", GREETING, View.COMMITTED))
          .hasMessageContaining("revoked");
      assertThat(cluster.process(NODE).log()).content().doesNotContain("damaged");
      if (frozen.endsWith("0.1.0")) {
        assertThat(north.write(Freezer.hold()).declined()).isTrue();
        new Shell(folder).ok("tidemark call --dir . sys.finish_upgrade");
        assertThat(north.write(Freezer.hold().withRequestId("again")).declined()).isTrue();
        assertThat(new Shell(folder).ok("tidemark scan --dir . sys.upgrades")).contains("admin");
        assertThat(cluster.process(NODE).log()).content().contains("sys.finish_upgrade");
      }
    }
  }

  @Test
  void aBackupIsRestoredIntoANewCluster() throws IOException {
    try (LocalCluster cluster = Freezer.options(folder).start()) {
      cluster.powerOff(NODE);
      LocalCluster.delete(Path.of(cluster.file().node(NODE).data()));
      String restore =
          "tidemark restore --take-over '%s' %s/node.toml"
              .formatted(frozen.resolve(Freezer.BACKUP), NODE);
      assertThat(new Shell(folder).run(restore).output()).contains("a cluster that has never run");
      Files.delete(folder.resolve(HistoryPin.FILE_NAME)); // As if init had just run.
      LocalCluster.delete(cluster.process(NODE).logbooks());
      new Shell(folder).ok(restore);
      cluster.start(List.of(NODE));

      try (TidemarkClient admin = Freezer.connect(cluster, ADMIN)) {
        assertHoldsTheFrozenState(admin);
      }
    }
  }

  @Test
  void anArchiveIsRestoredToTheSameState() throws IOException {
    assumeTrue(Files.exists(frozen.resolve(Freezer.ARCHIVE)), "0.1.0 had no archive");
    new Shell(folder).ok("tar xzf '%s'".formatted(frozen.resolve(Freezer.ARCHIVE)));
    var key = ArchiveKey.read(folder.resolve(ArchiveKey.FILE_NAME));
    var archive = new Archive(ObjectStore.open(folder.toUri()), key, facts().cluster(), 0);
    TxId last = TxId.parse(facts().last());

    try (var engine =
        RocksEngine.open(
            folder.resolve("state"), EngineOptions.DEFAULT.withMemoryBytes(64 << 20))) {
      ArchiveRestore.to(archive, last)
          .into(engine, folder.resolve("scratch"), new AtOnce(Runnable::run, 1), _ -> {});
      assertThat(new History(engine).digest(last).hash()).isEqualTo(facts().digest());
    }
  }

  @Test
  void aRehearsalStaysOne() throws IOException {
    assumeTrue(Files.exists(frozen.resolve(Freezer.REHEARSAL)), "rehearsals came with 0.5.0");
    String id = requireNonNull(facts().rehearsal());
    certifyAfresh(id);
    unpack(Freezer.REHEARSAL);

    try (var _ = claimWitness(id);
        LocalCluster cluster = Freezer.options(folder).start();
        TidemarkClient admin = Freezer.connect(cluster, ADMIN);
        TidemarkClient north = Freezer.connect(cluster, NORTH)) {
      assertThat(value(admin, "notes", GREETING, View.LINEARIZABLE)).isEqualTo(GREETING);
      assertThat(admin.get("notes", Freezer.UNFLUSHED, View.LINEARIZABLE).value()).isPresent();
      assertThatThrownBy(() -> north.write(newPayment())).hasMessageContaining("rehearsal");
    }
  }

  /** An upgrade opens a data folder in place. With its marks, this one would wait as a copy. */
  private void unpack(String name) throws IOException {
    Path data = Files.createDirectories(folder.resolve(NODE + "/data"));
    new Shell(folder)
        .ok("tar xzf '%s' -C '%s' --exclude 'born-*'".formatted(frozen.resolve(name), data));
  }

  private static Write newPayment() {
    return Write.call(
        "ledger.transfer",
        Map.of("from", "north/ops", "to", "south/alice", "amount", 1, "currency", "EUR"));
  }

  private static String hashOfBackup(TidemarkClient admin, TxId at) throws Exception {
    var backup = new ByteArrayOutputStream();
    admin.admin().backup(at, backup);
    return new Restore(new ByteArrayInputStream(backup.toByteArray())).verify().hash();
  }

  private boolean isOlderThanReceipts() {
    return frozen.endsWith("0.1.0") || frozen.endsWith("0.2.0");
  }

  private Facts facts() throws IOException {
    return Json.read(Bytes.wrap(Files.readAllBytes(frozen.resolve(Freezer.FACTS))), Facts.class);
  }

  private void assertHoldsTheFrozenState(TidemarkClient admin) throws IOException {
    View now = View.LINEARIZABLE;
    assertThat(value(admin, "notes", GREETING, now)).isEqualTo(Bytes.utf8("goodbye"));
    assertThat(value(admin, "notes", Freezer.LARGE, now)).isEqualTo(Freezer.LARGE_VALUE);
    assertThat(value(admin, Tables.AVAILABLE.name(), Keys.balance("north/ops", "EUR"), now))
        .isEqualTo(Bytes.ofLong(100_000 - 2500 - 700 - 40));
    assertThat(
            admin.lookup(
                Tables.HOLDS.name(), Tables.HOLDS_BY_PAYEE.name(), Keys.bank("south"), now))
        .map(row -> row.key().asUtf8())
        .containsExactly("north/deposit");

    var shell = new Shell(folder);
    shell.ok("tidemark ledger audit --dir . --full");
    assertThat(shell.ok("tidemark scan --dir . --json l.pa")).contains("Miete f");
    String entries =
        shell.ok("tidemark ledger statement --dir . --json north/ops --since 2020-01-01T00:00:00Z");
    if (!isOlderThanReceipts()) { // The same release made an entry of each opening balance.
      String opening = entries.lines().findFirst().orElseThrow();
      assertThat(opening).contains("\"opening\"", "\"amount\":100000");
      entries = entries.substring(opening.length() + 1);
    }
    assertThat(entries)
        .contains("Miete f", "netting")
        .isEqualTo(shell.ok("tidemark ledger statement --dir . --json north/ops"));
    assertThat(shell.ok("tidemark scan --dir . l.acc")).contains("Operations");
    assertThat(shell.ok("tidemark scan --dir . l.grant")).contains("north/south", "read");
    if (facts().replaced() != null) {
      assertHoldsTheNewerRows(admin);
    }
  }

  private static void assertHoldsTheNewerRows(TidemarkClient admin) {
    View now = View.LINEARIZABLE;
    assertThat(value(admin, "notes", NewerRows.REWRITTEN, now)).isEqualTo(NewerRows.SECOND_VALUE);
    assertThat(query(admin, "payment", Map.of("reference", NewerRows.REFERENCE, "bank", "west")))
        .contains("\"transfer\"", "\"amount\":300", "\"netting\"", "\"amount\":4");
    assertThat(query(admin, "holds", Map.of("bank", "west")))
        .contains("east/open", NewerRows.REFERENCE);
    assertThat(query(admin, "cycle", Map.of("cycle", NewerRows.CYCLE, "bank", "west")))
        .contains("\"EUR\":304");
    assertThat(admin.scan(Tables.CYCLES.name(), KeyRange.ALL, now)).hasSizeGreaterThan(1);
    assertThat(admin.scan("sys.audit", KeyRange.ALL, now))
        .anySatisfy(row -> assertThat(row.value().asUtf8()).contains(NewerRows.FUNDING));
  }

  private static String query(TidemarkClient client, String name, Map<String, String> arguments) {
    return client.query("ledger." + name, arguments, View.LINEARIZABLE).json().asUtf8();
  }

  /**
   * Every run on this machine has the frozen cluster's ID, and so the same witness. One that saw
   * another run's later writes would rightly take this disk for an old one, and wait for ever.
   */
  private static FileChannel claimWitness(String cluster) throws IOException {
    Path lock = Path.of(System.getProperty("java.io.tmpdir"), "tidemark-" + cluster + ".lock");
    var claim = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    var _ = claim.lock();
    LocalCluster.delete(NodeConfig.defaultWitness(cluster, NODE));
    return claim;
  }

  /** A data folder knows its cluster's ID but not its authority, so a new one will do. */
  private void certifyAfresh(String cluster) throws IOException {
    Path certs = folder.resolve("certs");
    var authority = CertificateAuthority.create(cluster);
    authority.write(certs.resolve("ca.pem"), certs.resolve("ca.key"));
    authority.issue(ADMIN).write(certs.resolve("admin.pem"), certs.resolve("admin.key"));
    if (Files.exists(frozen.resolve(Freezer.AUTHORITY))) { // The archive is signed under it.
      for (Path beside : List.of(certs, Files.createDirectories(folder.resolve(NODE)))) {
        Files.copy(frozen.resolve(Freezer.AUTHORITY), beside.resolve("former-authorities"));
      }
    }
  }

  private ClusterOptions withAnyFrozenArchive(ClusterOptions options) throws IOException {
    if (!Files.exists(frozen.resolve(Freezer.ARCHIVE))) {
      return options;
    }
    Path archive = Files.createDirectory(folder.resolve("archive"));
    new Shell(archive).ok("tar xzf '%s'".formatted(frozen.resolve(Freezer.ARCHIVE)));
    Files.copy(
        archive.resolve(ArchiveKey.FILE_NAME), folder.resolve("certs/" + ArchiveKey.FILE_NAME));
    return options.archive(archive.toUri(), null);
  }

  private static Bytes value(TidemarkClient client, String table, Bytes key, View view) {
    return client.get(table, key, view).value().orElseThrow().value();
  }

  private static List<Change> feedThrough(TidemarkClient client, TxId last)
      throws InterruptedException {
    var changes = new ArrayList<Change>();
    try (Feed feed = client.feed(TxId.ZERO, List.of("notes"))) {
      for (int polls = 0; polls < 60 && feed.position().compareTo(last) < 0; polls++) {
        changes.addAll(feed.poll(Duration.ofSeconds(1)));
      }
    }
    return changes;
  }
}
