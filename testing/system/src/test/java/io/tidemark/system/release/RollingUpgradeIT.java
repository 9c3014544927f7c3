package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.ledger.Transfer;
import io.tidemark.log.Membership;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.operate.TakeOver;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A real cluster of the previous release, upgraded as its manual says while a bank keeps paying.
 */
@Timeout(900)
class RollingUpgradeIT {
  private static final String MARK = "moves the cluster to protocol " + Membership.NEWEST_PROTOCOL;
  private static final String FIRST = "east-1";
  private static final String SECOND = "east-2";
  private static final String LAST = "east-3";
  private static final List<String> ALL = List.of(FIRST, SECOND, LAST);

  /** The command of this build. */
  private static final String CURRENT = "tidemark";

  /** It is declined at best, and so leaves the recorded traffic's books alone. */
  private static final String REFERENCED =
      "tidemark call --dir prod --as north ledger.transfer '%s'"
          .formatted(
              Json.write(new Transfer("north/0", "north/none", 1, "EUR", null, "r")).asUtf8());

  /** The command of the previous release. */
  private String previous;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private Shell shell;
  private String archive;
  private Inventory.KeyFiles adminKeys;
  private Inventory.KeyFiles bankKeys;

  @BeforeEach
  void buildThePreviousRelease(@TempDir Path scratch) throws IOException {
    previous = "'" + PreviousRelease.LAST.install(scratch).resolve("bin/tidemark") + "'";
    assertThat(new Shell(scratch).ok(previous + " version"))
        .contains(PreviousRelease.LAST.version());
  }

  @Test
  void aClusterRollsForwardUnderLoadAndKeepsEveryRowEveryStatusAndItsArchive() throws Exception {
    shell = new Shell(folder);
    archive = Files.createDirectory(folder.resolve("archive")).toUri().toString();
    shell.ok(
        "%s init --dir prod --memory 256MiB --archive %s %s"
            .formatted(previous, archive, machines()));
    shell.ok(previous + " cert issue --dir prod " + RecordedTraffic.BANK);
    try (var cluster = new MixedCluster(shell, "prod")) {
      adminKeys = cluster.inventory().admin();
      bankKeys = cluster.inventory().keyFiles(RecordedTraffic.BANK);
      cluster.start(previous, FIRST, SECOND, LAST);
      try (var admin = cluster.connect(adminKeys, ALL);
          var bank = cluster.connect(bankKeys, ALL);
          var traffic = new RecordedTraffic(admin, bank)) {
        traffic.awaitProgress();
        TxId early = admin.version(View.LINEARIZABLE);
        Map<String, List<Row>> earlyRows = everyRow(admin, early);

        upgradeTwoNodesAndKillTheLeader(cluster, traffic);
        takeOneNodeBack(cluster, traffic);
        upgradeTheRest(cluster, traffic);

        TxId last = traffic.finish();
        Map<String, List<Row>> lastRows = everyRow(admin, last);
        assertEachNodeHolds(cluster, traffic, last, lastRows);
        assertThat(everyRow(admin, early)).isEqualTo(earlyRows);
        for (String tidemark : List.of(previous, CURRENT)) {
          cluster.run(tidemark, "status");
          cluster.run(tidemark, "ledger audit --full");
        }
        cluster.run(CURRENT, "archive sync");
        assertThat(ALL)
            .map(cluster.nodes()::awaitStatus)
            .allSatisfy(status -> assertThat(status.getArchive().getProblem()).isEmpty());

        TakeOver.acceptingLosses(shell, prepareRestore(CURRENT, "restored"));
        try (var restored = new MixedCluster(shell, "restored")) {
          restored.start(CURRENT, FIRST, SECOND, LAST);
          assertEachNodeHolds(restored, traffic, last, lastRows);
        }
      }
    }
  }

