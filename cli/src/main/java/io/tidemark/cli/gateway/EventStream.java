package io.tidemark.cli.gateway;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.ResponseHeaders;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.Events;
import io.tidemark.client.Relay;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.front.http.JsonRequest;
import io.tidemark.server.front.http.Responses;
import io.tidemark.server.front.request.ClientErrors;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Answers one request for events, on a thread of its own, as fast as its program takes them. */
final class EventStream {
  /** What the client gathers for it, and a page on its way out. */
  static final int BYTES = 4 << 20;

  private static final Duration WAIT_FOR_NEWS = Duration.ofSeconds(1);

  private final TidemarkClient client;
  private final HeadSaver heads;
  private final JsonRequest json;
  private final Duration timeout;
  private final HttpResponseWriter body = HttpResponse.streaming();

  /** Decided by the first page, so that an error at the start has its proper status code. */
  private final CompletableFuture<HttpResponse> response = new CompletableFuture<>();

  EventStream(TidemarkClient client, HeadSaver heads, JsonRequest json, Duration timeout) {
    this.client = client;
    this.heads = heads;
    this.json = json;
    this.timeout = timeout;
  }

  HttpResponse start(EventsRequest request) {
    HttpResponse whole = HttpResponse.of(response);
    Thread follower = Thread.ofVirtual().start(() -> follow(request));
    var _ = whole.whenComplete().whenComplete((_, _) -> follower.interrupt());
    return whole;
  }

  private void follow(EventsRequest request) {
    String application = request.getApplication();
    String after = request.getAfter();
    try (Events events =
        after.isEmpty() ? client.events(application) : client.events(application, after)) {
      EventPage page = json.asksForOnePage() ? news(events) : next(events);
      body.write(
          ResponseHeaders.builder(HttpStatus.OK)
              .contentType(json.typeOfPages())
              .add(HttpHeaderNames.CACHE_CONTROL, "no-store")
              .build());
      response.complete(body);
      while (body.tryWrite(json.encode(page)) && !json.asksForOnePage()) {
        body.whenConsumed().exceptionally(_ -> null).join();
        page = next(events);
      }
    } catch (InterruptedException _) {
      // The program has hung up.
    } catch (RuntimeException thrown) {
      TidemarkException error = ClientErrors.explain(thrown);
      if (!response.complete(Responses.error(HttpMethod.GET, error))) {
        var _ = body.tryWrite(Responses.lastLine(error));
      }
    } finally {
      body.close();
    }
  }

  /** Passing over an empty page loses nothing, as each cursor includes those before it. */
  private EventPage news(Events events) throws InterruptedException {
    long startNanos = System.nanoTime();
    EventPage page = next(events);
    while (page.getEventsCount() == 0 && System.nanoTime() - startNanos < WAIT_FOR_NEWS.toNanos()) {
      page = next(events);
    }
    return page;
  }

  private EventPage next(Events events) throws InterruptedException {
    EventPage page =
        Relay.nextPage(events, timeout.plus(Duration.ofSeconds(3)))
            .orElseThrow(
                () -> TidemarkException.unavailable("no node serves the events now; ask again"));
    if (page.getEventsCount() > 0) {
      heads.saved().join();
    }
    return page;
  }
}
