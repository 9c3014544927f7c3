package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.front.http.JsonRequest;
import io.tidemark.server.front.http.Responses;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Answers one request for events, on a thread of its own, as fast as its program takes them. */
final class EventStream {
  private static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(1);

  /** A program may book each event before it reads on, and a page has thousands. */
  private static final int PATIENCE_FOR_A_PAGE = 10;

  private final Cluster cluster;
  private final HeadSaver heads;
  private final JsonRequest json;
  private final Patience patience;
  private final HttpResponseWriter body = HttpResponse.streaming();

  /** Decided by the first page, so that an error at the start has its proper status code. */
  private final CompletableFuture<HttpResponse> response = new CompletableFuture<>();

  EventStream(Cluster cluster, HeadSaver heads, JsonRequest json, Patience patience) {
    this.cluster = cluster;
    this.heads = heads;
    this.json = json;
    this.patience = patience;
  }

  HttpResponse start(EventsRequest request) {
    patience.pause();
    HttpResponse whole = HttpResponse.of(response);
    Thread follower = Thread.ofVirtual().start(() -> follow(request));
    var _ = whole.whenComplete().whenComplete((_, _) -> follower.interrupt());
    return whole;
  }

  private void follow(EventsRequest request) {
    try {
      cluster.follow(request, this::pass);
    } catch (InterruptedException _) {
      // The program has hung up.
    } catch (RuntimeException thrown) {
      TidemarkException error = ClientErrors.explain(thrown);
      if (!response.complete(Responses.error(HttpMethod.GET, error))) {
        var _ = body.tryWrite(Responses.lastLine(error));
      }
    } finally {
      patience.restart();
      body.close();
    }
  }

  private void pass(Cluster.Pages pages) throws InterruptedException {
    EventPage page = onceSaved(json.asksForOnePage() ? news(pages) : pages.next());
    body.write(
        ResponseHeaders.builder(HttpStatus.OK)
            .contentType(json.typeOfPages())
            .add(HttpHeaderNames.CACHE_CONTROL, "no-store")
            .build());
    if (!response.complete(body)) {
      return;
    }
    while (body.tryWrite(json.encode(page)) && !json.asksForOnePage()) {
      patience.restart(PATIENCE_FOR_A_PAGE);
      body.whenConsumed().exceptionally(_ -> null).join();
      patience.pause();
      page = onceSaved(pages.next());
    }
  }

  /** Passing over an empty page loses nothing, as each cursor includes those before it. */
  private static EventPage news(Cluster.Pages pages) throws InterruptedException {
    long startNanos = System.nanoTime();
    EventPage page = pages.next();
    while (page.getEventsCount() == 0 && System.nanoTime() - startNanos < WAIT_FOR_NEWS.toNanos()) {
      page = pages.next();
    }
    return page;
  }

  /** A cursor alone tells of a commit too. */
  private EventPage onceSaved(EventPage page) {
    if (!heads.saved().join()) {
      throw HeadSaver.withheld(false);
    }
    return page;
  }
}
