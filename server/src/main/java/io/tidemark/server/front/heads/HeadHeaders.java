package io.tidemark.server.front.heads;

import com.google.common.base.Splitter;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.util.AsciiString;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.server.front.heads.GivenHeads.Signed;
import io.tidemark.server.front.heads.GivenHeads.Unsigned;
import io.tidemark.server.front.heads.ShownHeads.Finding;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.ManyReplies;
import io.tidemark.server.front.request.ManyWrites;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.server.front.request.SingleRequest;
import io.tidemark.server.front.request.Source;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The heads of one HTTPS request or gRPC call, which travel in two headers in both directions. A
 * client that sends back whatever it last got in each does the right thing.
 */
public final class HeadHeaders {
  private static final AsciiString UNSIGNED = AsciiString.cached("tidemark-head");
  private static final AsciiString SIGNED = AsciiString.cached("tidemark-signed-head");
  private static final Splitter LIST = Splitter.on(',').trimResults().omitEmptyStrings();

  private final GivenHeads given;
  private final ServiceRequestContext context;
  private final CallContext callContext;
  private final List<CarriedHead> shown;
  private final CompletableFuture<List<Finding>> findings;
  private volatile boolean saysLost;
  private volatile boolean signsPages;
  private volatile @Nullable Signed toldSigned;

  /** Begins to check what the call shows. Throws if a header holds something else. */
  public HeadHeaders(Heads heads, ServiceRequestContext context) {
    this.context = context;
    given = heads.given();
    callContext = CallInterceptor.callContext(context);
    RequestHeaders headers = context.request().headers();
    if (headers.contains(UNSIGNED) || headers.contains(SIGNED)) {
      shown =
          ShownHeads.parse(
              Stream.of(UNSIGNED, SIGNED)
                  .flatMap(name -> headers.getAll(name).stream())
                  .flatMap(LIST::splitToStream)
                  .toList());
      findings =
          heads
              .shown()
              .check(callContext.caller().account(), shown)
              .thenApply(found -> requireReached(heads.shown(), found));
    } else {
      shown = List.of();
      findings = CompletableFuture.completedFuture(List.of());
    }
    signsPages = shown.stream().anyMatch(CarriedHead::isSigned);
  }

  private List<Finding> requireReached(ShownHeads checker, List<Finding> found) {
    TidemarkException refusal = checker.notReached(shown, found);
    if (refusal != null) {
      throw refusal;
    }
    return found;
  }

  /** Whether the caller has shown a head, and so keeps them. */
  public boolean areKept() {
    return !shown.isEmpty();
  }

  /** As {@link SingleRequest#run}, once the heads have passed. */
  public CompletableFuture<Reply> run(Request request, BiConsumer<ReplyChannel, Request> handler) {
    Supplier<CompletableFuture<Reply>> run = () -> SingleRequest.run(callContext, request, handler);
    return (ShownHeads.mustWait(request) ? oncePassed(run) : run.get())
        .handle(
            (reply, thrown) -> {
              answer(request.hasHead(), thrown == null ? Wire.calledCommitted(reply) : TxId.ZERO);
              return thrown == null ? reply : ClientErrors.reply(request.getTag(), thrown);
            });
  }

  /** As {@link ManyWrites#run}, once the heads have passed. If they do not, no write runs. */
  public CompletableFuture<List<Reply>> run(
      List<Request> writes, ManyReplies replies, BiConsumer<ReplyChannel, Request> handler) {
    return oncePassed(() -> ManyWrites.run(callContext, writes, replies, handler))
        .whenComplete(
            (all, thrown) -> answer(false, newestCommitted(thrown == null ? all : List.of())));
  }

  private static TxId newestCommitted(List<Reply> replies) {
    return replies.stream().map(Wire::calledCommitted).max(TxId::compareTo).orElse(TxId.ZERO);
  }

  /** Has the pages bring signed heads, as they do anyway for a caller that shows one. */
  public HeadHeaders signingPages() {
    signsPages = true;
    return this;
  }

  /** Adds heads to a page that has just been made. */
  public FeedPage stamp(FeedPage page) {
    FeedPage.Builder stamped = page.toBuilder().setHead(token());
    untoldSigned().ifPresent(stamped::setSignedHead);
    return stamped.build();
  }

  public EventPage stamp(EventPage page) {
    EventPage.Builder stamped = page.toBuilder().setHead(token());
    untoldSigned().ifPresent(stamped::setSignedHead);
    return stamped.build();
  }

  private Optional<String> untoldSigned() {
    Signed signed = signsPages ? given.signed() : null;
    if (signed == null || signed.equals(toldSigned)) {
      return Optional.empty();
    }
    toldSigned = signed;
    return Optional.of(signed.token());
  }

  private String token() {
    Unsigned unsigned = given.unsigned();
    return unsigned == null ? "" : unsigned.token();
  }

  /** The source, giving nothing until the heads have passed, and then each part with its stamp. */
  public <T> Source<T> guard(Source<T> source, UnaryOperator<T> stamp) {
    return new Source<>() {
      private boolean started;

      @Override
      public CompletableFuture<Optional<T>> next() {
        CompletableFuture<Optional<T>> part = started ? source.next() : first();
        return part.thenApply(made -> made.map(stamp));
      }

      private CompletableFuture<Optional<T>> first() {
        started = true;
        return oncePassed(source::next).whenComplete((_, _) -> answer(false, TxId.ZERO));
      }

      @Override
      public void close() {
        source.close();
      }
    };
  }

  private <T> CompletableFuture<T> oncePassed(Supplier<CompletableFuture<T>> next) {
    if (shown.isEmpty()) {
      return next.get();
    }
    return findings
        .handleAsync(
            (_, _) -> findings.join().indexOf(Finding.GIVEN_UP), callContext.mailbox()::post)
        .thenCompose(
            givenUp -> {
              if (givenUp >= 0) {
                saysLost = true;
                throw ShownHeads.lost(
                    shown.get(givenUp).head(),
                    "the cluster was recovered or restored to a point before it. To go on, show"
                        + " the heads in this reply's headers");
              }
              return next.get();
            });
  }

  /** A signed head is long, so it goes only to a client that asks, or shows an older one. */
  private void answer(boolean asksForSigned, TxId calledCommitted) {
    Unsigned unsigned = given.unsigned();
    if (unsigned == null || !mayReplaceShown()) {
      return;
    }
    context.setAdditionalResponseHeader(UNSIGNED, unsigned.tokenReaching(calledCommitted));
    Signed signed = asksForSigned || !shown.isEmpty() ? given.signed() : null;
    if (signed != null && (asksForSigned || replacesAShownOne(signed))) {
      context.setAdditionalResponseHeader(SIGNED, signed.token());
    }
  }

  /** A head that was given up is replaced only by the reply that says so. */
  private boolean mayReplaceShown() {
    return findings.state() == Future.State.SUCCESS
        && (saysLost || !findings.resultNow().contains(Finding.GIVEN_UP));
  }

  private boolean replacesAShownOne(Signed signed) {
    for (int i = 0; i < shown.size(); i++) {
      boolean isOlder = shown.get(i).head().id().compareTo(signed.id()) < 0;
      if (shown.get(i).isSigned()
          && (isOlder || findings.resultNow().get(i) != Finding.CONTAINED)) {
        return true;
      }
    }
    return false;
  }
}
