package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.LocalFounding;
import io.tidemark.admin.Nodes;
import io.tidemark.api.TxId;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.RecoverRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A majority reboots while a machine is gone, or loses its disks: the ways out in the manual. */
class LostMajorityIT {
  private static final String READ = "tidemark get --dir c notes k --view linearizable --timeout 2";

  @TempDir Path folder;

  @Test
  void theClusterWaitsUntilAnOperatorVouchesOrAnEmptyNodeTakesTheMissingPlace() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k first");
      shell.ok("tidemark cert issue --dir c leaver --role admin");
      shell.ok("tidemark cert revoke --dir c --name leaver");
      losePowerAndWest(cluster, shell);
      awaitLimit(cluster, limit -> limit.endsWith("roll call from west-1"));
      shell.runKeeping("tidemark recover --dir c --accept-risk east-1 central-1").succeeded();
      shell.eventually(READ, "first");

      shell.ok("tidemark put --dir c notes k second");
      losePowerAndWest(cluster, shell);
      cluster.replaceMachine("west-1");
      cluster.start(List.of("west-1"));
      shell.eventually(READ, "second");
      cluster.nodes().awaitHealthy(cluster.file().names());

      // Two disks of three are emptied, and then all three.
      wipe(cluster, List.of("east-1", "central-1"));
      shell.eventually("tidemark status --dir c", "central-1, east-1 are empty or damaged");
      assertThat(shell.run(READ).output()).contains("UNAVAILABLE");
      awaitLimit(cluster, limit -> limit.contains("empty or damaged"));
      assertThatARevokedAdministratorRecoversNothing(cluster);
      shell.recoverAtAnyLoss("tidemark recover --dir c --accept-risk east-1 central-1 west-1");
      shell.eventually(READ, "second");
      wipe(cluster, cluster.file().names());
      shell.eventually("tidemark status --dir c", "east-1, west-1 are empty or damaged");
    }
  }

  @Test
  void aPlannedRebootNeedsNoOperatorAndALoneSurvivorServesOnlyNamedVersions() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      cluster.powerOff("west-1");
      String id = shell.ok("tidemark put --dir c notes k first").strip().split(" ", -1)[0];
      Await.until(
          "east-1 to miss west-1",
          Duration.ofMinutes(1),
          () -> missesWest(cluster.nodes().awaitStatus("east-1")));

      cluster.process("east-1").stop();
      cluster.powerOff("east-1");
      cluster.start(List.of("east-1"));
      shell.eventually(READ, "first");

      cluster.process("east-1").kill();
      cluster.powerOff("central-1");
      cluster.start(List.of("east-1"));
      String get = "tidemark get --dir c notes k --timeout 2";
      shell.eventually(get + " --at " + id, "first");
      // The node holds this client's head, but may have shown another client a later version.
      assertThat(shell.run(get + " --view committed").output()).contains("UNAVAILABLE");
    }
  }

  @Test
  void aNodeThatRebootsOntoACopyOfItsFolderDoesNotServeOnAsIfItLackedNothing() throws IOException {
    var shell = new Shell(folder);
    List<String> only = List.of("east-1");
    try (LocalCluster cluster =
        LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k first");
      cluster.powerOff("east-1");
      shell.ok("cp -a c/east-1/data copy");
      cluster.start(only);
      shell.eventually(READ, "first");
      String lost = shell.ok("tidemark put --dir c notes k second").strip().split(" ", -1)[0];
      cluster.powerOff("east-1");
      shell.ok("sh -c 'rm -r c/east-1/data && mv copy c/east-1/data'");
      LocalCluster.delete(cluster.process("east-1").logbooks()); // As on another machine.

      // Nor does it forget that at its next start.
      for (int start = 0; start < 2; start++) {
        cluster.powerOff("east-1");
        cluster.start(only);
        shell.eventually("tidemark status --dir c", "or are copies");
      }
      shell.recoverAtAnyLoss("tidemark recover --dir c --accept-risk east-1");
      shell.eventually(READ, "first");
      assertThat(shell.run("tidemark tx --dir c " + lost).output()).contains("LOST");
    }
  }

  @Test
  void entriesThatNoHeadProvesAreListedFirstAndKeptOnlyOnRequest() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c --no-heads notes k first");
      cluster.powerOff("east-1");
      shell.ok("sh -c 'cp -a c/east-1/data copy && rm -r c/east-1/data && mv copy c/east-1/data'");
      LocalCluster.delete(cluster.process("east-1").logbooks());
      cluster.start(List.of("east-1"));
      shell.eventually("tidemark status --dir c --no-heads", "or are copies");

      String recover = "tidemark recover --dir c --no-heads --accept-risk east-1";
      Shell.Result refusal = shell.run(recover);

      assertThat(refusal.output()).contains("are in doubt", "add --keep");
      assertThat(refusal.exitCode()).isOne();
      assertThat(shell.run(READ).output()).contains("UNAVAILABLE");
      assertThat(shell.keeping(recover, refusal).succeeded()).contains("They are kept");
      shell.eventually(READ, "first");
    }
  }

  @Test
  void aNodeWhoseLogbookShowsMoreNeitherServesOnNorFoundsAgain() throws IOException {
    var shell = new Shell(folder);
    List<String> only = List.of("east-1");
    try (LocalCluster cluster =
        LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start()) {
      cluster.process("east-1").pause();
      shell.ok("cp -a c/east-1/data copy");
      cluster.process("east-1").resume();
      shell.ok("tidemark put --dir c notes k first");
      cluster.process("east-1").stop();
      cluster.powerOff("east-1");
      // With no marks it passes for the original, like an image or a copy that 0.1.0 wrote.
      shell.ok("sh -c 'rm -r c/east-1/data copy/log/born-* && mv copy c/east-1/data'");
      cluster.start(only);
      assertThat(shell.run(READ).output()).contains("UNAVAILABLE");
      shell.eventually("tidemark status --dir c", "or are copies");

      cluster.powerOff("east-1");
      shell.ok("rm -r c/history c/east-1/data");
      LocalFounding.of(cluster.folder()).order(null); // Only the logbook speaks against this order.
      cluster.start(only);
      assertThat(shell.run(READ).output()).contains("UNAVAILABLE");
      shell.eventually("tidemark status --dir c", "restore a backup");
    }
  }

  @Test
  void aLoneNodeWhoseNewestSegmentWasShortenedStopsAndNamesTheMissingCommit() throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(1).small().folder(folder.resolve("c")).start()) {
      shell.ok("tidemark put --dir c notes k first");
      Path mark = folder.resolve("c/east-1/data/log/synced");
      byte[] earlierMark = Files.readAllBytes(mark);
      String lost = shell.ok("tidemark put --dir c notes k second").strip().split(" ", -1)[0];
      var logbooks = new Logbooks(cluster.process("east-1").logbooks());
      NodeConfig config = ConfigFile.read(cluster.folder().configFile("east-1"));
      Await.until(
          "a head in the logbook",
          Duration.ofMinutes(1),
          () ->
              logbooks
                  .open(config)
                  .head()
                  .filter(h -> h.id().equals(TxId.parse(lost)))
                  .isPresent());
      cluster.powerOff("east-1");
      cutLogAt(folder.resolve("c/east-1/data/log"), "second");
      Files.write(mark, earlierMark);
      // The state is rebuilt from the log, so that nothing in the data folder shows the loss.
      LocalCluster.delete(folder.resolve("c/east-1/data/engine"));

      cluster.start(List.of("east-1"));

      Await.until(
          "a stop that names " + lost,
          Duration.ofMinutes(1),
          () ->
              cluster.nodes().awaitStatus("east-1").getUnmetList().stream()
                  .anyMatch(
                      unmet ->
                          unmet.getCheck().equals("history") && unmet.getReason().contains(lost)));
      var status = cluster.nodes().awaitStatus("east-1");
      assertThat(status.getConfirmed()).isFalse();
      assertThat(shell.run("tidemark status --dir c").output())
          .containsPattern("east-1 +rejoined +voting +.*has seen it hold " + lost);
    }
  }

  /** The margin is also gone while only the other node misses it, which is no outage yet. */
  private static boolean missesWest(NodeStatus status) {
    return status.getFailuresSurvivable() == 0
        && status.getReplicasList().stream()
            .noneMatch(peer -> peer.getName().equals("west-1") && peer.getReachable());
  }

  /** Shortens the segment that holds the text, so that it looks like a write that was torn. */
  private static void cutLogAt(Path log, String text) throws IOException {
    try (var segments = Files.newDirectoryStream(log, "*.seg")) {
      for (Path segment : segments) {
        String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
        if (content.contains(text)) {
          Files.writeString(
              segment, content.substring(0, content.indexOf(text)), StandardCharsets.ISO_8859_1);
          return;
        }
      }
    }
    throw new AssertionError("no segment holds " + text);
  }

  /** Waits until the two nodes that call the roll have heard from all that run. */
  private static void awaitLimit(LocalCluster cluster, Predicate<String> expected) {
    for (String node : List.of("east-1", "central-1")) {
      Await.until(
          "the roll call of " + node,
          Duration.ofMinutes(1),
          () -> expected.test(cluster.nodes().awaitStatus(node).getLimitedBy()));
    }
  }

  /** The emptied node knows of no revocation. */
  private static void assertThatARevokedAdministratorRecoversNothing(LocalCluster cluster)
      throws IOException {
    Path certs = cluster.folder().root().resolve("certs");
    var leaver = Credential.read(certs.resolve("leaver.pem"), certs.resolve("leaver.key"));
    var request = RecoverRequest.newBuilder().setAcceptRisk(true).build();
    try (var nodes = new Nodes(cluster::file, leaver)) {
      // Until all of its links are up, the node has other reasons to refuse.
      Await.until(
          "a refusal of the revoked certificate",
          Duration.ofMinutes(1),
          () ->
              assertThrows(
                      StatusRuntimeException.class,
                      () -> nodes.stub("east-1", Duration.ofSeconds(30)).recover(request))
                  .getMessage()
                  .contains("revoked"));
    }
  }

  private static void losePowerAndWest(LocalCluster cluster, Shell shell) throws IOException {
    for (String node : cluster.file().names()) {
      cluster.powerOff(node);
    }
    cluster.start(List.of("east-1", "central-1"));
    assertThat(shell.run(READ).output()).contains("UNAVAILABLE").doesNotContain("first");
    assertThat(cluster.nodes().awaitStatus("east-1").getLimitedBy()).contains("west-1");
  }

  private static void wipe(LocalCluster cluster, List<String> nodes) throws IOException {
    for (String node : nodes) {
      cluster.powerOff(node);
      LocalCluster.delete(Path.of(cluster.file().node(node).data()));
    }
    cluster.start(nodes);
  }
}
