package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Tables;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.store.data.Horizon;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive's folder is lost, and an empty one takes its place. */
class LostArchiveIT {
  private static final Duration PATIENCE = Duration.ofMinutes(4);

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static TidemarkClient client;
  private static Shell shell;
  private static TxId lacking;
  private static TxId archived;
  private static String syncWhileLost;
  private static List<Shell.Result> syncsWithoutTheKey;
  private static List<Path> inTheMountPoint;

  @BeforeAll
  static void loseTheArchive() throws IOException {
    Path archive = folder.resolve("archive");
    shell = new Shell(folder);
    cluster =
        LocalCluster.options()
            .folder(folder.resolve("c"))
            .voters(1)
            .budget(ClusterOptions.BUDGET.withLogDisk(16 << 20))
            .small()
            .archive(archive.toUri(), null)
            .start();
    client = ApplicationUpgradeIT.connect(cluster.file());
    var node = cluster.file().nodes().getFirst();
    Path config = cluster.folder().configFile(node.name());
    var account = Map.of("account", "north/a", "currency", "EUR", "balance", 0);
    write(Write.call(Ledger.OPEN, Map.of("accounts", List.of(account))));
    lacking = fund("first");
    Path firstSegment = Path.of(node.data(), "log", "000000000001.seg");
    writeUntil("the log to be trimmed", noise(), () -> !Files.exists(firstSegment));
    Shell.Result synced = shell.run("tidemark archive sync --dir c");
    assertThat(synced.exitCode()).isZero();
    assertThat(synced.output()).contains("holds everything", "own disk");

    Path key = folder.resolve("c/certs/archive.key");
    String rightKey = Files.readString(key);
    Files.writeString(key, "0".repeat(64));
    String sync = "tidemark archive sync --dir c --wait 200 --timeout 200";
    Shell.Result withAnother = shell.run(sync);
    Files.delete(key);
    syncsWithoutTheKey = List.of(withAnother, shell.run(sync));
    Files.writeString(key, rightKey);

    Files.move(archive, folder.resolve("lost"));
    syncWhileLost =
        shell.failsInTheEnd("tidemark archive sync --dir c --wait", "not known to hold");

    cluster.process(node.name()).kill();
    Files.createDirectory(archive);
    cluster.start(List.of(node.name()));
    shell.eventually("tidemark status --dir c", "is not there; mount it");
    inTheMountPoint = MoreFiles.listFiles(archive);

    shell.ok("tidemark archive move --dir c --lost " + ConfigFile.read(config).archive().url());
    cluster.process(node.name()).kill();
    Files.writeString(
        config,
        Files.readString(config)
            .replaceAll("(request|record)_retention = .*", "$1_retention = \"3s\""));
    cluster.start(List.of(node.name()));
    archived = fund("second");
    shell.ok("tidemark archive sync --dir c --wait 200");
    writeUntil(
        "the record to retire",
        Bytes.EMPTY,
        () -> horizon().retiredThrough().compareTo(archived) >= 0);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void theCommandsSayWhatIsGone() {
    assertThat(syncWhileLost).contains("not known to hold").doesNotContain("holds everything");
  }

  @Test
  void syncDoesNotVouchForAnArchiveThatTheFoldersKeyCannotOpen() {
    for (Shell.Result sync : syncsWithoutTheKey) {
      assertThat(sync.output())
          .contains("is not certs/archive.key")
          .doesNotContain("holds everything");
      assertThat(sync.exitCode()).isOne();
    }
  }

  @Test
  void anEmptyMountPointIsNotFilled() {
    assertThat(inTheMountPoint).isEmpty();
  }

  @Test
  void aRecordWhoseLogTheNewArchiveLacksLeavesTheNodesAndIsStillRead() throws IOException {
    assertThat(shell.ok("tidemark ledger statement --dir c north/a"))
        .contains(lacking.toString(), archived.toString());
    shell.ok("tidemark export --dir c extract");
    assertThat(folder.resolve("extract/" + Tables.FUNDINGS.name() + ".jsonl"))
        .content()
        .contains("first", "second");
    shell.ok("tidemark ledger audit --dir c --full --reread");
  }

  @Test
  void theCheckFindsItsRowsAndNoticesTheirLoss() throws IOException {
    assertThat(shell.ok("tidemark archive check --dir c")).contains("matches its hash");

    Path appends =
        folder.resolve("archive/" + cluster.file().cluster() + "/000000000000000/appends");
    Path twins = appends.resolveSibling("appends_twin");
    Files.move(twins, folder.resolve("twins"));
    Files.move(appends, folder.resolve("away"));
    Shell.Result check = shell.run("tidemark archive check --dir c");
    Files.move(folder.resolve("away"), appends);
    Files.move(folder.resolve("twins"), twins);
    assertThat(check.output()).contains("is not in the archive");
  }

  @Test
  void aFeedOfAllChangesStillEndsAtTheHole() {
    try (Feed feed = client.feed(TxId.ZERO, List.of())) {
      assertThatThrownBy(() -> feed.poll(PATIENCE))
          .isInstanceOfSatisfying(
              TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_OLD));
    }
  }

  private static TxId fund(String reference) {
    var funding =
        Map.of("account", "north/a", "amount", 7, "currency", "EUR", "reference", reference);
    return write(Write.call(Ledger.FUND, funding));
  }

  private static Bytes noise() {
    byte[] value = new byte[1_000_000];
    new Random(1).nextBytes(value);
    return Bytes.wrap(value);
  }

  private static void writeUntil(String what, Bytes value, BooleanSupplier condition) {
    Await.until(
        what,
        PATIENCE,
        () -> {
          write(Write.put("notes", Bytes.utf8("k"), value));
          return condition.getAsBoolean();
        });
  }

  /** Under an undated ID, since a busy machine may take longer than the retention to send it. */
  @CanIgnoreReturnValue
  private static TxId write(Write write) {
    String id = UUID.randomUUID().toString();
    return client.write(write.withRequestId(id).withFirstAttempt(Instant.EPOCH)).id();
  }

  private static Horizon horizon() {
    var row = client.get(Horizon.TABLE.name(), Horizon.KEY, View.LINEARIZABLE).value();
    return Horizon.decode(row.map(Row::value).orElse(null));
  }
}
