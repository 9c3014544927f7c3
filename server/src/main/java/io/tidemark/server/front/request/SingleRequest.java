package io.tidemark.server.front.request;

import com.google.common.base.Preconditions;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.flow.Gate;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.TxReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The origin of a single request: a unary gRPC call or an HTTP request. */
public final class SingleRequest extends ReplyChannel {
  /** Without a majority a write stays Pending, and its caller is then told no more than that. */
  static final Duration WRITE_DEADLINE = Duration.ofSeconds(10);

  private final CallContext callContext;
  private final CompletableFuture<Reply> answer = new CompletableFuture<>();
  private volatile @Nullable TxId issued;
  private @Nullable Future<?> deadline;
  private long delayNanos;

  private @Nullable HeldReply held;

  private SingleRequest(CallContext callContext) {
    super(callContext.caller(), callContext.mailbox());
    this.callContext = callContext;
  }

  /**
   * Gives the request to the handler. The reply, a failure too, arrives on the call context's loop.
   */
  public static CompletableFuture<Reply> run(
      CallContext callContext, Request request, BiConsumer<ReplyChannel, Request> handler) {
    Preconditions.checkState(callContext.mailbox().loop().inEventLoop(), "not on the visit's loop");
    var single = new SingleRequest(callContext);
    if (request.hasWrite() || request.hasRevoke()) {
      single.deadline = callContext.mailbox().postLater(single::giveUp, WRITE_DEADLINE.toNanos());
    }
    handler.accept(single, callContext.withSafeWait(request));
    return single.answer;
  }

  @Override
  public void reply(Reply reply) {
    callContext.replied(reply);
    callContext.holdOutput(Footprint.ofAnswer(reply));
    if (held == null) {
      send(reply);
    } else {
      held.sendOnceSaved(reply);
    }
  }

  private void send(Reply reply) {
    cancelDeadline();
    if (delayNanos == 0) {
      answer.complete(reply);
    } else {
      var _ = mailbox().postLater(() -> answer.complete(reply), delayNanos);
    }
  }

  @Override
  public void liftDeadline() {
    mailbox().post(this::cancelDeadline);
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  @Override
  public void issued(TxId id) {
    issued = id;
  }

  @Override
  public void answeredPending(TxId id) {
    if (!answer.isDone()) {
      held = new HeldReply(callContext, id, this::send);
    }
  }

  @Override
  public void settled(TxReply status) {
    if (held != null) {
      held.settled(status);
    }
  }

  @Override
  public void requireOwnWrites(TxId version, ReadOptions options) {
    callContext.requireOwnWrites(version, options);
  }

  @Override
  public void slowDown(long nanos) {
    delayNanos = nanos;
    if (nanos > 0) {
      caller().account().gates().addWait(Gate.PACING, nanos);
    }
  }

  @Override
  public boolean takesNoCredit() {
    return true;
  }

  @Override
  public void countPosted(long bytes) {
    callContext.countPosted(bytes);
  }

  @Override
  public boolean fillsItsShare() {
    return callContext.fillsItsShare();
  }

  @Override
  public boolean hasReserved(FairBudget.Share budget, long bytes) {
    return callContext.hasReserved(budget, bytes);
  }

  @Override
  public boolean isGone() {
    // A write has a deadline, and runs until then even if its caller hangs up.
    return answer.isDone() || (deadline == null && callContext.hasEnded());
  }

  @Override
  public boolean isSingle() {
    return true;
  }

  private void giveUp() {
    Reply reply = ClientErrors.reply(0, notFinal(issued));
    if (held != null) {
      held.release(reply);
    }
    answer.complete(reply);
  }

  /** What a write is told at its deadline, with its ID if it has one. */
  static TidemarkException notFinal(@Nullable TxId id) {
    String message =
        "the write is not final after %d s and may still take effect; %s"
            .formatted(
                WRITE_DEADLINE.toSeconds(),
                id == null
                    ? "send it again with the same request ID"
                    : "ask for the status of "
                        + id
                        + ", or send it again with the same request ID");
    return new TidemarkException(ErrorCode.UNKNOWN, message, Duration.ZERO, id);
  }
}
