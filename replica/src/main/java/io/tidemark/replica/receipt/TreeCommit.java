package io.tidemark.replica.receipt;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A transaction that receipts need. It is harmless to repeat, and its future fails unless it is
 * Committed.
 */
record TreeCommit(Request request, CompletableFuture<TxId> done) implements Write {
  /** The future may complete on the core thread. */
  static CompletableFuture<TxId> commit(ReplicaService replica, Principal as, Operation operation) {
    var write = new TreeCommit(Request.of(as, operation), new CompletableFuture<>());
    replica.submit(List.of(write));
    return write.done;
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    if (status == TxStatus.COMMITTED) {
      done.complete(outcome.id());
    } else {
      refused(TidemarkException.unavailable("the leader has changed; ask again"));
    }
  }

  @Override
  public void refused(TidemarkException reason) {
    done.completeExceptionally(
        reason.code() == ErrorCode.UNKNOWN
            ? TidemarkException.unavailable(reason.getMessage())
            : reason);
  }
}
