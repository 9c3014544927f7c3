package io.tidemark.system.release;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.client.Outcome;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.store.period.Summary;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a data folder, a backup, an archive, a client's heads and a rehearsal's data folder with
 * this version, for {@link FrozenFormatsIT} to open with every later one. {@code bin/freeze} runs
 * it. Only the authority's certificate is kept, and no key but the archive's and the node's key for
 * heads.
 */
final class Freezer {
  static final String NODE = "east-1";
  static final String DATA = "data.tar.gz";
  static final String BACKUP = "ledger.backup";
  static final String ARCHIVE = "archive.tar.gz";
  static final String AUTHORITY = "authority.pem";
  static final String HEADS = "client.heads";
  static final String REHEARSAL = "rehearsal.tar.gz";
  static final String FACTS = "facts.json";

  static final Principal ADMIN = new Principal("admin", Role.ADMIN);
  static final Principal NORTH = new Principal("north", Role.MEMBER);
  static final Bytes GREETING = Bytes.utf8("greeting");
  static final Bytes UNFLUSHED = Bytes.utf8("unflushed");
  static final Bytes LARGE = Bytes.utf8("large");
  static final Bytes LARGE_VALUE = Bytes.utf8("0123456789".repeat(10_000));

  private static final Duration FOR_EVER = Duration.ofDays(36_500);
  private static final NodeConfig.Budget BUDGET =
      new NodeConfig.Budget(64L << 20, FOR_EVER, 1L << 30, 64L << 20, FOR_EVER, FOR_EVER);

  /**
   * What differs from one freezing to the next.
   *
   * @param first the first write of the greeting, which is in the engine's history
   * @param payment the transfer of {@link #payment}
   * @param last the last write before the backup
   * @param digest the hash of the whole state at {@code last}
   * @param replaced the write of a large value that only the history has; null before 0.5.0
   * @param rehearsal the ID of the rehearsal's cluster; null before 0.5.0
   */
  record Facts(
      String cluster,
      String first,
      String payment,
      String last,
      String digest,
      @Nullable String replaced,
      @Nullable String rehearsal) {}

  /** The writes that were sealed and flushed first. */
  private record Early(TxId payment, TxId replaced) {}

  private Freezer() {}

  /** One node that never forgets history or request IDs, so that the files do not age. */
  static ClusterOptions options(Path folder) {
    return LocalCluster.options().folder(folder).voters(1).small().budget(BUDGET);
  }

  static TidemarkClient connect(LocalCluster cluster, Principal principal) throws IOException {
    ClusterFile file = cluster.file();
    Inventory.KeyFiles keys = file.identity(principal);
    return TidemarkClient.builder()
        .identity(Path.of(file.ca()), Path.of(keys.cert()), Path.of(keys.key()))
        .seed(file.node(NODE).url().toString())
        .build();
  }

  static Write payment() {
    return call(
            "ledger.transfer",
            """
            {"from": "north/ops", "to": "south/alice", "amount": 2500, "currency": "EUR", \
            "message": "Miete für März"}""")
        .withRequestId("rent");
  }

  static Write overdraft() {
    return call(
            "ledger.transfer",
            """
            {"from": "north/ops", "to": "south/alice", "amount": 100001, "currency": "EUR"}""")
        .withRequestId("overdraft");
  }

  /** Under a dated request ID that no test will outlive. */
  static Write hold() {
    return call(
            "ledger.hold",
            """
            {"hold": "north/closed", "from": "north/ops", "to": "south/alice", "amount": 1,
             "currency": "EUR"}""")
        .withRequestId("2200-01-01/hold");
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path target = Files.createDirectories(Path.of(arguments[0])).toAbsolutePath();
    Path scratch = Files.createTempDirectory("tidemark-freeze-");
    Path archive = scratch.resolve("archive");
    Early early = settleAndSeal(options(scratch).archive(archive.toUri(), null));
    try (LocalCluster cluster = options(scratch).archive(archive.toUri(), null).start();
        TidemarkClient admin = connect(cluster, ADMIN);
        TidemarkClient north = connect(cluster, NORTH)) {
      TxId first = admin.write(Write.put("notes", GREETING, Bytes.utf8("hello"))).id();
      north.write(hold());
      north.write(call("ledger.release", "{\"hold\": \"north/closed\"}"));
      admin.write(Write.delete("notes", GREETING));
      admin.write(Write.put("notes", LARGE, LARGE_VALUE));
      admin.write(Write.put("notes", NewerRows.REWRITTEN, NewerRows.SECOND_VALUE));

      // Stopping flushes the engine and begins a new term. The crash below leaves a tail to replay.
      cluster.process(NODE).stop();
      cluster.start(List.of(NODE));
      admin.admin().revokeIdentity("mallory");
      TxId last = admin.write(Write.put("notes", GREETING, Bytes.utf8("goodbye"))).id();
      String digest = admin.admin().digest(NODE, last).hash();
      try (OutputStream out = Files.newOutputStream(target.resolve(BACKUP))) {
        admin.admin().backup(last, out);
      }
      var _ = admin.admin().syncArchive(last, Duration.ofMinutes(1));
      admin.signedHeadAsync(Duration.ofMinutes(1)).join();
      Files.writeString(target.resolve(HEADS), admin.heads().toString());
      admin.write(Write.put("notes", UNFLUSHED, UNFLUSHED));
      cluster.powerOff(NODE);

      pack(Path.of(cluster.file().node(NODE).data()), target.resolve(DATA));
      Files.copy(cluster.folder().archiveKey(NODE), archive.resolve(ArchiveKey.FILE_NAME));
      pack(archive, target.resolve(ARCHIVE));
      Files.copy(Path.of(cluster.file().ca()), target.resolve(AUTHORITY));
      var facts =
          new Facts(
              cluster.file().cluster(),
              first.toString(),
              early.payment.toString(),
              last.toString(),
              digest,
              early.replaced.toString(),
              rehearse(scratch.resolve("rehearsal"), target));
      Files.writeString(target.resolve(FACTS), Json.write(facts).asUtf8() + "\n");
    } finally {
      LocalCluster.delete(scratch);
    }
  }

