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
import io.tidemark.store.period.Summary;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Writes a data folder, a backup and an archive with this version, for {@link FrozenFormatsIT} to
 * open with every later one. {@code bin/freeze} runs it. Only the authority's certificate is kept,
 * and no key but the archive's and the node's key for heads.
 */
final class Freezer {
  static final String NODE = "east-1";
  static final String DATA = "data.tar.gz";
  static final String BACKUP = "ledger.backup";
  static final String ARCHIVE = "archive.tar.gz";
  static final String AUTHORITY = "authority.pem";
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
   */
  record Facts(String cluster, String first, String payment, String last, String digest) {}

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
    TxId payment = settleAndSeal(options(scratch).archive(archive.toUri(), null));
    try (LocalCluster cluster = options(scratch).archive(archive.toUri(), null).start();
        TidemarkClient admin = connect(cluster, ADMIN);
        TidemarkClient north = connect(cluster, NORTH)) {
      TxId first = admin.write(Write.put("notes", GREETING, Bytes.utf8("hello"))).id();
      north.write(hold());
      north.write(call("ledger.release", "{\"hold\": \"north/closed\"}"));
      admin.write(Write.delete("notes", GREETING));
      admin.write(Write.put("notes", LARGE, LARGE_VALUE));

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
              payment.toString(),
              last.toString(),
              digest);
      Files.writeString(target.resolve(FACTS), Json.write(facts).asUtf8() + "\n");
    } finally {
      LocalCluster.delete(scratch);
    }
  }

  /** Runs with periods of a second, until the payment's has its summary. Returns its ID. */
  private static TxId settleAndSeal(ClusterOptions options) throws IOException {
    var budget = BUDGET.withRetentions(FOR_EVER, Duration.ofSeconds(12), FOR_EVER);
    try (LocalCluster cluster = options.budget(budget).start();
        TidemarkClient admin = connect(cluster, ADMIN);
        TidemarkClient north = connect(cluster, NORTH)) {
      TxId payment = settle(admin, north);
      Await.until(
          "a summary",
          Duration.ofMinutes(1),
          () ->
              admin.scan(Summary.TABLE.name(), KeyRange.ALL, View.LINEARIZABLE).stream()
                  .anyMatch(row -> Summary.decode(row.value()).last().compareTo(payment) >= 0));
      return payment;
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

  private static Write call(String procedure, String json) {
    return Write.callJson(procedure, Bytes.utf8(json));
  }

  /** Leaves out RocksDB's diary, which names this machine and is never read. */
  private static void pack(Path data, Path archive) throws IOException, InterruptedException {
    Process tar =
        new ProcessBuilder(
                "tar", "czf", archive.toString(), "--exclude=LOG*", "--owner=0", "--group=0", ".")
            .directory(data.toFile())
            .inheritIO()
            .start();
    if (tar.waitFor() != 0) {
      throw new IOException("tar could not pack " + data);
    }
  }
}
