package io.tidemark.server.front.http;

import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.CancellationException;
import com.linecorp.armeria.common.HttpData;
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
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The HTTPS service. */
public final class HttpApi implements HttpService, CallInterceptor.Protocol {
  static final MediaType JSON_LINES = MediaType.create("application", "x-ndjson");

  private final Operations operations;
  private final ReplicaService replica;

  public HttpApi(Operations operations, ReplicaService replica) {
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
    return switch (HttpRoutes.parse(target, http.headers(), body)) {
      case FeedRequest feed ->
          new HttpPump<>(
                  callContext,
                  heads(context).guard(operations.feed(callContext.caller(), feed)),
                  JSON_LINES,
                  Responses::line)
              .start();
      case EventsRequest events ->
          new HttpPump<>(
                  callContext,
                  heads(context).guard(operations.events(callContext.caller(), events)),
                  JSON_LINES,
                  new EventLines(quote)::of)
              .start();
      case BackupRequest backup ->
          new HttpPump<>(
                  callContext,
                  operations.backup(callContext.caller(), backup),
                  MediaType.OCTET_STREAM,
                  chunk -> HttpData.wrap(chunk.getData().toByteArray()))
              .start();
      case Object request -> exchange(context, (Request) request, quote);
    };
  }

  private HttpResponse exchange(ServiceRequestContext context, Request request, boolean quote) {
    return HttpResponse.of(
        heads(context)
            .run(request, operations::handle)
            .thenApply(reply -> quote ? NumbersAsStrings.in(reply) : reply)
            .thenApply(reply -> render(context.request().headers(), request, reply)));
  }

  private HeadHeaders heads(ServiceRequestContext context) {
    return new HeadHeaders(operations.heads(), context);
  }

  private HttpResponse render(RequestHeaders headers, Request request, Reply reply) {
    HttpMethod method = headers.method();
    if (!reply.hasFailure()) {
      return reply.hasGet() && method == HttpMethod.GET
          ? Responses.value(
              reply.getGet(), headers.contains("accept", MediaType.OCTET_STREAM.toString()))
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
