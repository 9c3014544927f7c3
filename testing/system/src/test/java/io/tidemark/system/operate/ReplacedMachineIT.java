package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A machine that was replaced comes back, and meets a member that has just restarted. */
class ReplacedMachineIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Map<String, Shell.Job> running = new HashMap<>();
  @TempDir Path folder;

  @AfterEach
  void stopNodes() throws IOException {
    running.values().forEach(Shell.Job::close);
    Inventory cluster = Inventory.read(folder.resolve("old"));
    for (String name : List.of("a-1", "a-2", "a-3", "a-3-new")) {
      LocalCluster.delete(NodeConfig.defaultWitness(cluster.cluster(), name));
    }
  }

  @Test
  void itNeverCountsAgain() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(12);
    shell.ok(
        "tidemark init --dir old --memory 128MiB a=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(port, port + 3, port + 6));
    shell.ok("cp -r old new");
    start("old/a-1", "old/a-2", "old/a-3");
    shell.eventually("tidemark put --dir old notes k first", "Committed");
    shell.eventually("tidemark status --dir old", "1 more failure");

    shell.eventually("tidemark transfer-leader --dir old a-1", "a-1 leads");
    kill("old/a-3");
    shell.ok("tidemark replace --dir new a-3 127.0.0.1:" + (port + 9));
    takeBackTheNewAddress(port + 6, port + 9);

    // So soon after, the replacement is only in their logs. And a-2 never learns the new address.
    kill("old/a-2", "old/a-1");
    start("old/a-2", "old/a-3");
    Inventory before = Inventory.read(folder.resolve("old"));
    try (var nodes = new Nodes(() -> before)) {
      List<String> pair = List.of("a-2", "a-3");
      Await.until("both to answer", PATIENCE, () -> nodes.statuses(pair).size() == 2);
      Await.sleep(Duration.ofSeconds(4)); // Time for several elections.
      assertThat(a2Knows(port + 6, nodes)).as("a-2 still has the old machine's address").isTrue();
    }
    for (String machine : List.of("old/a-2", "old/a-3")) {
      assertThat(Objects.requireNonNull(running.get(machine)).output())
          .doesNotContain("leads term");
    }

    shell.ok("cp new/a-1/node.toml old/a-1/");
    shell.ok("sed -i -E '/^witness/s/\"$/-new\"/' new/a-3/node.toml");
    start("old/a-1", "new/a-3");
    shell.eventually("tidemark transfer-leader --dir new a-1", "a-1 leads");
    Inventory after = Inventory.read(folder.resolve("new"));
    try (var nodes = new Nodes(() -> after)) {
      Await.until(
          "the new machine to count, and a-2's stale file to cost the margin",
          PATIENCE,
          () -> countsWithNoMargin(shell, nodes));
      shell.ok("cp new/a-2/node.toml old/a-2/");
      Await.until(
          "the margin to return",
          PATIENCE,
          () -> nodes.status("a-1").filter(s -> s.getFailuresSurvivable() == 1).isPresent());
    }
    assertThatClientsLeaveTheOldMachine(before);
    kill("old/a-2");
    shell.eventually("tidemark put --dir new notes k second", "Committed");
  }

  /**
   * The nodes learn the new address from the cluster, and then no longer dial the old machine. It
   * must not count even if they do, as after a {@code replace} that ended before it told them.
   */
  private void takeBackTheNewAddress(int oldPort, int newPort) throws IOException {
    Inventory before = Inventory.read(folder.resolve("old"));
    try (var nodes = new Nodes(() -> before)) {
      Await.until("a-2 to learn the new address", PATIENCE, () -> a2Knows(newPort, nodes));
      var lost = ConfigFile.read(folder.resolve("old/a-3/node.toml")).self();
      var successor = ConfigFile.read(folder.resolve("new/a-3/node.toml")).self();
      // The book ignores an earlier machine for as long as it lists a later one.
      nodes.announce(AddressBook.Listing.removed("a-3", successor.generation()));
      nodes.announce(AddressBook.Listing.of(lost));
      Await.until("a-2 to go back to the old one", PATIENCE, () -> a2Knows(oldPort, nodes));
    }
  }

  private static boolean a2Knows(int port, Nodes nodes) {
    return nodes.awaitStatus("a-2").getReplicasList().stream()
        .anyMatch(each -> each.getUrl().endsWith(":" + port));
  }

  /** Only a-1 reaches the new machine, so it takes the lead again if an election has moved it. */
  private static boolean countsWithNoMargin(Shell shell, Nodes nodes) {
    NodeStatus status = nodes.status("a-1").orElse(NodeStatus.getDefaultInstance());
    if (!status.getLeader().equals("a-1")) {
      shell.eventually("tidemark transfer-leader --dir new a-1", "a-1 leads");
      return false;
    }
    long counting =
        status.getReplicasList().stream()
            .filter(each -> each.getReachable() && each.getConfirmed() && !each.getNonVoter())
            .count();
    return counting == 3 && status.getFailuresSurvivable() == 0;
  }

  private void assertThatClientsLeaveTheOldMachine(Inventory before) {
    Path certs = folder.resolve("old/certs");
    var builder =
        TidemarkClient.builder()
            .identity(
                certs.resolve("ca.pem"), certs.resolve("admin.pem"), certs.resolve("admin.key"));
    List.of("a-1", "a-3").forEach(node -> builder.node(node, before.node(node).url().toString()));
    try (TidemarkClient client = builder.build()) {
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThatThrownBy(client.admin().statusAsync("a-3", Duration.ofSeconds(1))::get)
                      .hasMessageContaining("the node's certificate is revoked"));
    }
  }

  private void start(String... machines) throws IOException {
    for (String machine : machines) {
      running.put(machine, new Shell(folder).start("tidemark start " + machine + "/node.toml"));
    }
  }

  private void kill(String... machines) {
    for (String machine : machines) {
      Objects.requireNonNull(running.get(machine)).close();
    }
  }
}
