package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TxRequest;

/**
 * Waits, without a deadline, for the final status of one of the client's writes. The session that
 * answered the write pushes it; a request is sent only if that session is lost or left.
 */
final class Watch extends Operation<TxStatus> {
  final TxId id;
  private final OwnWrites ownWrites;

  Watch(TxId id, OwnWrites ownWrites) {
    super(Route.NEARBY, 0);
    this.id = id;
    this.ownWrites = ownWrites;
  }

  @Override
  Request.Builder request() {
    return Request.newBuilder()
        .setTx(TxRequest.newBuilder().setTxid(Wire.version(id)).setWaitUntilFinal(true));
  }

  @Override
  TxStatus result(Reply reply, Link from) {
    TxStatus status = Wire.status(reply.getTx().getStatus());
    switch (status) {
      case COMMITTED -> ownWrites.committed(id);
      case INVALID -> ownWrites.invalid(id);
      case PENDING -> throw TidemarkException.unavailable(id + " is still Pending");
    }
    return status;
  }
}
