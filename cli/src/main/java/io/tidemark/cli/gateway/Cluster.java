package io.tidemark.cli.gateway;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.Events;
import io.tidemark.client.Relay;
import io.tidemark.client.TidemarkClient;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The nodes, as the gateway asks them. */
interface Cluster {
  CompletableFuture<Reply> send(Request request);

  /** Gives the reader the pages of these events, until it returns. */
  void follow(EventsRequest request, Reader reader) throws InterruptedException;

  interface Pages {
    /** Waits for the next page, which may have only a cursor. */
    EventPage next() throws InterruptedException;
  }

  interface Reader {
    void read(Pages pages) throws InterruptedException;
  }

  static Cluster through(TidemarkClient client, Duration timeout) {
    Relay relay = client.relay();
    return new Cluster() {
      @Override
      public CompletableFuture<Reply> send(Request request) {
        return relay.send(request);
      }

      @Override
      public void follow(EventsRequest request, Reader reader) throws InterruptedException {
        String application = request.getApplication();
        String after = request.getAfter();
        try (Events events =
            after.isEmpty() ? client.events(application) : client.events(application, after)) {
          reader.read(() -> next(events));
        }
      }

      private EventPage next(Events events) throws InterruptedException {
        return Relay.nextPage(events, timeout.plusSeconds(3))
            .orElseThrow(
                () -> TidemarkException.unavailable("no node serves the events now; ask again"));
      }
    };
  }
}
