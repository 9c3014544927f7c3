package io.tidemark.system.release;

import static io.tidemark.system.release.Freezer.ADMIN;
import static io.tidemark.system.release.Freezer.NODE;
import static io.tidemark.system.release.Freezer.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.server.identity.Identity;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts from a backup that release 0.1.0 wrote. It has {@code north/k} in each of seven plain
 * tables whose names the ledger has taken since, and the name {@code east} is revoked in it.
 */
class LeftoversIT {
  private static final Path BACKUP =
      Path.of("src/test/resources/leftovers-0.1.0.backup").toAbsolutePath();
  private static final List<String> TAKEN =
      List.of("l.credit", "l.cycle", "l.cycle-last", "l.fu", "l.he", "l.hl", "l.po-closed");
  private static final Bytes KEY = Bytes.utf8("north/k");

  @TempDir Path folder;

  @Test
  void aPlainTableWhoseNameTheLedgerTookIsListedAndReadUnderAnother() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster = restored();
        TidemarkClient admin = Freezer.connect(cluster, ADMIN);
        TidemarkClient north = Freezer.connect(cluster, NORTH)) {
      for (String table : TAKEN) {
        assertThat(admin.scan("sys.plain." + table, KeyRange.ALL, View.LINEARIZABLE))
            .map(row -> row.key().asUtf8() + "=" + row.value().asUtf8())
            .containsExactly("north/k=mine");
        assertThat(admin.get("sys.plain." + table, KEY, View.LINEARIZABLE).value()).isPresent();
        assertThat(admin.get(table, KEY, View.LINEARIZABLE).value()).isEmpty();
      }
      assertThat(shell.ok("tidemark table list --dir ."))
          .contains(TAKEN.stream().map(table -> "sys.plain." + table).toList())
          .doesNotContain("sys.plain.l.av");
      shell.ok("tidemark export --dir . exported");

      assertThatThrownBy(() -> north.get("sys.plain.l.acc", KEY, View.LINEARIZABLE))
          .hasMessageContaining("may not");
      assertThat(shell.run("tidemark put --dir . sys.plain.l.acc north/k v").output())
          .contains("FORBIDDEN");
      assertThat(shell.run("tidemark table drop --dir . sys.plain.l.credit").output())
          .contains("built in");
    }
  }

  @Test
  void theFolderLearnsOfARevokedNameFromAStatusAndFromABackup() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster = restored();
        TidemarkClient admin = Freezer.connect(cluster, ADMIN)) {
      assertThat(admin.scan("sys.revoked", KeyRange.ALL, View.LINEARIZABLE)).hasSize(1);
      for (String command :
          List.of("status", "backup later.backup", "status --as admin", "status --node " + NODE)) {
        Files.deleteIfExists(folder.resolve("certs/revoked/keys"));
        shell.ok("tidemark " + command + " --dir .");

        assertThat(ClusterFolder.revokedIn(folder)).containsExactly("name/east");
        assertThat(shell.run("tidemark cert issue --dir . east").output())
            .contains("revoked by name");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"call --dir . sys.finish_upgrade", "put --dir . upgrades 0.1.0 finished"})
  void anUndatedIdIsRefusedUntilAnAdminFinishesTheUpgrade(String declaration) throws IOException {
    var shell = new Shell(folder);
    try (var _ = restored(System.currentTimeMillis() - Duration.ofDays(2).toMillis())) {
      String put = "tidemark put --dir . --request-id ref-1 notes k v";
      assertThat(shell.run(put).output()).contains("REQUEST_EXPIRED", "sys.finish_upgrade");
      shell.ok("tidemark " + declaration);
      shell.ok(put);
    }
  }

  @Test
  void aStatusTellsTheFolderThatOnlyACertificateWasRevoked() throws IOException {
    var shell = new Shell(folder);
    try (var _ = Freezer.options(folder).start()) {
      shell.ok("tidemark cert issue --dir . west");
      String serial = Identity.read(folder.resolve("certs/west.pem")).serial();
      shell.ok("tidemark cert revoke --dir . --serial " + serial);
      Files.delete(folder.resolve("certs/revoked/keys")); // Release 0.1.0 kept no such list.

      assertThat(shell.run("tidemark cert rotate --dir . west").output()).contains("does not know");
      shell.ok("tidemark status --dir .");
      shell.ok("tidemark cert rotate --dir . west");
    }
  }

  private LocalCluster restored() throws IOException {
    return restored(0);
  }

  /** The backup's cluster was too young to forget any request ID. This says that it had. */
  private LocalCluster restored(long forgottenBeforeMillis) throws IOException {
    LocalCluster cluster = Freezer.options(folder).start();
    try {
      cluster.powerOff(NODE);
      LocalCluster.delete(Path.of(cluster.file().node(NODE).data()));
      Files.delete(folder.resolve(HistoryPin.FILE_NAME)); // As if init had just run.
      LocalCluster.delete(cluster.process(NODE).logbooks());
      new Shell(folder)
          .ok("tidemark restore --take-over '%s' %s/node.toml".formatted(BACKUP, NODE));
      Path state = Path.of(cluster.file().node(NODE).data(), "engine");
      try (var engine = RocksEngine.open(state, EngineOptions.DEFAULT.withMemoryBytes(64 << 20))) {
        engine.raiseRequestFloor(forgottenBeforeMillis);
      }
      cluster.start(List.of(NODE));
      cluster.nodes().awaitHealthy(List.of(NODE));
      return cluster;
    } catch (IOException | RuntimeException | AssertionError e) {
      cluster.close();
      throw e;
    }
  }
}
