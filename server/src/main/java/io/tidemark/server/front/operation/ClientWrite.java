package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.answer.WriteCall;
import io.tidemark.replica.flow.Delay;
import io.tidemark.replica.flow.Gate;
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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries what the proposer says of a client's write to the origin's loop, where its {@link
 * WriteCall} tells the client. It counts the write, and holds its bytes of the budget until then.
 */
final class ClientWrite implements Write, Runnable {
  private final ReplyChannel origin;
  private final WriteCall call;

  private final long bytes;
  private final ReplicaService replica;
  private final RequestCounts tally;
  private final ProcedureMeters meters;
  private final long arrivalNanos = System.nanoTime();

  // The proposer sets these, and then leaves this write itself in the loop's mailbox.
  private Outcome.@Nullable Applied settled;
  private TxStatus status = TxStatus.PENDING;
  private @Nullable Delay delay;

  ClientWrite(
      ReplyChannel origin,
      WriteCall call,
      long bytes,
      ReplicaService replica,
      RequestCounts tally,
      ProcedureMeters meters) {
    this.origin = origin;
    this.call = call;

    this.bytes = bytes;
    this.replica = replica;
    this.tally = tally;
    this.meters = meters;
  }

  @Override
  public Request request() {
    return call.request();
  }

  @Override
  public Wait waitsFor() {
    return call.waitsFor();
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
    return origin.fillsItsShare();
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
  public void delayed(Delay stages) {
    delay = stages;
  }

  @Override
  public void pending(Outcome.Applied outcome) {
    handOver(
        outcome,
        () -> {
          countAnswered(outcome.result());
          call.tellPending(outcome);
        });
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus finalStatus) {
    settled = outcome;
    status = finalStatus;
    if (finalStatus == TxStatus.INVALID) {
      tally.invalidReplies().found(outcome.id().term());
    }
    handOver(outcome, this);
  }

  @Override
  public void refused(TidemarkException reason) {
    origin
        .mailbox()
        .leave(
            () -> {
              if (reason.code() != ErrorCode.CONFLICT
                  || !contention()
                      .holdsLoser(operation(), later(() -> fail(reason)), this::schedule)) {
                fail(reason);
              }
            });
  }

  /** Tells the final status, on the loop. */
  @Override
  public void run() {
    Outcome.Applied outcome = Objects.requireNonNull(settled);
    if (!call.wasToldPending()) {
      countAnswered(outcome.result());
    }
    long waitNanos = System.nanoTime() - arrivalNanos;
    if (status == TxStatus.COMMITTED) {
      countCommitted(outcome.result(), waitNanos);
    }
    tally.notes().settled(request(), outcome, status, waitNanos, delay);
    if (call.wasToldPending()
        || !(operation() instanceof Operation.Commit)
        || !contention().holdsWinner(operation(), outcome, later(() -> finish(outcome)))) {
      finish(outcome);
    }
  }

  /** A large result counts as an untaken reply already while it waits for the loop. */
  private void handOver(Outcome.Applied outcome, Runnable answer) {
    int resultBytes = outcome.result().body().length();
    if (resultBytes < CallContext.UNIT_BYTES) {
      origin.mailbox().leave(answer);
    } else {
      origin.mailbox().postCounted(origin::countPosted, resultBytes, answer);
    }
  }

  private void finish(Outcome.Applied outcome) {
    release();
    call.tellSettled(outcome, status);
    if (status == TxStatus.INVALID) {
      tally.invalidReplies().told(outcome.id().term());
    }
  }

  private void fail(TidemarkException error) {
    release();
    tally.notes().failed(request(), error, System.nanoTime() - arrivalNanos, delay);
    if (error.code() != ErrorCode.UNKNOWN) {
      tally.identities().refused(request().caller());
    }
    if (!call.wasToldPending()) {
      tally.countFailure(origin, error);
      if (operation() instanceof Operation.Call called) {
        meters.refused(called.procedure(), error.code());
      }
    }
    call.tellFailed(error);
  }

  private void countAnswered(Result result) {
    String procedure = procedureThatGave(result);
    if (procedure != null) {
      meters.answered(procedure, result instanceof Result.Declined);
    }
  }

  private void countCommitted(Result result, long waitNanos) {
    tally.identities().committed(request().caller(), result instanceof Result.Declined, waitNanos);
    meters.committed(
        Objects.requireNonNullElse(procedureThatGave(result), ProcedureMeters.NO_PROCEDURE),
        waitNanos);
  }

  /** A cancelled request ID answers for any name, even one that no procedure has. */
  private @Nullable String procedureThatGave(Result result) {
    return operation() instanceof Operation.Call called && !result.equals(Result.CANCELLED)
        ? called.procedure()
        : null;
  }

  private void schedule(Runnable task, long delayNanos) {
    var _ = origin.mailbox().postLater(task, delayNanos);
  }

  /** For a reply that is held back, and let go on any thread. */
  private Runnable later(Runnable answer) {
    long heldNanos = System.nanoTime();
    return () -> {
      replica.writeFlow().gates().addWait(Gate.CONFLICTS, System.nanoTime() - heldNanos);
      origin.mailbox().post(answer);
    };
  }

  private Operation operation() {
    return request().operation();
  }

  private Contention contention() {
    return origin.caller().account().contention();
  }

  private void release() {
    origin.caller().account().writeBytes().release(bytes);
  }
}
