package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.known.KnownIssue;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.wire.v1.ChangeMemberRequest;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A voter in the region a, and a non-voter in the standby region b. */
class FailoverIT {
  private final Map<String, Shell.Job> nodes = new HashMap<>();
  private int port;
  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void startWithAStandby() throws IOException {
    shell = new Shell(folder);
    port = Ports.find(18);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    start("a-1");
    shell.eventually("tidemark put --dir c notes k first", "Committed");
    shell.ok("tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3));
    start("b-1");
    shell.eventually("tidemark get --dir c --node b-1 notes k --view linearizable", "first");
  }

  @AfterEach
  void stopNodes() throws IOException {
    nodes.values().forEach(Shell.Job::close);
    for (String node : nodes.keySet()) {
      LocalCluster.delete(ConfigFile.read(fileOf(node)).witness());
    }
  }

  @Test
  void theOperatorMovesTheLeadDrainsANodeAndSwitchesToTheStandby() throws IOException {
    assertRefused("tidemark leader-region --dir c b", "has no voter");
    assertRefused("tidemark drain --dir c a-1", "no other voter");
    shell.eventually("tidemark member promote --dir c b-1", "b-1 votes");
    shell.ok("tidemark cert issue --dir c ops --role operator");
    assertRefused("tidemark drain --dir c --as ops a-1", "only an admin");

    assertThat(shell.ok("tidemark leader-region --dir c b")).contains("b-1 leads");
    shell.ok("tidemark drain --dir c b-1");
    shell.ok("tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3));
    assertThat(shell.ok("tidemark get --dir c sys.nodes placement --view linearizable"))
        .contains("\"b-1\"");
    shell.eventually("tidemark status --dir c", "b-1 is drained");
    assertThat(readiness(port + 5)).isEqualTo(503);
    shell.ok("tidemark drain --dir c --undo b-1");

    assertRefused("tidemark failover --dir c b", "remove [a-1] for good. Add --yes");
    assertThat(shell.ok("tidemark failover --dir c b --yes")).contains("The voters are b-1");
    nodes.get("a-1").close();
    shell.eventually("tidemark put --dir c notes k second", "Committed");
  }

  @Test
  void aRepeatFinishesWhatOnlyTheLogHasOfTheFirstRun() throws IOException {
    shell.ok("tidemark member add --dir c audit-1 audit=127.0.0.1:" + (port + 6));
    Inventory cluster = Inventory.read(folder.resolve("c"));
    shell.eventually("tidemark member promote --dir c b-1", "b-1 votes");
    ClusterFolder.open(folder.resolve("c")).noteVotes("b-1", false);
    try (var admin = new Nodes(() -> cluster)) {
      admin.changeMember(ChangeMemberRequest.Kind.REMOVE, "a-1");
    }

    assertThat(shell.ok("tidemark failover --dir c b --yes")).contains("The voters are b-1");

    assertThat(shell.ok("tidemark cert list --dir c")).containsPattern("a-1 .*revoked");
    assertThat(Inventory.read(folder.resolve("c")).names()).containsOnly("b-1", "audit-1");
    assertThat(ClusterFolder.votes(folder.resolve("c"), "b-1")).isTrue();
  }

  @Test
  void aPinnedPolicyFollowsAFailoverThatLeavesNoneOfItsKeys() throws IOException {
    String policy = "tidemark receipt policy --dir c --timeout 60";
    shell.ok(policy + " > pinned");

    shell.ok("tidemark failover --dir c b --yes");
    nodes.get("a-1").close();

    assertThat(shell.ok(policy + " --after pinned"))
        .contains("witness b-1")
        .doesNotContain("witness a-1");
  }

  @Test
  void aClusterThatLostEveryVoterGoesOnFromItsNonVoter() throws Exception {
    String failover = "tidemark failover --dir c b a-1=127.0.0.1:" + (port + 6);
    assertRefused(failover, "--accept-risk");
    assertRefused(failover + " --accept-risk", "has a majority");
    lose("a-1");

    assertThat(failOver(failover, "a-1")).contains("The voters are a-1, b-1");

    shell.ok("tidemark cert confirm-revocations --dir c");
    assertThat(shell.ok("tidemark get --dir c notes k --view linearizable")).contains("first");
    assertThat(shell.ok("tidemark cert list --dir c")).containsPattern("a-1 .*revoked");
    shell.eventually("tidemark compare --dir c", "2 of 2");
  }

  @Test
  void aStandbyThatMissedAReplaceGoesOnAllTheSame() throws Exception {
    shell.ok("tidemark member add --dir c a-2 a=127.0.0.1:" + (port + 6));
    start("a-2");
    shell.eventually("tidemark member promote --dir c a-2", "a-2 votes");
    shell.ok("tidemark put --dir c notes k second");
    shell.eventually("tidemark get --dir c --node b-1 notes k --view linearizable", "second");
    awaitOnDisk("b-1");
    nodes.get("b-1").close();
    shell.ok("tidemark replace --dir c --force a-2 127.0.0.1:" + (port + 9));
    lose("a-2");
    lose("a-1");
    start("b-1");
    shell.eventually("tidemark status --dir c --node b-1 --json", "\"node\":\"b-1\"");

    String failover =
        "tidemark failover --dir c b a-1=127.0.0.1:%d a-2=127.0.0.1:%d"
            .formatted(port + 12, port + 15);
    assertThat(failOver(failover, "a-1", "a-2")).contains("The voters are");

    shell.ok("tidemark cert confirm-revocations --dir c");
    assertThat(shell.ok("tidemark get --dir c notes k --view linearizable")).contains("second");
    shell.eventually("tidemark compare --dir c", "3 of 3");
  }

  @Test
  @KnownIssue(
      value = "The recovery names a node that the best log lacks",
      failsWith = "is not among the members")
  void aStandbyThatMissedTheAdditionOfAnotherGoesOnAllTheSame() throws Exception {
    awaitOnDisk("b-1");
    nodes.get("b-1").close();
    shell.ok("tidemark member add --dir c b-2 b=127.0.0.1:" + (port + 6));
    lose("a-1");
    start("b-1");
    shell.eventually("tidemark status --dir c --node b-1 --json", "\"node\":\"b-1\"");

    String failover = "tidemark failover --dir c b a-1=127.0.0.1:" + (port + 9);
    assertThat(failOver(failover, "a-1", "b-2")).contains("The voters are");
  }

  /** Starts the stand-ins when the command says so, and keeps whatever is in doubt. */
  private String failOver(String failover, String... standIns) throws Exception {
    String forced = failover + " --accept-risk";
    try (Shell.Job command = shell.start(forced)) {
      command.awaitOutput("tidemark start");
      for (String standIn : standIns) {
        start(standIn);
      }
      assertThat(command.process().waitFor(Duration.ofMinutes(5))).as(command::output).isTrue();
      return shell
          .keeping(forced, new Shell.Result(command.process().exitValue(), command.output()))
          .succeeded();
    }
  }

  /** A node serves what a majority has committed, which its own disk may still lack. */
  private void awaitOnDisk(String node) throws IOException {
    Inventory cluster = Inventory.read(folder.resolve("c"));
    try (var admin = new Nodes(() -> cluster)) {
      long applied = admin.awaitStatus(node).getApplied().getSeqno();
      Await.until(
          "the disk of " + node,
          Duration.ofMinutes(2),
          () -> admin.awaitStatus(node).getDurable().getSeqno() >= applied);
    }
  }

  private void lose(String node) throws IOException {
    nodes.get(node).close();
    var lost = ConfigFile.read(fileOf(node));
    LocalCluster.delete(lost.data());
    LocalCluster.delete(lost.witness());
    LocalCluster.delete(shell.logbooks().fileOf(lost));
  }

  private void assertRefused(String command, String why) throws IOException {
    Shell.Result result = shell.run(command);
    assertThat(result.output()).contains(why);
    assertThat(result.exitCode()).isNotZero();
  }

  private static int readiness(int port) throws IOException {
    URI probe = URI.create("http://127.0.0.1:" + port + "/readyz");
    return ((HttpURLConnection) probe.toURL().openConnection()).getResponseCode();
  }

  private void start(String node) throws IOException {
    nodes.put(node, shell.start(Shell.PATIENTLY + "tidemark start " + fileOf(node)));
  }

  private Path fileOf(String node) {
    return folder.resolve("c/" + node + "/node.toml");
  }
}
