package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.ledger.Ledger;
import io.tidemark.server.front.http.CallList;
import io.tidemark.server.front.http.JsonRequest;
import io.tidemark.server.front.http.QuotedArguments;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One admitted request, from its body to its reply. */
final class Visit {
  private static final Application LEDGER = new Ledger();

  private final ServiceRequestContext context;
  private final Reservation reservation;
  private final Patience patience;
  private final Cluster cluster;
  private final HeadSaver heads;

  /** What the client does for it, which goes on if the program hangs up. */
  private CompletableFuture<?> work = CompletableFuture.completedFuture(true);

  Visit(
      ServiceRequestContext context,
      Reservation reservation,
      Patience patience,
      Cluster cluster,
      HeadSaver heads) {
    this.context = context;
    this.reservation = reservation;
    this.patience = patience;
    this.cluster = cluster;
    this.heads = heads;
  }

  HttpResponse start(HttpRequest request) {
    var _ =
        context
            .log()
            .whenComplete()
            .thenComposeAsync(_ -> work, context.eventLoop())
            .whenComplete((_, _) -> reservation.close());
    HttpRequest counted =
        request.peekData(
            piece -> {
              patience.restart();
              reservation.receive(piece);
            });
    return HttpResponse.of(counted.aggregate(context.eventLoop()).thenApply(this::serve));
  }

  private HttpResponse serve(AggregatedHttpRequest http) {
    reservation.forParsing(http.content());
    var json = new JsonRequest(context, http);
    return switch (json.message()) {
      case Request request ->
          respond(
              send(json.mayQuoteArguments() ? quotedArguments().unquote(request) : request),
              json::respond);
      case WriteRequest _ -> {
        CallList calls = json.calls(reservation::forCalls, Visit::quotedArguments);
        yield respond(
            send(calls).thenCompose(_ -> heads.saved()),
            isSaved ->
                isSaved ? json.respond(calls.replies().all()) : json.respond(withheld(true)));
      }
      case EventsRequest events -> {
        reservation.forEvents();
        yield new EventStream(cluster, heads, json, patience).start(events);
      }
      default ->
          throw new TidemarkException(
              ErrorCode.NOT_FOUND, "the gateway serves no feed or backup; ask a node itself");
    };
  }

  private <T> HttpResponse respond(CompletableFuture<T> answer, Function<T, HttpResponse> asJson) {
    patience.pause();
    CompletableFuture<T> answered = answer.whenComplete((_, _) -> patience.restart());
    work = answered.handle((_, _) -> true);
    return HttpResponse.of(answered.thenApplyAsync(asJson, context.eventLoop()));
  }

  /** Any answer may show a commit, as rows, a status or an error. Only "try again" shows none. */
  private CompletableFuture<Reply> send(Request request) {
    return ask(request)
        .thenApply(reply -> reservation.keep(reply, request.hasWrite()))
        .thenCompose(
            reply ->
                reply.hasFailure() && Wire.exception(reply.getFailure()).code().retryable()
                    ? CompletableFuture.completedFuture(reply)
                    : heads
                        .saved()
                        .thenApply(isSaved -> isSaved ? reply : withheld(request.hasWrite())));
  }

  /** Completes once each call has its reply. */
  private CompletableFuture<?> send(CallList calls) {
    CompletableFuture<?>[] answers = new CompletableFuture<?>[calls.requests().size()];
    for (int i = 0; i < answers.length; i++) {
      long tag = calls.requests().get(i).getTag();
      answers[i] =
          ask(calls.requests().get(i))
              .thenAccept(
                  reply ->
                      calls
                          .replies()
                          .add(reservation.keepInList(reply).toBuilder().setTag(tag).build()));
    }
    return CompletableFuture.allOf(answers);
  }

  private CompletableFuture<Reply> ask(Request request) {
    return cluster.send(request).exceptionally(thrown -> ClientErrors.reply(0, thrown));
  }

  private static Reply withheld(boolean wasAWrite) {
    return ClientErrors.reply(0, HeadSaver.withheld(wasAWrite));
  }

  /** Only the nodes know the types of other applications' arguments. */
  private static QuotedArguments quotedArguments() {
    return new QuotedArguments(
        procedure -> Optional.of(LEDGER).filter(_ -> procedure.startsWith(Ledger.NAME + ".")));
  }
}
