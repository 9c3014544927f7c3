package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TxRequest;
import java.time.Duration;

/**
 * Waits, without a deadline, for the final status of one of the client's writes. The session that
 * answered the write pushes it; a request is sent only if that session is lost or left.
 */
final class Watch extends Operation<TxStatus> {
  final TxId id;
  private final Dispatcher dispatcher;

  Watch(TxId id, Dispatcher dispatcher) {
    super(Route.NEARBY, 0);
    this.id = id;
    this.dispatcher = dispatcher;
  }

  @Override
  Request.Builder request() {
    return Request.newBuilder()
        .setTx(TxRequest.newBuilder().setTxid(Wire.version(id)).setWaitUntilFinal(true));
  }

  @Override
  TxStatus result(Reply reply, Link from) {
    return learn(id, reply, true, dispatcher);
  }

  /** Takes note of the answer to a question about any ID. */
  static TxStatus learn(TxId id, Reply reply, boolean untilFinal, Dispatcher dispatcher) {
    TxStatus status = Wire.status(reply.getTx().getStatus());
    if (status == TxStatus.COMMITTED) {
      dispatcher.committed(id);
    } else if (status == TxStatus.INVALID) {
      dispatcher.ownWrites().invalid(id);
    } else if (untilFinal) {
      throw TidemarkException.unavailable(id + " is still Pending");
    }
    return status;
  }

  @Override
  void failed(TidemarkException error) {
    super.failed(error);
    if (!error.code().retryable()) {
      dispatcher
          .ownWrites()
          .unanswerable(id, TidemarkException.about(error.code(), id, error.getMessage()));
    }
  }

  /** The write has an ID, so no error may say that it had no effect. */
  @Override
  TidemarkException verdict(TidemarkException error) {
    return error.code() == ErrorCode.LOST
        ? error
        : new TidemarkException(
            ErrorCode.UNKNOWN,
            "%s may or may not be Committed; ask for its status (%s)"
                .formatted(id, error.getMessage()),
            Duration.ZERO,
            id);
  }

  @Override
  boolean isUpkeep() {
    return true;
  }

  /** The client's reads need the status once a node accepts it again. */
  @Override
  boolean outlastsRefusal() {
    return true;
  }
}
