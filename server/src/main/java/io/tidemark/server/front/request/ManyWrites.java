package io.tidemark.server.front.request;

import com.google.common.base.Preconditions;
import io.tidemark.replica.flow.Gate;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;

/**
 * The origin of the writes that came in one HTTP request. Each is handled as a session's is, and
 * the request is answered once all are final, or at a {@link SingleRequest}'s deadline.
 */
public final class ManyWrites extends ReplyChannel {
  /** So that a long list keeps the loop from its other connections for well under a millisecond. */
  private static final int WRITES_PER_TURN = 256;

  private final CallContext callContext;
  private final List<Request> writes;
  private final ManyReplies replies;
  private final BiConsumer<ReplyChannel, Request> handler;
  private final CompletableFuture<List<Reply>> answer = new CompletableFuture<>();
  private final Future<?> deadline;
  private long delayNanos;
  private long resultBytes;
  private volatile boolean isOver;

  private ManyWrites(
      CallContext callContext,
      List<Request> writes,
      ManyReplies replies,
      BiConsumer<ReplyChannel, Request> handler) {
    super(callContext.caller(), callContext.mailbox());
    this.callContext = callContext;
    this.writes = writes;
    this.replies = replies;
    this.handler = handler;
    deadline = mailbox().postLater(this::giveUp, SingleRequest.WRITE_DEADLINE.toNanos());
  }

  /**
   * Gives the handler the writes, which are all that {@code replies} still lacks. The answer
   * arrives on the call context's loop.
   */
  public static CompletableFuture<List<Reply>> run(
      CallContext callContext,
      List<Request> writes,
      ManyReplies replies,
      BiConsumer<ReplyChannel, Request> handler) {
    Preconditions.checkState(callContext.mailbox().loop().inEventLoop(), "not on the visit's loop");
    var many = new ManyWrites(callContext, writes, replies, handler);
    many.startFrom(0);
    many.answerIfComplete();
    return many.answer;
  }

  private void startFrom(int first) {
    int end = Math.min(writes.size(), first + WRITES_PER_TURN);
    for (int i = first; i < end && !isOver; i++) {
      handler.accept(this, writes.get(i));
    }
    if (end < writes.size() && !isOver) {
      var _ = mailbox().postLater(() -> startFrom(end), 0);
    }
  }

  @Override
  public void reply(Reply reply) {
    if (!isOver) {
      callContext.replied(reply);
      replies.add(reply, this::takeRoomForResult);
      answerIfComplete();
    }
  }

  @Override
  public void slowDown(long nanos) {
    delayNanos = Math.max(delayNanos, nanos);
  }

  /** The writes run until the deadline even if their caller hangs up. */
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
    return isOver;
  }

  /** Large results are charged as they come. Until the list is answered, they pause nothing. */
  private boolean takeRoomForResult(int bytes) {
    boolean hasRoom = caller().account().replyBytes().tryTake(bytes);
    resultBytes += hasRoom ? bytes : 0;
    return hasRoom;
  }

  private void giveUp() {
    replies.failTheRest(SingleRequest.notFinal(null));
    answerIfComplete();
  }

  private void answerIfComplete() {
    if (isOver || !replies.areComplete()) {
      return;
    }
    isOver = true;
    deadline.cancel(false);
    callContext.holdOutput(replies.heldBytes());
    caller().account().replyBytes().release(resultBytes);
    if (delayNanos == 0) {
      answer.complete(replies.all());
    } else {
      caller().account().gates().addWait(Gate.PACING, delayNanos);
      var _ = mailbox().postLater(() -> answer.complete(replies.all()), delayNanos);
    }
  }
}
