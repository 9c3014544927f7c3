package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.loopback.Loopback;
import io.tidemark.server.front.http.Responses;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The HTTP server on loopback, which admits requests and makes a {@link Visit} of each. */
final class Gateway implements AutoCloseable {
  static final long ROOM_BYTES = 256 << 20;
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A refusal has no room, and piles up only behind replies that a program does not take. */
  private static final int MOST_UNTAKEN_REFUSALS = 8192;

  private static final int REQUEST_LINE_BYTES = 16 << 10;

  private final AtomicInteger untakenRefusals = new AtomicInteger();
  private final Door door;
  private final Cluster cluster;
  private final HeadSaver heads;
  private final Room room;
  private final Duration usualPatience;
  private final Server server;

  /** Starts to listen. */
  Gateway(int port, Door door, Cluster cluster, HeadSaver heads, Room room, Duration patience)
      throws IOException {
    this.door = door;
    this.cluster = cluster;
    this.heads = heads;
    this.room = room;
    this.usualPatience = patience;
    server =
        Loopback.server(port)
            .workerGroup(Math.min(4, Runtime.getRuntime().availableProcessors()))
            .maxNumConnections(4096)
            .http1MaxInitialLineLength(REQUEST_LINE_BYTES)
            .http2MaxHeaderListSize(2L * REQUEST_LINE_BYTES)
            // Cancelling calls is no offence: what they started keeps its room.
            .http2MaxResetFramesPerWindow(0, 0)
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
    var patience = new Patience(context, usualPatience);
    Reservation reservation;
    try {
      door.require(request.headers());
      // The server undoes only chunking, and hides any other coding, which would be stored.
      if (request.method() == HttpMethod.PUT && request.headers().contentLength() < 0) {
        throw TidemarkException.badRequest("give the value's Content-Length");
      }
      reservation = new Reservation(room, request.headers());
    } catch (TidemarkException refusal) {
      return refuse(context, request, refusal, patience);
    }
    return new Visit(context, reservation, patience, cluster, heads).start(request);
  }

  /** Lets the body pass first, since over HTTP/2 an earlier answer resets the stream. */
  private HttpResponse refuse(
      ServiceRequestContext context,
      HttpRequest request,
      TidemarkException refusal,
      Patience patience) {
    var _ = context.log().whenComplete().thenRun(untakenRefusals::decrementAndGet);
    if (untakenRefusals.incrementAndGet() > MOST_UNTAKEN_REFUSALS) {
      patience.hangUp();
    }
    return HttpResponse.of(
        request
            .subscribe()
            .handle((_, _) -> true)
            .completeOnTimeout(false, 5, TimeUnit.SECONDS)
            .thenApply(_ -> Responses.error(request.method(), refusal)));
  }
}
