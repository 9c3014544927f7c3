package io.tidemark.server.front.operation;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.List;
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

  public Revoker(String node, Sources sources) {
    self = new Principal(node, Role.NODE);
    replica = sources.replica();
    revocations = sources.revocations();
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
                  replica,
                  self,
                  "",
                  lost.stream().map(key -> Revocations.rowOf(key, self)).toList())
              .thenAcceptAsync(
                  id -> LOG.warn("Committed at {} what a recovery put in force: {}", id, lost));
    }
  }
}
