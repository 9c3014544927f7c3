package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Bytes;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster grows and shrinks, and none of its nodes is restarted for that. */
class MembersIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<Shell.Job> nodes = new ArrayList<>();
  @TempDir Path folder;
  private @Nullable TidemarkClient client;

  @AfterEach
  void stopNodes() throws IOException {
    if (client != null) {
      client.close();
    }
    nodes.forEach(Shell.Job::close);
    String cluster = Inventory.read(folder.resolve("c")).cluster();
    for (String name : List.of("a-1", "b-1", "b-2")) {
      LocalCluster.delete(NodeConfig.defaultWitness(cluster, name));
    }
  }

  @Test
  void aNameThatOnlyTheClusterKnowsToBeRevokedIsGivenToNoNode() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(6);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    shell.ok("cp -a c elsewhere");
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.ok("tidemark cert issue --dir elsewhere b-1");
    shell.eventually("tidemark cert revoke --dir elsewhere --name b-1", "revoked at");

    Shell.Result added = shell.run("tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3));

    assertThat(added.output()).contains("b-1 was revoked by name");
    assertThat(added.exitCode()).isNotZero();
    assertThat(Inventory.read(folder.resolve("c")).names()).containsExactly("a-1");
  }

  @Test
  void aMemberThatOnlyTheLogListsIsShownComparedAndRemoved() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(6);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k first", "Committed");

    Inventory inventory = Inventory.read(folder.resolve("c"));
    try (var direct = new Nodes(() -> inventory)) {
      // As a 'member add' that was interrupted before it gave the cluster the address.
      direct.changeMember(ChangeMemberRequest.Kind.ADD, "b-1");
      shell.eventually("tidemark status --dir c", "b-1");
      NodeStatus status = Await.value("a status", PATIENCE, () -> asSent(direct));
      assertThat(status.getReplicasList())
          .as("those that the compare of 0.1.0 waits for")
          .map(Replica::getName)
          .containsExactly("a-1");
    }
    assertThat(shell.run("tidemark cert revoke --dir c --force --name b-1").output())
        .contains("revoke b-1 by serial number");
    Shell.Result compared = shell.run("tidemark compare --dir c");
    assertThat(compared.output()).contains("b-1", "of 2 replicas");
    assertThat(compared.exitCode()).isEqualTo(1);

    assertThat(shell.ok("tidemark member remove --dir c b-1")).contains("b-1 is out");
    assertThat(shell.ok("tidemark member remove --dir c b-1")).contains("not among the members");
    shell.eventually("tidemark compare --dir c", "1 of 1");
  }

  @Test
  void anOldCopyOfTheFolderChangesNoMembersAndNamesWhatItLacks() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(9);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    shell.ok("cp -a c old");
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k first", "Committed");
    String addFirst = "tidemark member add b-1 b=127.0.0.1:" + (port + 3);
    String addSecond = "tidemark member add b-2 b=127.0.0.1:" + (port + 6);
    shell.ok(addFirst + " --dir c");

    Shell.Result refused = shell.run(addSecond + " --dir old");

    assertThat(refused.output()).contains("out of date", "lacks b-1");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(shell.run("tidemark status --dir c").output()).doesNotContain("b-2");
    assertThat(shell.run("tidemark cert rotate a-1 --dir old").output()).contains("it lacks b-1");
    assertThat(folder.resolve("old/a-1/node.pem"))
        .hasSameBinaryContentAs(folder.resolve("c/a-1/node.pem"));
    shell.ok(addFirst + " --dir old");
    assertThat(shell.ok(addSecond + " --dir old")).contains("b-2 is a member");
  }

  @Test
  void anOldCopyOfTheFolderSeesAReplacedMachineAndDoesNotShutItOut() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(12);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k first", "Committed");
    shell.ok("tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3));
    shell.copyWithoutData("c", "old");
    shell.ok("tidemark replace --dir c b-1 127.0.0.1:" + (port + 6));
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/b-1/node.toml"));
    shell.eventually("tidemark get --dir c --node b-1 notes k", "first");

    Pattern answer = Pattern.compile("b-1 +b +follower");
    assertThat(
            shell
                .eventually(
                    "tidemark status --dir old",
                    "an answer of b-1",
                    result -> answer.matcher(result.output()).find())
                .succeeded())
        .doesNotContain("no answer");
    assertThat(shell.ok("tidemark compare --dir old")).contains("2 of 2");
    assertThat(shell.run("tidemark replace --dir old b-1 127.0.0.1:" + (port + 9)).output())
        .contains("b-1 is running");

    Shell.Result promotion =
        shell.eventually(
            "tidemark member promote --dir old b-1",
            "b-1 to have caught up",
            result -> !result.output().contains("b-1 has not caught up"));
    assertThat(promotion.succeeded()).contains("b-1 votes:");
    shell.eventually("tidemark transfer-leader --dir old b-1", "b-1 leads");
    assertThat(shell.ok("tidemark drain --dir old a-1")).contains("a-1 is drained");
  }

  private static Optional<NodeStatus> asSent(Nodes direct) {
    try {
      return Optional.of(
          direct.stub("a-1", PATIENCE).getStatus(StatusRequest.getDefaultInstance()));
    } catch (StatusRuntimeException e) {
      return Optional.empty();
    }
  }

  @Test
  void theOnlyVoterIsRefusedLeaveAtOnce() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(6);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k first", "Committed");
    shell.ok("tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3));

    for (String verb : List.of("member remove a-1", "replace --force a-1 127.0.0.1:" + port)) {
      Shell.Result refused = shell.run("tidemark " + verb + " --dir c");
      assertThat(refused.output()).contains("a-1 is the only voter");
      assertThat(refused.exitCode()).isEqualTo(1);
    }
  }

  @Test
  void oneNodeBecomesThreeAndThenLeavesThoughItLeads() throws IOException {
    var shell = new Shell(folder);
    int port = Ports.find(9);
    shell.ok("tidemark init --dir c --memory 128MiB a=127.0.0.1:" + port);
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/a-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k first", "Committed");

    Inventory first = Inventory.read(folder.resolve("c"));
    client =
        TidemarkClient.builder()
            .identity(
                Path.of(first.ca()), Path.of(first.admin().cert()), Path.of(first.admin().key()))
            .seed(first.node("a-1").url().toString())
            .timeout(Duration.ofMinutes(2))
            .build();

    String add = "tidemark member add --dir c b-1 b=127.0.0.1:" + (port + 3);
    shell.ok(add);
    shell.ok(add);
    shell.ok("tidemark member add --dir c b-2 b=127.0.0.1:" + (port + 6));
    assertThat(shell.run("tidemark member promote --dir c b-1").output())
        .contains("b-1 has not caught up");
    assertThat(shell.ok("tidemark put --dir c notes alone v")).contains("Committed");
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/b-1/node.toml"));
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/b-2/node.toml"));
    shell.eventually("tidemark get --dir c --node b-1 notes k --view committed", "first");
    assertThat(shell.ok("tidemark status --dir c")).containsPattern("b-1 .* non-voter");
    awaitGreetingWithNonVoters(first, List.of("b-1", "b-2"));
    assertThat(
            shell.ok("tidemark feed --dir c --node b-1 --timeout 120 --after 0.0 --count 1 notes"))
        .contains("first");
    shell.eventually("tidemark ledger audit --dir c --node b-1 --full", "balance");

    shell.eventually("tidemark member promote --dir c b-1", "b-1 votes");
    shell.eventually("tidemark member promote --dir c b-2", "b-2 votes");
    shell.eventually("tidemark status --dir c", "1 more failure");
    shell.ok("tidemark cert rotate --dir c b-1");

    assertThat(shell.ok("tidemark member remove --dir c a-1")).contains("fell from 1 to 0");
    shell.ok("tidemark member remove --dir c a-1");
    nodes.getFirst().close();
    // With the rotated certificate, which must be of the same generation for it to count.
    nodes.get(1).close();
    nodes.add(shell.start(Shell.PATIENTLY + "tidemark start c/b-1/node.toml"));
    shell.eventually("tidemark put --dir c notes k second", "Committed");
    assertThat(client.get("notes", Bytes.utf8("k"), View.LINEARIZABLE).value())
        .as("a client that was only ever told of the node that left")
        .hasValueSatisfying(row -> assertThat(row.value()).isEqualTo(Bytes.utf8("second")));
    assertThat(shell.ok("tidemark compare --dir c")).contains("2 of 2");
  }

  private static void awaitGreetingWithNonVoters(Inventory cluster, List<String> expected)
      throws IOException {
    try (var admin = new Nodes(() -> cluster)) {
      var session =
          TidemarkGrpc.newBlockingV2Stub(admin.stub("a-1", PATIENCE).getChannel())
              .withDeadlineAfter(PATIENCE)
              .session();
      List<String> named = List.of();
      while (!named.equals(expected)) {
        named =
            session.read().getWelcome().getReplicasList().stream()
                .filter(Replica::getNonVoter)
                .map(Replica::getName)
                .sorted()
                .toList();
      }
    } catch (StatusException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
