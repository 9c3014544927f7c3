package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A write to the server's own tables. */
record OwnWrite(Request request, CompletableFuture<TxId> committed) implements Write {

  /** The serial number is that of whoever asked, or empty. */
  static CompletableFuture<TxId> commit(
      ReplicaService replica, Principal by, String serial, List<Mutation> rows) {
    var write =
        new OwnWrite(
            Request.of(by, new Operation.ServerWrite(rows)).certified(serial),
            new CompletableFuture<>());
    replica.submit(List.of(write));
    return write.committed();
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    if (status == TxStatus.COMMITTED) {
      committed.complete(outcome.id());
    } else {
      refused(TidemarkException.unavailable("the leader changed and undid this; ask again"));
    }
  }

  /** Leaves out the ID, by which a revocation's caller knows that only the archive lacks it. */
  @Override
  public void unknown(TidemarkException reason) {
    refused(new TidemarkException(ErrorCode.UNKNOWN, "this may or may not take effect; repeat it"));
  }

  @Override
  public void refused(TidemarkException reason) {
    committed.completeExceptionally(reason);
  }
}
