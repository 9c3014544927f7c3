package io.tidemark.cli.console;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.file.FileService;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.loopback.Loopback;
import io.tidemark.cli.loopback.Token;
import io.tidemark.cli.user.ClusterWatch;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Serves the page to anybody on this machine, and the cluster's figures only to whoever shows the
 * token. That lies in the address's fragment, which a browser sends to no server. It is no cookie,
 * since a browser would send that to every other port of this machine too.
 */
final class ConsoleServer implements AutoCloseable {
  private static final String PLOTS = "META-INF/resources/webjars/uplot/1.6.30/dist";
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

  private final Token token = Token.random();
  private final Semaphore explanations = new Semaphore(4);
  private final ScheduledExecutorService looker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("console").factory());
  private final ClusterWatch watch;
  private final Server server;

  /** Null while looking fails, so that the page never takes old figures for new ones. */
  private volatile @Nullable Bytes glance;

  /** Starts to listen. */
  ConsoleServer(int port, ClusterWatch watch) throws IOException {
    this.watch = watch;
    glance = watch.look();
    ClassLoader loader = ConsoleServer.class.getClassLoader();
    server =
        Loopback.server(port)
            .workerGroup(1)
            .maxNumConnections(64)
            .maxRequestLength(1024)
            .requestTimeout(Duration.ofMinutes(1))
            .disableServerHeader()
            .setHeader("content-security-policy", POLICY)
            .setHeader("x-content-type-options", "nosniff")
            .setHeader("cross-origin-resource-policy", "same-origin")
            .setHeader("cache-control", "no-store")
            .service("/glance", guarded(this::glance))
            .service("/explain", guarded(this::explain))
            .serviceUnder("/plots", FileService.of(loader, PLOTS))
            .serviceUnder("/", FileService.of(loader, "console"))
            .build();
    Loopback.start(server, port);
    long millis = ClusterWatch.PERIOD.toMillis();
    var _ = looker.scheduleWithFixedDelay(this::look, millis, millis, MILLISECONDS);
  }

  URI address() {
    return URI.create(Loopback.urlOf(server) + "/#" + token.text());
  }

  void awaitEnd() throws InterruptedException {
    server.blockUntilShutdown();
  }

  @Override
  public void close() {
    looker.shutdownNow();
    server.close();
  }

  private void look() {
    try {
      glance = watch.look();
    } catch (RuntimeException e) {
      glance = null;
      LoggerFactory.getLogger(ConsoleServer.class).warn("The console cannot see the cluster", e);
    }
  }

  private HttpService guarded(HttpService service) {
    return (context, request) ->
        Loopback.isAddressed(request.headers()) && token.isShownIn(request.headers())
            ? service.serve(context, request)
            : text(HttpStatus.FORBIDDEN, "Open the whole address that the console printed.");
  }

  private HttpResponse glance(ServiceRequestContext unusedContext, HttpRequest unusedRequest) {
    Bytes json = glance;
    return json == null
        ? text(
            HttpStatus.SERVICE_UNAVAILABLE, "The console cannot see the cluster. See its output.")
        : HttpResponse.of(HttpStatus.OK, MediaType.JSON, json.array());
  }

  private HttpResponse explain(ServiceRequestContext context, HttpRequest unusedRequest) {
    String bank = Strings.emptyToNull(context.queryParam("bank"));
    String id = Strings.nullToEmpty(context.queryParam("id"));
    if (!explanations.tryAcquire()) {
      return text(HttpStatus.TOO_MANY_REQUESTS, "Earlier questions are still open.");
    }
    return HttpResponse.of(
        CompletableFuture.supplyAsync(() -> explain(bank, id), context.blockingTaskExecutor())
            .whenComplete((_, _) -> explanations.release()));
  }

  private HttpResponse explain(@Nullable String bank, String id) {
    try {
      return text(HttpStatus.OK, watch.explain(bank, id));
    } catch (TidemarkException | IllegalArgumentException e) {
      return text(HttpStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static HttpResponse text(HttpStatus status, String text) {
    return HttpResponse.of(status, MediaType.PLAIN_TEXT_UTF_8, text);
  }
}