  private void upgradeTwoNodesAndKillTheLeader(MixedCluster cluster, RecordedTraffic traffic)
      throws IOException {
    leadBy(LAST, cluster, traffic);
    cluster.reinstall(FIRST, CURRENT);
    traffic.awaitProgress();
    leadBy(FIRST, cluster, traffic);
    shell.eventually(REFERENCED + " --node " + FIRST, "no_such_account");
    cluster.reinstall(SECOND, CURRENT);
    traffic.awaitProgress();

    cluster.kill(FIRST);
    traffic.awaitProgress();
    cluster.start(CURRENT, FIRST);

    // Only upgraded nodes run for a while, so it is they who write the log and the archive.
    cluster.stop(LAST);
    leadBy(FIRST, cluster, traffic);
    cluster.run(CURRENT, "archive sync");
    cluster.start(previous, LAST);
  }

  /**
   * Until the mark, the previous release must read the disk and the archive that this one wrote.
   */
  private void takeOneNodeBack(MixedCluster cluster, RecordedTraffic traffic) throws IOException {
    cluster.reinstall(FIRST, previous);
    leadBy(FIRST, cluster, traffic);
    cluster.run(previous, "compare");
    cluster.run(CURRENT, "compare");

    cluster.stop(SECOND);
    traffic.awaitProgress();
    cluster.run(previous, "archive sync");
    shell.ok(prepareRestore(previous, "rehearsal") + " --rehearsal");
    cluster.start(CURRENT, SECOND);
  }

  private void upgradeTheRest(MixedCluster cluster, RecordedTraffic traffic) throws IOException {
    cluster.reinstall(FIRST, CURRENT);
    leadBy(LAST, cluster, traffic);
    assertThat(cluster.logs()).doesNotContain(MARK);

    cluster.reinstall(LAST, CURRENT);
    Await.until("the mark", Duration.ofMinutes(2), () -> cluster.logs().contains(MARK));
    traffic.awaitProgress();

    List<String> histories =
        ALL.stream().map(cluster.nodes()::awaitStatus).map(NodeStatus::getHistory).toList();
    assertThat(histories).doesNotContain("").containsOnly(histories.getFirst());
  }

  private void leadBy(String node, MixedCluster cluster, RecordedTraffic traffic)
      throws IOException {
    cluster.run(previous, "transfer-leader --timeout 120 " + node);
    traffic.awaitProgress();
  }

  /** Makes the new folder, and returns the command that restores into it. */
  private String prepareRestore(String tidemark, String into) throws IOException {
    shell.ok(
        "%s init --dir %s --from prod --memory 256MiB %s".formatted(tidemark, into, machines()));
    return "%s restore --archive %s %s/%s/node.toml".formatted(tidemark, archive, into, FIRST);
  }

  private void assertEachNodeHolds(
      MixedCluster cluster, RecordedTraffic traffic, TxId version, Map<String, List<Row>> rows)
      throws IOException {
    for (String node : ALL) {
      try (var admin = cluster.connect(adminKeys, List.of(node));
          var bank = cluster.connect(bankKeys, List.of(node))) {
        traffic.assertEveryAnswerIsRepeated(bank);
        traffic.assertOldAndNewPaymentsHaveReceipts(bank);
        traffic.assertRowsFollowFromTheAnswers(admin);
        assertThat(everyRow(admin, version)).as(node).isEqualTo(rows);
      }
    }
    cluster.run(CURRENT, "compare");
  }

  /** The rows of each table that has any. */
  private static Map<String, List<Row>> everyRow(TidemarkClient admin, TxId version) {
    var tables = new TreeMap<String, List<Row>>();
    try (Snapshot snapshot = admin.pin(version)) {
      for (TableInfo table : snapshot.tables()) {
        tables.put(table.name(), snapshot.scan(table.name(), KeyRange.ALL).stream().toList());
      }
    }
    tables.values().removeIf(List::isEmpty);
    return tables;
  }

  private static String machines() throws IOException {
    int port = Ports.find(9);
    return "east=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 3, port + 6);
  }
}
