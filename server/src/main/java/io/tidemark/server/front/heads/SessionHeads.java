package io.tidemark.server.front.heads;

import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.heads.GivenHeads.Signed;
import io.tidemark.server.front.heads.GivenHeads.Unsigned;
import io.tidemark.server.front.heads.ShownHeads.Finding;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.HeadsChecked;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The heads of one session. It holds requests, in order, while the heads that the client has shown
 * are checked, and adds the node's own to what the session sends. Belongs to the session's loop.
 */
public final class SessionHeads {
  private static final int MAX_SHOWN_CHARS = 64 << 10;

  private enum State {
    PASSED,
    CHECKING,
    FAILED
  }

  private final Heads heads;
  private final ReplyChannel session;
  private final BiConsumer<ReplyChannel, Request> handler;
  private final Runnable flushSoon;

  /** Each counts against its identity's share, as it will once it runs. */
  private final Queue<Request> held = new ArrayDeque<>();

  private State state = State.PASSED;

  /** Whether the last check that ended passed. Replies still leave while the next one runs. */
  private boolean hasPassed;

  private boolean takesHeads;
  private boolean owesAgreedHead;
  private long number;
  private List<CarriedHead> shown = List.of();
  private long checks;
  private @Nullable HeadsChecked answer;

  private @Nullable Unsigned toldUnsigned;
  private @Nullable Signed toldSigned;

  public SessionHeads(
      Heads heads,
      ReplyChannel session,
      BiConsumer<ReplyChannel, Request> handler,
      Runnable flushSoon) {
    this.heads = heads;
    this.session = session;
    this.handler = handler;
    this.flushSoon = flushSoon;
  }

  /** Begins to check these heads in place of any before. Throws if they are not heads. */
  public void show(long number, List<String> tokens) {
    long chars = tokens.stream().mapToLong(String::length).sum();
    Limits.require("the size of the heads shown", chars, MAX_SHOWN_CHARS);
    shown = ShownHeads.parse(tokens);
    this.number = number;
    takesHeads = true;
    session.slowDown(
        session.caller().account().polls().delayNanos(tokens.size(), System.nanoTime()));
    check();
  }

  /** Runs the request, now or once the heads have passed, or fails it. */
  public void handle(Request request) {
    if (state == State.PASSED || !ShownHeads.mustWait(request)) {
      handler.accept(session, request);
    } else if (budget(request).tryTake(cost(request))) {
      held.add(request);
      if (state == State.FAILED) {
        check();
      }
    } else {
      refuse(
          request,
          TidemarkException.overloaded(
              "too many requests wait for this client's heads to be checked",
              Duration.ofMillis(100)));
    }
  }

  /** Has the next message carry the newest head that a majority has signed. */
  public void oweAgreedHead() {
    owesAgreedHead = true;
    session.slowDown(session.caller().account().reports().delayNanos(System.nanoTime()));
  }

  public boolean hasAnswer() {
    return answer != null;
  }

  /** Adds what is new to a message that has its replies already. */
  @SuppressWarnings("ReferenceEquality") // Each head is made once, and a repeat would do no harm.
  public void addTo(ServerMessage.Builder message) {
    if (owesAgreedHead) {
      owesAgreedHead = false;
      heads.receipts().endorsedHead().map(Wire::bytes).ifPresent(message::setAgreedHead);
    }
    if (!takesHeads) {
      return;
    }
    if (answer != null) {
      message.setHeadsChecked(answer);
      answer = null;
    }
    if (message.getRepliesCount() + message.getFinalsCount() > 0) {
      Unsigned unsigned = heads.given().unsigned();
      if (unsigned != null && unsigned != toldUnsigned) {
        message.setHead(unsigned.token());
        toldUnsigned = unsigned;
      }
    }
    Signed signed = hasPassed ? heads.given().signed() : null;
    Signed told = toldSigned;
    if (signed != null && signed != told) {
      message.setSignedHead(signed.start());
      if (told == null || !told.keyLine().equals(signed.keyLine())) {
        message.setHeadKey(signed.keyLine());
      }
      toldSigned = signed;
    }
  }

  private void check() {
    long check = ++checks;
    state = State.CHECKING;
    CompletableFuture<List<Finding>> findings =
        heads.shown().check(session.caller().account(), shown);
    Runnable finish =
        () -> {
          if (check == checks) {
            finish(findings);
          }
        };
    if (findings.isDone()) {
      finish.run();
    } else {
      var _ = findings.whenComplete((_, _) -> session.mailbox().post(finish));
    }
  }

  private void finish(CompletableFuture<List<Finding>> findings) {
    HeadsChecked.Builder checked = HeadsChecked.newBuilder().setNumber(number);
    boolean isOnTheirBranch = !findings.isCompletedExceptionally();
    TidemarkException refusal =
        isOnTheirBranch
            ? heads.shown().notReached(shown, findings.resultNow())
            : ClientErrors.explain(findings.exceptionNow());
    if (refusal == null) {
      describe(findings.resultNow(), checked);
    } else {
      checked.setFailure(Wire.failure(refusal));
    }
    hasPassed = refusal == null;
    state = hasPassed ? State.PASSED : State.FAILED;
    answer = checked.build();
    for (Request request = held.poll(); request != null; request = held.poll()) {
      budget(request).release(cost(request));
      if (refusal != null && !(isOnTheirBranch && heads.shown().isAboutACommit(request))) {
        refuse(request, refusal);
      } else if (!session.isGone()) {
        handler.accept(session, request);
      }
    }
    flushSoon.run();
  }

  private void describe(List<Finding> findings, HeadsChecked.Builder checked) {
    Unsigned own = heads.given().unsigned();
    checked.setEpoch(own == null ? "" : own.head().epoch().toString());
    for (int i = 0; i < findings.size(); i++) {
      switch (findings.get(i)) {
        case GIVEN_UP -> checked.addGivenUp(i);
        case REVOKED -> checked.addRevoked(i);
        case CONTAINED, NOT_REACHED -> {}
      }
    }
  }

  private void refuse(Request request, TidemarkException error) {
    session.slowDown(session.caller().account().refusals().delayNanos(System.nanoTime()));
    session.reply(ClientErrors.reply(request.getTag(), error));
  }

  private FairBudget.Share budget(Request request) {
    return session.caller().account().budgetFor(request.hasWrite());
  }

  private long cost(Request request) {
    return Footprint.of(request, session.caller().account());
  }
}
