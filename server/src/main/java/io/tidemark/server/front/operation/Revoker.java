package io.tidemark.server.front.operation;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.txn.Mutation;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's revocations and the table alike, by committing those that a recovery has lost. */
public final class Revoker {
  private static final Logger LOG = LoggerFactory.getLogger(Revoker.class);
  private static final int ROWS_PER_WRITE = 500;

  private final Principal self;
  private final ReplicaService replica;
  private final Revocations revocations;
  private CompletableFuture<?> inFlight = Tasks.now();

  public Revoker(String node, ReplicaService replica, Revocations revocations) {
    self = new Principal(node, Role.NODE);
    this.replica = replica;
    this.revocations = revocations;
  }

  /**
   * Commits an administrator's word that no revocation is missing. The answer is empty if no
   * recovery waits for that. Any thread.
   */
  public CompletableFuture<Optional<TxId>> confirm(Principal administrator, String serial) {
    // Procedures read the table, so a revoked bank's grants end only once its row is back.
    if (!replica.replicaStatus().serving() || !revocations.missing(1).isEmpty()) {
      throw TidemarkException.unavailable(
          "the known revocations are not all Committed yet; ask again");
    }
    List<Mutation> rows =
        revocations.owedConfirmations().stream()
            .map(key -> Revocations.rowOf(key, administrator))
            .toList();
    return rows.isEmpty()
        ? CompletableFuture.completedFuture(Optional.empty())
        : OwnWrite.commit(replica, administrator, serial, rows).thenApply(Optional::of);
  }

  /** Call it several times a second, from one thread at a time. It reads the store. */
  public void refresh() {
    boolean isIdle = inFlight.isDone();
    ReplicaStatus replicaStatus = replica.replicaStatus();
    revocations.refresh(replicaStatus.committed());
    if (replicaStatus.serving()) {
      revocations.setComplete(true);
    }
    // A node that has not caught up may only have yet to read the rows.
    if (!isIdle || !replicaStatus.serving() || !replica.hasLease()) {
      return;
    }
    List<String> lost = revocations.missing(ROWS_PER_WRITE);
    if (!lost.isEmpty()) {
      inFlight =
          OwnWrite.commit(
              replica, self, "", lost.stream().map(key -> Revocations.rowOf(key, self)).toList());
      var _ =
          inFlight.thenAcceptAsync(
              id -> LOG.warn("Committed at {} what a recovery put in force: {}", id, lost));
    }
  }
}
