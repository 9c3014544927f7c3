package io.tidemark.cli.operate;

import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.admin.RemoteFounding;
import io.tidemark.admin.UnreportedActs;
import io.tidemark.api.history.HistoryId;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Begins a cluster's history, on the disks that its nodes are waiting with. */
@Command(
    name = "found",
    description = {
      "Found a new or restored cluster, once all of its nodes run.",
      "The order names each node's disk, and is useless on any other. Repeating the command is safe."
    })
public final class FoundCommand implements Callable<Integer> {
  /** For the first election and commit, and for the others to copy a small restored state. */
  private static final Duration LEAST_WAIT_TO_SERVE = Duration.ofMinutes(2);

  @Mixin FolderOption folder = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for every node to answer (${DEFAULT-VALUE}).")
  double timeoutSeconds = 30;

  @Override
  public Integer call() throws IOException {
    if (!(timeoutSeconds > 0 && timeoutSeconds <= 1e6)) {
      throw new IllegalArgumentException(
          "--timeout must be above 0, and at most 1,000,000 seconds");
    }
    Inventory inventory = folder.cluster();
    ClusterFolder cluster = ClusterFolder.open(folder.path());
    try (Nodes nodes = admin.connect(inventory)) {
      switch (new RemoteFounding(cluster, nodes, timeout()).run()) {
        case RemoteFounding.AwaitsStart() ->
            System.out.println(
                "No node answers. Their data folders on this machine hold the order already, so start"
                    + " the nodes on those.");
        case RemoteFounding.FoundedBefore(HistoryId history) -> {
          awaitService(nodes, history);
          System.out.printf("The cluster is founded already, as history %s.%n", history);
        }
        case RemoteFounding.Delivered(FoundingOrder order) -> {
          awaitService(nodes, order.history());
          cluster.pin().pin(order.history());
          System.out.printf("Founded history %s, %s.%n", order.history(), beginning(order));
          Unfinished.after(
              "The cluster is founded", () -> new UnreportedActs(folder.path()).tryDeliver(nodes));
        }
      }
    }
    return 0;
  }

  private Duration timeout() {
    return Duration.ofMillis((long) (timeoutSeconds * 1000));
  }

  private static String beginning(FoundingOrder order) {
    FoundingOrder.Restore restore = order.restore();
    return restore == null
        ? "which begins empty"
        : "which goes on from %s, as restored on %s".formatted(restore.mark(), restore.node());
  }

  private void awaitService(Nodes nodes, HistoryId history) throws Unfinished {
    Unfinished.after(
        "Every node has history " + history,
        () -> {
          try {
            Await.until(
                "every node to serve",
                timeout().plus(LEAST_WAIT_TO_SERVE),
                () -> waiting(nodes).isEmpty());
          } catch (Await.Timeout e) {
            throw new IllegalStateException(waiting(nodes), e);
          }
        });
  }

  /** What each node that does not serve yet is waiting for. */
  private static String waiting(Nodes nodes) {
    var statuses = nodes.statuses(nodes.names());
    NodeStatus silent = NodeStatus.newBuilder().setLimitedBy("no answer").build();
    return nodes.names().stream()
        .filter(node -> !serves(statuses.getOrDefault(node, silent)))
        .map(node -> node + ": " + statuses.getOrDefault(node, silent).getLimitedBy())
        .collect(Collectors.joining("; "));
  }

  private static boolean serves(NodeStatus status) {
    return status.getConfirmed() && status.getWritable();
  }
}