  /** Packs the folder of a rehearsal that has run, with one row. Returns its cluster's ID. */
  private static String rehearse(Path folder, Path target)
      throws IOException, InterruptedException {
    Path backup = folder.resolveSibling(BACKUP);
    try (LocalCluster source = options(folder.resolveSibling("source")).start();
        TidemarkClient admin = connect(source, ADMIN);
        OutputStream out = Files.newOutputStream(backup)) {
      admin.admin().backup(admin.write(Write.put("notes", GREETING, GREETING)).id(), out);
    }
    try (LocalCluster cluster = options(folder).start()) {
      cluster.powerOff(NODE);
      Path data = Path.of(cluster.file().node(NODE).data());
      for (Path trace :
          List.of(data, folder.resolve(HistoryPin.FILE_NAME), cluster.process(NODE).logbooks())) {
        LocalCluster.delete(trace); // As if init had just run.
      }
      Path config = folder.resolve(NODE + "/node.toml");
      run(
          Path.of("."),
          "bin/tidemark",
          "restore",
          "--rehearsal",
          backup.toString(),
          config.toString());
      cluster.start(List.of(NODE));
      try (TidemarkClient admin = connect(cluster, ADMIN)) {
        admin.write(Write.put("notes", UNFLUSHED, UNFLUSHED));
      }
      cluster.powerOff(NODE);
      pack(data, target.resolve(REHEARSAL));
      return cluster.file().cluster();
    }
  }

  /** Runs with periods of a second, until the last write's has its summary. */
  private static Early settleAndSeal(ClusterOptions options) throws IOException {
    var budget = BUDGET.withRetentions(FOR_EVER, Duration.ofSeconds(12), FOR_EVER);
    try (LocalCluster cluster = options.budget(budget).start();
        TidemarkClient admin = connect(cluster, ADMIN);
        TidemarkClient north = connect(cluster, NORTH);
        TidemarkClient east = connect(cluster, NewerRows.EAST)) {
      TxId payment = settle(admin, north);
      TxId replaced = NewerRows.write(admin, east);
      Await.until(
          "a summary",
          Duration.ofMinutes(1),
          () ->
              admin.scan(Summary.TABLE.name(), KeyRange.ALL, View.LINEARIZABLE).stream()
                  .anyMatch(row -> Summary.decode(row.value()).last().compareTo(replaced) >= 0));
      cluster.process(NODE).stop();
      return new Early(payment, replaced);
    }
  }

  /** Writes a row of every table of the ledger, and a decline. Returns the payment's ID. */
  private static TxId settle(TidemarkClient admin, TidemarkClient north) {
    admin.write(
        call(
            "ledger.open",
            """
            {"accounts": [
              {"account": "north/ops", "currency": "EUR", "balance": 100000, "details": "Operations"},
              {"account": "south/alice", "currency": "EUR", "balance": 0}]}"""));
    Outcome payment = north.write(payment());
    north.write(overdraft());
    north.write(
        call(
            "ledger.hold",
            """
            {"hold": "north/deposit", "from": "north/ops", "to": "south/alice", "amount": 700,
             "currency": "EUR"}"""));
    north.write(
        call(
            "ledger.net",
            """
            {"currency": "EUR", "legs": [
              {"account": "north/ops", "amount": -40}, {"account": "south/alice", "amount": 40}]}"""));
    north.write(call("ledger.grant", "{\"grantee\": \"south\", \"level\": \"read\"}"));
    return payment.id();
  }

  static Write call(String procedure, String json) {
    return Write.callJson(procedure, Bytes.utf8(json));
  }

  /** Leaves out RocksDB's diary, which names this machine and is never read. */
  private static void pack(Path data, Path archive) throws IOException, InterruptedException {
    run(data, "tar", "czf", archive.toString(), "--exclude=LOG*", "--owner=0", "--group=0", ".");
  }

  private static void run(Path folder, String... command) throws IOException, InterruptedException {
    if (new ProcessBuilder(command).directory(folder.toFile()).inheritIO().start().waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed");
    }
  }
}
