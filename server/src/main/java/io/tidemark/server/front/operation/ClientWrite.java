package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.Contention;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.metrics.ProcedureMeters;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.TxReply;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;

/**
 * A client's write. It decides nothing: it turns what the proposer says into one reply, and after a
 * Pending one the final status, on the origin's loop. It holds its bytes of the budget until then.
 */
final class ClientWrite implements Write {
  private final ReplyChannel origin;
  private final long tag;
  private final Request request;
  private final Wait wait;

  /** Whether the client sees to it that its reads include this write. */
  private final boolean untracked;

  private final long bytes;
  private final ReplicaService replica;
  private final RequestCounts tally;
  private final ProcedureMeters meters;
  private final long arrivalNanos = System.nanoTime();
  private boolean answered;

  /** Throws if the request is malformed. */
  ClientWrite(
      ReplyChannel origin,
      io.tidemark.wire.v1.Request message,
      long bytes,
      ReplicaService replica,
      RequestCounts tally,
      ProcedureMeters meters) {
    WriteRequest write = message.getWrite();
    this.origin = origin;
    this.tag = message.getTag();
    this.request =
        WriteRequests.parse(origin.caller().principal(), write).certified(origin.caller().serial());
    this.untracked = write.getUntracked();
    this.bytes = bytes;
    this.replica = replica;
    this.tally = tally;
    this.meters = meters;
    if (write.getWait() == io.tidemark.wire.v1.Wait.WAIT_PENDING) {
      wait = Wait.PENDING;
    } else {
      wait = write.getAheadOfReads() ? Wait.FINAL_AHEAD_OF_READS : Wait.FINAL;
    }
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public Wait waitsFor() {
    return wait;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public boolean abandoned() {
    return origin.isGone();
  }

  @Override
  public boolean isBackedUp() {
    return !origin.caller().account().bufferBytes().isWithinShare();
  }

  @Override
  public Runnable wakeUp() {
    return origin.mailbox().wakeUp();
  }

  @Override
  public void started() {
    origin.writeStarted();
  }

  @Override
  public void issued(TxId id) {
    origin.issued(id);
  }

  @Override
  public void pending(Outcome.Applied outcome) {
    post(
        outcome,
        () -> {
          answered = true;
          if (!untracked) {
            origin.answeredPending(outcome.id());
          }
          reply(outcome, Status.STATUS_PENDING);
        });
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    post(outcome, () -> finish(outcome, Wire.status(status)));
  }

  @Override
  public void refused(TidemarkException reason) {
    origin.mailbox().leave(() -> finish(replica.replicaStatus().finalForm(reason)));
  }

  /** A large result counts as an untaken reply already while it waits for the loop. */
  private void post(Outcome.Applied outcome, Runnable answer) {
    int resultBytes = outcome.result().body().length();
    if (resultBytes < CallContext.UNIT_BYTES) {
      origin.mailbox().leave(answer);
    } else {
      origin.mailbox().postReply(origin.caller(), resultBytes, answer);
    }
  }

  private void finish(Outcome.Applied outcome, Status status) {
    if (status == Status.STATUS_COMMITTED) {
      countCommitted(outcome.result());
    }
    if (answered) {
      release();
      origin.settled(
          TxReply.newBuilder().setTxid(Wire.version(outcome.id())).setStatus(status).build());
      return;
    }
    Runnable answer = () -> reply(outcome, status);
    if (!contention().holdsWinner(request.operation(), later(answer))) {
      release();
      answer.run();
    }
  }

  private void countCommitted(Result result) {
    long waitNanos = System.nanoTime() - arrivalNanos;
    tally.identities().committed(request.caller(), result instanceof Result.Declined, waitNanos);
    meters.committed(
        request.operation() instanceof Operation.Call call && !result.equals(Result.CANCELLED)
            ? call.procedure()
            : ProcedureMeters.NO_PROCEDURE,
        waitNanos);
  }

  private void finish(TidemarkException error) {
    if (error.code() != ErrorCode.UNKNOWN) {
      tally.identities().refused(request.caller());
    }
    if (!answered && request.operation() instanceof Operation.Call call) {
      meters.refused(call.procedure(), error.code());
    }
    Runnable answer =
        answered ? () -> origin.cannotSettle(error) : () -> tally.fail(origin, tag, error);
    if (error.code() != ErrorCode.CONFLICT
        || !contention().holdsLoser(request.operation(), later(answer), this::schedule)) {
      release();
      answer.run();
    }
  }

  private void reply(Outcome.Applied outcome, Status status) {
    // A cancelled request ID answers for any name, even one that no procedure has.
    if (request.operation() instanceof Operation.Call call
        && !outcome.result().equals(Result.CANCELLED)) {
      meters.answered(call.procedure(), outcome.result() instanceof Result.Declined);
    }
    WriteReply.Builder reply =
        status == Status.STATUS_INVALID
            ? WriteReply.newBuilder().setTxid(Wire.version(outcome.id()))
            : WriteReplies.describe(outcome);
    reply.setStatus(status).setDuplicate(outcome.duplicate());
    origin.reply(Reply.newBuilder().setTag(tag).setWrite(reply).build());
  }

  private void schedule(Runnable task, long delayNanos) {
    var _ = origin.mailbox().postLater(task, delayNanos);
  }

  /** For a reply that is held back, and let go on any thread. */
  private Runnable later(Runnable answer) {
    return () ->
        origin
            .mailbox()
            .post(
                () -> {
                  release();
                  answer.run();
                });
  }

  private Contention contention() {
    return origin.caller().account().contention();
  }

  private void release() {
    origin.caller().account().writeBytes().release(bytes);
  }
}
