package io.tidemark.sim;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A write in a cluster whose history forks, which {@link History} cannot follow. */
record UnjudgedWrite(Request request, CompletableFuture<TxId> committed) implements Write {
  /** Completes with the write's ID once it is Committed, and fails on any other answer. */
  static CompletableFuture<TxId> commit(Node node, Request request) {
    var write = new UnjudgedWrite(request, new CompletableFuture<>());
    node.now(() -> node.service().submit(List.of(write)));
    return write.committed;
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    if (status == TxStatus.COMMITTED) {
      committed.complete(outcome.id());
    } else {
      committed.completeExceptionally(ReplicaStatus.rolledBack(outcome.id()));
    }
  }

  @Override
  public void refused(TidemarkException reason) {
    committed.completeExceptionally(reason);
  }
}
