package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.pace.Pacer;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.TxRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Questions about a transaction's status. They take no thread and no part in the write path. */
final class TxStatuses {
  /** A wait is answered as a plain question would be, once the ID is final or after this. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);

  private final ReplicaService replica;

  TxStatuses(ReplicaService replica) {
    this.replica = replica;
  }

  CompletableFuture<TxReply> status(ReplyChannel origin, TxRequest request) {
    TxId id = Wire.txId(request.getTxid());
    if (id.equals(TxId.ZERO)) {
      throw TidemarkException.about(
          ErrorCode.NOT_FOUND, id, id + " is the empty store, not a transaction");
    }
    // Waiting is what a client should do in place of polling, so it keeps the higher pace.
    boolean waits = request.getWaitUntilFinal() && replica.replicaStatus().finalStatus(id) == null;
    IdentityBudget account = origin.caller().account();
    Pacer pacer = origin.isSingle() && !waits ? account.singlePolls() : account.polls();
    origin.slowDown(pacer.delayNanos(System.nanoTime()));
    CompletableFuture<TxStatus> status =
        request.getWaitUntilFinal()
            ? Tasks.within(LONGEST_WAIT, replica.whenFinal(id))
                .handle((_, _) -> id)
                .thenCompose(replica::status)
            : replica.status(id);
    return status.thenApply(
        known ->
            TxReply.newBuilder().setTxid(request.getTxid()).setStatus(Wire.status(known)).build());
  }
}
