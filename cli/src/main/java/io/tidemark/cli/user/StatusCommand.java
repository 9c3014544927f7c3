package io.tidemark.cli.user;

import io.tidemark.client.Admin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.config.FoundingPermit;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;

/** Asks every node how it is. */
@Command(
    name = "status",
    description = "Show whether writes are possible, and how each node is. Exits with 6 if not.")
public final class StatusCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  @Override
  protected Exit run() throws IOException {
    ClusterStatus status = ClusterStatus.of(askAll(client(), connection), FolderKey.of(connection));
    print(status, status::text);
    if (status.writable() && connection.direct == null) {
      spendPermits();
      copyRevocations();
    }
    return status.writable() ? Exit.OK : Exit.UNHEALTHY;
  }

  /**
   * The administrator's folder keeps a copy of each node's founding permit. Installed again on
   * wiped machines, they would found an empty cluster in silence.
   */
  private void spendPermits() throws IOException {
    for (String node : connection.folder.cluster().names()) {
      Path config = connection.folder.path().resolve(node).resolve("node.toml");
      FoundingPermit permit = FoundingPermit.beside(config);
      if (permit.isUnspent()) {
        permit.spend();
      }
    }
  }

  /** The status of each node that answers, by name. */
  static Map<String, NodeStatus> askAll(TidemarkClient client, Connection connection) {
    Admin admin = client.admin();
    NodeStatus first = admin.status();
    Map<String, NodeStatus> answers = new ConcurrentHashMap<>(Map.of(first.getNode(), first));
    if (connection.node == null) {
      List<CompletableFuture<Void>> asked = new ArrayList<>();
      for (Replica replica : first.getReplicasList()) {
        asked.add(
            admin
                .statusAsync(replica.getName(), PATIENCE)
                .thenAccept(answer -> answers.put(replica.getName(), answer)));
      }
      // A node that does not answer is part of the status, not an error.
      asked.forEach(answer -> answer.handle((_, _) -> true).join());
    }
    return answers;
  }
}
