package io.tidemark.cli.user;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.client.Admin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Asks every node how it is. */
@Command(
    name = "status",
    description = "Show whether writes are possible, and how each node is. Exits with 6 if not.")
public final class StatusCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  /** A node waits 2 s for a head that is ahead of it. */
  private static final Duration HEADS_PATIENCE = Duration.ofSeconds(3);

  @Override
  protected Exit run() throws IOException {
    Map<String, NodeStatus> answers = askAll(client(), connection);
    ClusterStatus status = ClusterStatus.of(answers, FolderKey.of(connection));
    TidemarkException doubt = doubtAboutHeads(status);
    if (doubt != null) {
      answers = askAll(client(), connection);
      status = ClusterStatus.of(answers, FolderKey.of(connection));
    }
    print(status, status::text);
    if (doubt != null && doubt.code() == ErrorCode.LOST) {
      remark(doubt);
      return Exit.UNHEALTHY;
    }
    if (status.writable() && connection.direct == null) {
      Optional<String> mismatch = FolderHistory.reconcile(connection.folder, answers.values());
      if (mismatch.isPresent()) {
        remark("tidemark: " + mismatch.get());
        return Exit.UNHEALTHY;
      }
      copyRevocations();
      noteArchivesReach(answers.values());
    }
    return status.takesPayments() ? Exit.OK : Exit.UNHEALTHY;
  }

  /**
   * Why a node does not accept this command's heads, or null. Nodes give their status before they
   * have checked them, so a cluster that has gone back looks sound at first.
   */
  private @Nullable TidemarkException doubtAboutHeads(ClusterStatus status) throws IOException {
    TxId known = client().heads().committed();
    if (known.equals(TxId.ZERO)
        || status.stop() != null
        || (!status.writable() && known.compareTo(status.committed()) <= 0)) {
      return null;
    }
    return client()
        .signedHeadAsync(HEADS_PATIENCE)
        .handle((_, thrown) -> thrown instanceof TidemarkException error ? error : null)
        .join();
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
