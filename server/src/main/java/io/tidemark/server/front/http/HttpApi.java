package io.tidemark.server.front.http;

import com.google.protobuf.Message;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.admission.FairPool;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.server.front.admission.IdentityBudget;
import io.tidemark.server.front.admission.ReservedRoom;
import io.tidemark.server.front.heads.HeadHeaders;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.Source;
import io.tidemark.store.Catalogs;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The HTTPS service. */
public final class HttpApi implements HttpService, CallInterceptor.Protocol {
  static final MediaType JSON_LINES = MediaType.create("application", "x-ndjson");

  /** Writing rows whose objects take this much as JSON takes about a millisecond. */
  private static final long WIDE_REPLY_BYTES = 256 << 10;

  private final Operations operations;
  private final ReplicaService replica;
  private final Catalogs catalogs;

  public HttpApi(Operations operations, ReplicaService replica, Catalogs catalogs) {
    this.catalogs = catalogs;
    this.operations = operations;
    this.replica = replica;
  }

  /** Adds this service behind the gate. */
  public void addTo(ServerBuilder server, CallInterceptor interceptor) {
    server.errorHandler(Responses.TO_MALFORMED);
    server
        .route()
        .pathPrefix("/")
        // A client that is reset while still sending its body would miss an early refusal.
        .requestAutoAbortDelay(Duration.ofSeconds(1))
        .errorHandler(Responses::toThrown)
        .build(interceptor.guard(this, this));
  }

  @Override
  public boolean streamsRequests(ServiceRequestContext context) {
    return false;
  }

  @Override
  public int maxBodyBytes() {
    return Limits.REQUEST_BYTES;
  }

  @Override
  public @Nullable ReservedRoom reserve(
      ServiceRequestContext context, ByteBuffer body, IdentityBudget account) {
    return BodyWeight.reserve(context.rawPath(), body, account);
  }

  @Override
  public HttpResponse refusal(ServiceRequestContext context, TidemarkException error) {
    return Responses.error(context.method(), error);
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    CallContext callContext = CallInterceptor.callContext(context);
    CompletableFuture<HttpResponse> response =
        request.aggregate(context.eventLoop()).thenCompose(whole -> serve(context, whole));
    callContext.keepReservedUntil(response);
    return HttpResponse.of(response);
  }

  private CompletableFuture<HttpResponse> serve(
      ServiceRequestContext context, AggregatedHttpRequest http) {
    int bytes = http.content().length();
    return BodyWeight.isWide(context.rawPath(), bytes)
        ? CompletableFuture.supplyAsync(
                () -> new JsonRequest(context, http), readersUnlessBehind(context))
            .thenComposeAsync(json -> serve(context, json, bytes), context.eventLoop())
        : serve(context, new JsonRequest(context, http), bytes);
  }

  private CompletableFuture<HttpResponse> serve(
      ServiceRequestContext context, JsonRequest json, int bodyBytes) {
    return switch (json.message()) {
      case WriteRequest _ -> calls(context, json, bodyBytes);
      case Request request when json.mayQuoteArguments() ->
          // Finding the catalog may wait for the disk, and a large call takes a while.
          CompletableFuture.supplyAsync(() -> quotedArguments().unquote(request))
              .thenComposeAsync(plain -> exchange(context, json, plain), context.eventLoop())
              .exceptionally(failure -> json.respond(ClientErrors.reply(0, failure)));
      case Request request -> exchange(context, json, request);
      default -> CompletableFuture.completedFuture(stream(context, json));
    };
  }

