package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.known.KnownIssue;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.ledger.Ledger;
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
  private static Shell.Result syncWhileLost;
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
    shell.ok("tidemark archive sync --dir c");

    Files.move(archive, folder.resolve("lost"));
    syncWhileLost = shell.run("tidemark archive sync --dir c --wait 3");

    cluster.process(node.name()).kill();
    Files.createDirectory(archive);
    cluster.start(List.of(node.name()));
    shell.eventually("tidemark status --dir c", "is not there; mount it");
    inTheMountPoint = MoreFiles.listFiles(archive);

    cluster.process(node.name()).kill();
    Files.createDirectory(archive.resolve(ConfigFile.read(config).cluster()));
    Files.writeString(
        config,
        Files.readString(config)
            .replaceAll("(request|record)_retention = .*", "$1_retention = \"3s\""));
    cluster.start(List.of(node.name()));
    archived = fund("second");
    shell.ok("tidemark archive sync --dir c --wait 200");
    // A seal takes a second or more, so these are several retentions.
    long period = horizon().period();
    writeUntil("more periods", Bytes.EMPTY, () -> horizon().period() > period + 12);
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void theCommandsSayWhatIsGone() throws IOException {
    assertThat(syncWhileLost.output()).contains("not known to hold");
    assertThat(shell.run("tidemark archive check --dir c").output())
        .contains("is not in the archive");
  }

  @Test
  void anEmptyMountPointIsNotFilled() {
    assertThat(inTheMountPoint).isEmpty();
  }

  @Test
  void aRecordThatTheNewArchiveLacksStaysOnTheNodes() throws IOException {
    assertThat(horizon().retiredThrough()).isLessThan(lacking);
    assertThat(shell.ok("tidemark ledger statement --dir c north/a")).contains(lacking.toString());
  }

  @Test
  @KnownIssue("Nothing retires after a hole in the archive's log")
  void aRecordThatTheNewArchiveHasLeavesTheNodes() {
    assertThat(horizon().retiredThrough()).isGreaterThanOrEqualTo(archived);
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
