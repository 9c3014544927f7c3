package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.AggregatedHttpRequest;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.cli.loopback.Loopback;
import io.tidemark.client.Relay;
import io.tidemark.client.TidemarkClient;
import io.tidemark.ledger.Ledger;
import io.tidemark.server.front.http.CallList;
import io.tidemark.server.front.http.JsonRequest;
import io.tidemark.server.front.http.QuotedArguments;
import io.tidemark.server.front.http.Responses;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The HTTP server on loopback, which gives each request that passes the door to the client. */
final class Gateway implements AutoCloseable {
  private static final long ROOM_BYTES = 256 << 20;

  /** What a request, and each call in a list, is counted as beyond its own bytes. */
  private static final int REQUEST_BYTES = 32 << 10;

  private static final int CALL_BYTES = 2 << 10;

  private static final Application LEDGER = new Ledger();

  private final Room room = new Room(ROOM_BYTES);
  private final Door door;
  private final TidemarkClient client;
  private final Relay relay;
  private final HeadSaver heads;
  private final Duration timeout;
  private final Server server;

  /** Starts to listen. */
  Gateway(int port, Door door, TidemarkClient client, HeadSaver heads, Duration timeout)
      throws IOException {
    this.door = door;
    this.client = client;
    this.relay = client.relay();
    this.heads = heads;
    this.timeout = timeout;
    server =
        Loopback.server(port)
            .workerGroup(Math.min(4, Runtime.getRuntime().availableProcessors()))
            .maxNumConnections(4096)
            .http1MaxInitialLineLength(16 << 10)
            // The client has the deadlines, and knows what to say at them.
            .requestTimeoutMillis(0)
            .maxRequestLength(0)
            .idleTimeout(Duration.ofMinutes(5))
            .unloggedExceptionsReportInterval(Duration.ZERO)
            .disableServerHeader()
            .errorHandler(Responses.TO_MALFORMED)
            .route()
            .pathPrefix("/")
            // A client that is reset while still sending its body would miss an early refusal.
            .requestAutoAbortDelay(Duration.ofSeconds(1))
            .errorHandler(Responses::toThrown)
            .build(this::receive)
            .build();
    Loopback.start(server, port);
  }

  String url() {
    return Loopback.urlOf(server);
  }

  void awaitEnd() throws InterruptedException {
    server.blockUntilShutdown();
  }

  @Override
  public void close() {
    server.close();
  }

  private HttpResponse receive(ServiceRequestContext context, HttpRequest request) {
    door.require(request.headers());
    // The server undoes only chunking, and hides any other transfer coding, which would be stored.
    if (request.method() == HttpMethod.PUT && request.headers().contentLength() < 0) {
      throw TidemarkException.badRequest("give the value's Content-Length");
    }
    Room.Lease lease = room.new Lease();
    var _ = context.log().whenComplete().thenRun(lease::close);
    lease.take(REQUEST_BYTES);
    var received = new AtomicLong();
    HttpRequest counted =
        request.peekData(
            data -> {
              Limits.require(
                  "the body's size so far",
                  received.addAndGet(data.length()),
                  Limits.REQUEST_BYTES);
              lease.take(data.length());
            });
    return HttpResponse.of(
        counted.aggregate(context.eventLoop()).thenApply(whole -> serve(context, whole, lease)));
  }

  private HttpResponse serve(
      ServiceRequestContext context, AggregatedHttpRequest http, Room.Lease lease) {
    var json = new JsonRequest(context, http);
    return switch (json.message()) {
      case Request request ->
          HttpResponse.of(
              send(json.mayQuoteArguments() ? quotedArguments().unquote(request) : request, lease)
                  .thenApplyAsync(json::respond, context.eventLoop()));
      case WriteRequest _ -> {
        CallList calls =
            json.calls(count -> lease.take((long) CALL_BYTES * count), Gateway::quotedArguments);
        yield HttpResponse.of(
            send(calls, lease)
                .thenApplyAsync(_ -> json.respond(calls.replies().all()), context.eventLoop()));
      }
      case EventsRequest events -> {
        lease.take(EventStream.BYTES);
        yield new EventStream(client, heads, json, timeout).start(events);
      }
      default ->
          throw new TidemarkException(
              ErrorCode.NOT_FOUND, "the gateway serves no feed or backup; ask a node itself");
    };
  }

  private CompletableFuture<Reply> send(Request request, Room.Lease lease) {
    return ask(request)
        .thenCompose(
            reply -> {
              lease.count(reply.getSerializedSize());
              return Wire.calledCommitted(reply).equals(TxId.ZERO)
                  ? CompletableFuture.completedFuture(reply)
                  : heads.saved().thenApply(_ -> reply);
            });
  }

  /** Completes once each call has its reply. */
  private CompletableFuture<?> send(CallList calls, Room.Lease lease) {
    lease.take(calls.replies().heldBytes());
    CompletableFuture<?>[] answers = new CompletableFuture<?>[calls.requests().size()];
    for (int i = 0; i < answers.length; i++) {
      long tag = calls.requests().get(i).getTag();
      answers[i] =
          ask(calls.requests().get(i))
              .thenAccept(reply -> calls.replies().add(reply.toBuilder().setTag(tag).build()));
    }
    return CompletableFuture.allOf(answers)
        .thenRun(() -> lease.count(calls.replies().heldBytes()))
        .thenCompose(_ -> heads.saved());
  }

  private CompletableFuture<Reply> ask(Request request) {
    return relay.send(request).exceptionally(thrown -> ClientErrors.reply(0, thrown));
  }

  /** Only the nodes know the types of other applications' arguments. */
  private static QuotedArguments quotedArguments() {
    return new QuotedArguments(
        procedure -> Optional.of(LEDGER).filter(_ -> procedure.startsWith(Ledger.NAME + ".")));
  }
}
