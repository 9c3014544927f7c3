package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.server.front.admission.Credit;
import io.tidemark.server.front.admission.Job;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.request.Failures;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.replica.Finals;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Standing;
import io.tidemark.store.txn.Operation;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.WriteReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write on a node that does not lead. It asks the leader for the ID alone and then follows the ID
 * here, so the reply outlives the leader. It is not ahead of this node's own reads unless the
 * client allows that, which spares it the wait for the entry to arrive and be applied.
 */
final class ForwardedWrite implements Job {
  /** How long a forwarding node waits to apply a write before it stops holding the reply. */
  private static final Duration APPLY_DEADLINE = Duration.ofSeconds(5);

  private static final int SHIPPED_ARGUMENT_BYTES = 8 << 10;

  private final ReplicaService replica;
  private final Forwarder forwarder;
  private final Origin origin;
  private final Request request;
  private final io.tidemark.store.txn.Request parsed;
  private final Ticket ticket;
  private final Finals finals;
  private final boolean wantsPending;

  ForwardedWrite(
      ReplicaService replica,
      Forwarder forwarder,
      Origin origin,
      Request request,
      io.tidemark.store.txn.Request parsed,
      Ticket ticket,
      Finals finals,
      boolean wantsPending) {
    this.replica = replica;
    this.forwarder = forwarder;
    this.origin = origin;
    this.request = request;
    this.parsed = parsed;
    this.ticket = ticket;
    this.finals = finals;
    this.wantsPending = wantsPending;
  }

  /** The request, if running it here may spare the leader work. A large one would not ship. */
  io.tidemark.store.txn.@Nullable Request call() {
    return parsed.operation() instanceof Operation.Call call
            && call.arguments().length() <= SHIPPED_ARGUMENT_BYTES
        ? parsed
        : null;
  }

  /** Sends this node's run of the call, or the request itself if there is none. */
  void send(Standing standing, byte @Nullable [] run) {
    Credit credit = origin.caller().account().credit();
    credit.sent();
    then(
        run == null
            ? forwarder.forward(standing, origin, request)
            : forwarder.ship(standing, origin, run),
        reply -> {
          credit.answered();
          follow(reply.getWrite().toBuilder());
        },
        error -> {
          credit.answered();
          if (run != null && error.code() == ErrorCode.CONFLICT) {
            forwarder.pauseShipping();
            send(replica.standing(), null);
          } else {
            ticket.failed(error);
          }
        });
  }

  private void follow(WriteReply.Builder reply) {
    TxId id = Wire.txId(reply.getTxid());
    origin.issued(id);
    if (reply.getStatus() == Status.STATUS_INVALID) {
      ticket.settled(reply, Status.STATUS_INVALID);
    } else if (!wantsPending && request.getWrite().getAheadOfReads()) {
      if (reply.getStatus() == Status.STATUS_COMMITTED) {
        ticket.settled(reply, Status.STATUS_COMMITTED);
      } else {
        finals.awaitAhead(id, status -> ticket.settled(reply, Wire.status(status)));
      }
    } else if (wantsPending && reply.getStatus() == Status.STATUS_PENDING) {
      then(
          Tasks.within(APPLY_DEADLINE, replica.whenVisible(id)),
          _ -> {
            if (replica.standing().finalStatus(id) == null) {
              ticket.pending(reply);
            }
            settle(id, reply);
          },
          error -> lost(id, reply, error));
    } else {
      settle(id, reply);
    }
  }

  private void settle(TxId id, WriteReply.Builder reply) {
    finals.await(id, status -> ticket.settled(reply, Wire.status(status)));
  }

  /** The write has an ID, so no error from here on may say that it was refused. */
  private void lost(TxId id, WriteReply.Builder reply, TidemarkException error) {
    if (error.code() == ErrorCode.ROLLED_BACK) {
      ticket.settled(reply, Status.STATUS_INVALID);
    } else {
      String message = "the write is " + id + ", but this node has not received it; ask another";
      ticket.failed(TidemarkException.about(ErrorCode.UNKNOWN, id, message));
    }
  }

  private <T> void then(
      CompletableFuture<T> future, Consumer<T> next, Consumer<TidemarkException> otherwise) {
    var _ =
        future.whenCompleteAsync(
            (value, thrown) -> {
              if (thrown == null) {
                next.accept(value);
              } else {
                otherwise.accept(Failures.explain(thrown));
              }
            },
            origin.mailbox()::post);
  }
}
