package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.admission.Contention;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Origin;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.WriteReply;

/**
 * An admitted write's claim on its caller's budget, and what the caller has been told so far: one
 * reply, and after a Pending one the final status. Only the origin's loop may use it.
 */
final class Ticket {
  private final Origin origin;
  private final long tag;
  private final Operation operation;
  private final long bytes;
  private final Tally tally;
  private boolean answered;

  Ticket(Origin origin, long tag, Operation operation, long bytes, Tally tally) {
    this.origin = origin;
    this.tag = tag;
    this.operation = operation;
    this.bytes = bytes;
    this.tally = tally;
  }

  void pending(WriteReply.Builder reply) {
    answered = true;
    send(reply.setStatus(Status.STATUS_PENDING));
  }

  void settled(WriteReply.Builder reply, Status status) {
    if (answered) {
      release();
      origin.settled(TxReply.newBuilder().setTxid(reply.getTxid()).setStatus(status).build());
      return;
    }
    if (status == Status.STATUS_INVALID) {
      reply.clearResult().clearDeclined();
    }
    Runnable answer = () -> send(reply.setStatus(status));
    if (origin.isForwarded() || !contention().holdsWinner(operation, later(answer))) {
      finish(answer);
    }
  }

  void failed(TidemarkException error) {
    if (answered) {
      release();
      return;
    }
    // A run that is sent back comes again as a request, so nothing has failed yet.
    Runnable answer =
        operation instanceof Operation.Shipped && error.code() == ErrorCode.CONFLICT
            ? () -> origin.reply(Failures.reply(tag, error))
            : () -> tally.fail(origin, tag, error);
    // Only the node that faces the client holds a reply back.
    if (origin.isForwarded()
        || error.code() != ErrorCode.CONFLICT
        || !contention().holdsLoser(operation, later(answer), this::schedule)) {
      finish(answer);
    }
  }

  private void schedule(Runnable task, long delayNanos) {
    var _ = origin.mailbox().postLater(task, delayNanos);
  }

  private Runnable later(Runnable answer) {
    return () -> origin.mailbox().post(() -> finish(answer));
  }

  private void finish(Runnable answer) {
    release();
    answer.run();
  }

  private Contention contention() {
    return origin.caller().account().contention();
  }

  private void send(WriteReply.Builder reply) {
    origin.reply(Reply.newBuilder().setTag(tag).setWrite(reply).build());
  }

  private void release() {
    origin.caller().account().writeBytes().release(bytes);
  }
}