  private HttpResponse stream(ServiceRequestContext context, JsonRequest json) {
    CallContext callContext = CallInterceptor.callContext(context);
    return switch (json.message()) {
      case FeedRequest feed -> {
        HeadHeaders heads = heads(context);
        Source<FeedPage> pages =
            asked(
                json,
                operations.feed(callContext.caller(), feed),
                page -> page.getTransactionsCount() > 0);
        yield follow(
            callContext,
            json,
            heads.guard(pages, page -> heads.areKept() ? heads.stamp(page) : page),
            Responses::line);
      }
      case EventsRequest events -> {
        HeadHeaders heads = heads(context);
        Source<EventPage> pages =
            asked(
                json,
                operations.events(callContext.caller(), events),
                page -> page.getEventsCount() > 0);
        yield follow(
            callContext,
            json,
            heads.guard(pages, page -> heads.areKept() ? heads.stamp(page) : page),
            json::encode);
      }
      case Object backup ->
          new HttpPump<>(
                  callContext,
                  heads(context)
                      .guard(
                          operations.backup(callContext.caller(), (BackupRequest) backup),
                          chunk -> chunk),
                  MediaType.OCTET_STREAM,
                  chunk -> HttpData.wrap(chunk.getData().toByteArray()))
              .start();
    };
  }

  private QuotedArguments quotedArguments() {
    return QuotedArguments.in(catalogs.latest());
  }

  /** A long list would hold up the event loop, so the caller's readers read it and its replies. */
  private CompletableFuture<HttpResponse> calls(
      ServiceRequestContext context, JsonRequest json, int bodyBytes) {
    HeadHeaders heads = heads(context);
    CallContext callContext = CallInterceptor.callContext(context);
    IntConsumer counted =
        count ->
            callContext.reserveExactly(
                BodyWeight.ofList(bodyBytes, count), count * BodyWeight.LISTED_REPLY_BYTES);
    return CompletableFuture.supplyAsync(
            () -> json.calls(counted, this::quotedArguments), readersUnlessBehind(context))
        .thenComposeAsync(
            calls -> heads.run(calls.requests(), calls.replies(), operations::handle),
            context.eventLoop())
        .thenApplyAsync(json::respond, readersIfAble(context));
  }

  private static Executor readersUnlessBehind(ServiceRequestContext context) {
    return task -> {
      if (!offer(context, task)) {
        throw TidemarkException.overloaded(
            "this identity has more requests waiting than its share of the node",
            Duration.ofMillis(100));
      }
    };
  }

  private static Executor readersIfAble(ServiceRequestContext context) {
    return task -> {
      if (!offer(context, task)) {
        task.run();
      }
    };
  }

  private static boolean offer(ServiceRequestContext context, Runnable task) {
    FairPool.Lane readers = CallInterceptor.callContext(context).caller().account().readers();
    return readers.offer(task, System.nanoTime());
  }

  private static <T> Source<T> asked(JsonRequest json, Source<T> pages, Predicate<T> hasNews) {
    return json.asksForOnePage() ? new OnePage<>(pages, hasNews) : pages;
  }

  private static <T extends Message> HttpResponse follow(
      CallContext call, JsonRequest json, Source<T> pages, Function<T, HttpData> encode) {
    return new HttpPump<>(call, pages, json.typeOfPages(), encode).start();
  }

  private CompletableFuture<HttpResponse> exchange(
      ServiceRequestContext context, JsonRequest json, Request request) {
    return heads(context)
        .run(request, operations::handle)
        .thenCompose(
            reply ->
                Footprint.ofAnswer(reply) - reply.getSerializedSize() >= WIDE_REPLY_BYTES
                    ? CompletableFuture.supplyAsync(
                        () -> json.respond(reply), readersIfAble(context))
                    : CompletableFuture.completedFuture(respond(json, request, reply)));
  }

  private HttpResponse respond(JsonRequest json, Request request, Reply reply) {
    return reply.hasFailure() && request.hasTx()
        ? Responses.statusError(
            Wire.exception(reply.getFailure()), request.getTx(), replica.replicaStatus())
        : json.respond(reply);
  }

  private HeadHeaders heads(ServiceRequestContext context) {
    return new HeadHeaders(operations.heads(), context);
  }
}
