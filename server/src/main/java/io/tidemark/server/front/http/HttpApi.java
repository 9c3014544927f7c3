package io.tidemark.server.front.http;

import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.front.heads.HeadHeaders;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.server.front.request.RequestIdHeader;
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
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The HTTPS service. */
public final class HttpApi implements HttpService, CallInterceptor.Protocol {
  static final MediaType JSON_LINES = MediaType.create("application", "x-ndjson");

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
    server.errorHandler(
        new ServerErrorHandler() {
          @Override
          public @Nullable HttpResponse onServiceException(
              ServiceRequestContext context, Throwable thrown) {
            return null;
          }

          @Override
          public @Nullable AggregatedHttpResponse onProtocolViolation(
              ServiceConfig config,
              @Nullable RequestHeaders headers,
              HttpStatus status,
              @Nullable String description,
              @Nullable Throwable cause) {
            return status.equals(HttpStatus.BAD_REQUEST) ? Responses.malformed(description) : null;
          }
        });
    server
        .route()
        .pathPrefix("/")
        // A client that is reset while still sending its body would miss an early refusal.
        .requestAutoAbortDelay(Duration.ofSeconds(1))
        .errorHandler(HttpApi::refuse)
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
    return error(context.method(), error);
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    return HttpResponse.of(
        request.aggregate(context.eventLoop()).thenApply(whole -> serve(context, whole)));
  }

  private HttpResponse serve(ServiceRequestContext context, AggregatedHttpRequest http) {
    CallContext callContext = CallInterceptor.callContext(context);
    var body = UnsafeByteOperations.unsafeWrap(http.content().array());
    var target = new Target(context.rawPath());
    boolean quote = NumbersAsStrings.areAskedFor(context.path(), target);
    Message message = HttpRoutes.parse(target, http.headers(), body);
    if (!context.sessionProtocol().isMultiplex()
        && message instanceof Request request
        && !request.getWrite().getCancel()) {
      RequestIdHeader.refuseQuestionMarks(Wire.bytes(request.getWrite().getRequestId()));
    }
    return switch (message) {
      case FeedRequest feed -> {
        HeadHeaders heads = heads(context);
        Source<FeedPage> pages =
            asked(
                target,
                operations.feed(callContext.caller(), feed),
                page -> page.getTransactionsCount() > 0);
        yield follow(
            callContext,
            target,
            heads.guard(pages, page -> heads.areKept() ? heads.stamp(page) : page),
            Responses::line);
      }
      case EventsRequest events -> {
        HeadHeaders heads = heads(context);
        var lines = new EventLines(quote);
        Source<EventPage> pages =
            asked(
                target,
                operations.events(callContext.caller(), events),
                page -> page.getEventsCount() > 0);
        yield follow(
            callContext,
            target,
            heads.guard(pages, page -> heads.areKept() ? heads.stamp(page) : page),
            target.asksForOnePage() ? lines::asOneObject : lines::of);
      }
      case BackupRequest backup ->
          new HttpPump<>(
                  callContext,
                  heads(context)
                      .guard(operations.backup(callContext.caller(), backup), chunk -> chunk),
                  MediaType.OCTET_STREAM,
                  chunk -> HttpData.wrap(chunk.getData().toByteArray()))
              .start();
      case Request request when quote && (request.hasQuery() || request.getWrite().hasCall()) ->
          // Finding the catalog may wait for the disk, and a large call takes a while.
          HttpResponse.of(
              CompletableFuture.supplyAsync(
                      () -> NumbersAsStrings.unquote(request, catalogs.latest()))
                  .handleAsync(
                      (plain, failure) ->
                          failure == null
                              ? exchange(context, plain, true)
                              : refuse(context, request, failure),
                      context.eventLoop()));
      case Object request -> exchange(context, (Request) request, quote);
    };
  }

  private HttpResponse refuse(ServiceRequestContext context, Request request, Throwable failure) {
    Reply reply =
        Reply.newBuilder().setFailure(Wire.failure(ClientErrors.explain(failure))).build();
    return render(context.request().headers(), request, reply);
  }

  private static <T> Source<T> asked(Target target, Source<T> pages, Predicate<T> hasNews) {
    return target.asksForOnePage() ? new OnePage<>(pages, hasNews) : pages;
  }

  private static <T extends Message> HttpResponse follow(
      CallContext call, Target target, Source<T> pages, Function<T, HttpData> encode) {
    MediaType type = target.asksForOnePage() ? MediaType.JSON : JSON_LINES;
    return new HttpPump<>(call, pages, type, encode).start();
  }

  private HttpResponse exchange(ServiceRequestContext context, Request request, boolean quote) {
    return HttpResponse.of(
        heads(context)
            .run(request, operations::handle)
            .thenApply(reply -> quote ? NumbersAsStrings.in(reply) : reply)
            .thenApply(reply -> render(context.request().headers(), request, reply)));
  }

  /** JSON is the default, so it also wins where the header has only a wildcard for both. */
  private static boolean prefersBareValue(RequestHeaders headers) {
    return headers.contains(HttpHeaderNames.ACCEPT)
        && MediaType.OCTET_STREAM.equals(
            headers.accept().stream()
                .filter(type -> type.qualityFactor() > 0)
                .map(MediaType::withoutParameters)
                .filter(type -> MediaType.JSON.is(type) || MediaType.OCTET_STREAM.is(type))
                .findFirst()
                .orElse(null));
  }

  private HeadHeaders heads(ServiceRequestContext context) {
    return new HeadHeaders(operations.heads(), context);
  }

  private HttpResponse render(RequestHeaders headers, Request request, Reply reply) {
    HttpMethod method = headers.method();
    if (!reply.hasFailure()) {
      return reply.hasGet() && method == HttpMethod.GET
          ? Responses.value(reply.getGet(), prefersBareValue(headers))
          : Responses.success(reply);
    }
    TidemarkException error = Wire.exception(reply.getFailure());
    return request.hasTx()
        ? Responses.statusError(error, request.getTx(), replica.replicaStatus())
        : error(method, error);
  }

  /** Answers a request that failed before it reached an operation. */
  private static @Nullable HttpResponse refuse(ServiceRequestContext context, Throwable thrown) {
    return switch (Exceptions.peel(thrown)) {
      case TidemarkException error -> error(context.method(), error);
      case HttpStatusException status when status.getCause() != null ->
          refuse(context, status.getCause());
      case ClosedStreamException _, CancellationException _, HttpStatusException _ -> null;
      case Throwable unexpected -> error(context.method(), ClientErrors.explain(unexpected));
    };
  }

  private static HttpResponse error(HttpMethod method, TidemarkException error) {
    return method == HttpMethod.GET ? Responses.error(error) : Responses.writeError(error);
  }
}
