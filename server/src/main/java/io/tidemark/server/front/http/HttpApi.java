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
import io.tidemark.server.front.admission.FairBudget;
import io.tidemark.server.front.admission.FairPool;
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
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** The HTTPS service. */
public final class HttpApi implements HttpService, CallInterceptor.Protocol {
  static final MediaType JSON_LINES = MediaType.create("application", "x-ndjson");

  /** What a call of a list takes as objects, with its reply. Its text may be a tenth of that. */
  private static final long LISTED_CALL_BYTES = 1024;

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
  public HttpResponse refusal(ServiceRequestContext context, TidemarkException error) {
    return Responses.error(context.method(), error);
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    return HttpResponse.of(
        request.aggregate(context.eventLoop()).thenApply(whole -> serve(context, whole)));
  }

  private HttpResponse serve(ServiceRequestContext context, AggregatedHttpRequest http) {
    CallContext callContext = CallInterceptor.callContext(context);
    var json = new JsonRequest(context, http);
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
      case BackupRequest backup ->
          new HttpPump<>(
                  callContext,
                  heads(context)
                      .guard(operations.backup(callContext.caller(), backup), chunk -> chunk),
                  MediaType.OCTET_STREAM,
                  chunk -> HttpData.wrap(chunk.getData().toByteArray()))
              .start();
      case WriteRequest _ -> calls(context, json);
      case Request request when json.mayQuoteArguments() ->
          // Finding the catalog may wait for the disk, and a large call takes a while.
          HttpResponse.of(
              CompletableFuture.supplyAsync(() -> quotedArguments().unquote(request))
                  .handleAsync(
                      (plain, failure) ->
                          failure == null
                              ? exchange(context, json, plain)
                              : json.respond(ClientErrors.reply(0, failure)),
                      context.eventLoop()));
      case Object request -> exchange(context, json, (Request) request);
    };
  }

  private QuotedArguments quotedArguments() {
    return QuotedArguments.in(catalogs.latest());
  }

  /** A long list would hold up the event loop, so the caller's readers read it and its replies. */
  private HttpResponse calls(ServiceRequestContext context, JsonRequest json) {
    HeadHeaders heads = heads(context);
    CallContext callContext = CallInterceptor.callContext(context);
    FairPool.Lane readers = callContext.caller().account().readers();
    Executor unlessBehind =
        task -> {
          if (!readers.offer(task, System.nanoTime())) {
            throw TidemarkException.overloaded(
                "this identity has more requests waiting than its share of the node",
                Duration.ofMillis(100));
          }
        };
    Executor inAnyCase =
        task -> {
          if (!readers.offer(task, System.nanoTime())) {
            task.run();
          }
        };
    FairBudget.Share buffers = callContext.caller().account().bufferBytes();
    var charged = new AtomicLong();
    IntConsumer admit =
        count -> {
          if (!buffers.tryTake(count * LISTED_CALL_BYTES)) {
            throw TidemarkException.overloaded(
                "this identity has more calls in lists than its share of the node; none of these has run",
                Duration.ofMillis(500));
          }
          charged.set(count * LISTED_CALL_BYTES);
        };
    return HttpResponse.of(
        CompletableFuture.supplyAsync(() -> json.calls(admit, this::quotedArguments), unlessBehind)
            .thenComposeAsync(
                calls -> {
                  callContext.holdOutput(calls.replies().heldBytes());
                  return heads.run(calls.requests(), calls.replies(), operations::handle);
                },
                context.eventLoop())
            .thenApplyAsync(json::respond, inAnyCase)
            .whenComplete((_, _) -> buffers.release(charged.get())));
  }

  private static <T> Source<T> asked(JsonRequest json, Source<T> pages, Predicate<T> hasNews) {
    return json.asksForOnePage() ? new OnePage<>(pages, hasNews) : pages;
  }

  private static <T extends Message> HttpResponse follow(
      CallContext call, JsonRequest json, Source<T> pages, Function<T, HttpData> encode) {
    return new HttpPump<>(call, pages, json.typeOfPages(), encode).start();
  }

  private HttpResponse exchange(ServiceRequestContext context, JsonRequest json, Request request) {
    return HttpResponse.of(
        heads(context)
            .run(request, operations::handle)
            .thenApply(
                reply ->
                    reply.hasFailure() && request.hasTx()
                        ? Responses.statusError(
                            Wire.exception(reply.getFailure()),
                            request.getTx(),
                            replica.replicaStatus())
                        : json.respond(reply)));
  }

  private HeadHeaders heads(ServiceRequestContext context) {
    return new HeadHeaders(operations.heads(), context);
  }
}
