package io.tidemark.cli.operate;

import io.tidemark.admin.Await;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.server.placement.NodeRegister;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Stores that a node is drained, or no longer, and waits until the node acts on that. */
@Command(
    name = "drain",
    description = "Move the leadership and the clients off a node. It goes on voting.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Mixin FolderOption folder = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Parameters(paramLabel = "NODE")
  String node = "";

  @Option(names = "--undo", description = "Put the node back into service.")
  boolean undo;

  @Override
  public Integer call() throws IOException {
    Inventory cluster = folder.cluster();
    try (var nodes = admin.connect(cluster)) {
      NodeStatus leader = nodes.awaitStatus(nodes.awaitLeader());
      if (!nodes.members().contains(node)) {
        throw new IllegalArgumentException(
            "no node '%s'; the nodes are %s".formatted(node, nodes.members()));
      }
      List<String> others =
          leader.getReplicasList().stream()
              .filter(each -> !each.getNonVoter())
              .map(Replica::getName)
              .filter(name -> !name.equals(node) && !leader.getDrainedList().contains(name))
              .filter(nodes.members()::contains)
              .toList();
      if (!undo && nodes.statuses(others).isEmpty()) {
        throw new IllegalStateException(
            "no other voter could take over, as each is down or drained; nothing was done");
      }
      nodes.call("the drain", NodeRegister.DRAIN, new NodeRegister.Draining(node, !undo));
      String state = node + (undo ? " is in service" : " is drained");
      Unfinished.after(state, () -> awaitEffect(nodes, others));
      System.out.println(state);
      if (!undo && leader.getFailuresSurvivable() == 0) {
        System.err.println("tidemark: warning: the cluster survives no further voter's stop now");
      }
    }
    return 0;
  }

  private void awaitEffect(Nodes nodes, List<String> others) {
    if (!undo) {
      var _ = nodes.awaitLeader(others);
    }
    Await.until(
        node + " to hear of it",
        PATIENCE,
        () ->
            nodes
                .status(node)
                .map(own -> own.getDrainedList().contains(node) != undo)
                .orElse(true));
  }
}
