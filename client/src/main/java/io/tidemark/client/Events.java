package io.tidemark.client;

import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * An application's events that the caller may see, in commit order. If its node fails or goes
 * quiet, it goes on from another without a gap or a repeat. Not thread-safe.
 */
public final class Events implements AutoCloseable {
  private final FeedFailover<EventPage, String> pages;

  Events(Dispatcher dispatcher, String application, String after) {
    var wanted = EventsRequest.newBuilder().setApplication(application);
    pages =
        new FeedFailover<>(
            dispatcher,
            after,
            (node, channel, heads, cursor) ->
                FeedStream.open(
                    node,
                    channel,
                    TidemarkGrpc.getEventsMethod(),
                    wanted.setAfter(cursor).build(),
                    page -> page.getEventsCount() == 0,
                    page -> heads.take(page.getHead(), page.getSignedHead())),
            EventPage::getCursor);
  }

  /**
   * Every event up to this cursor has been returned. It moves on while there are none, so keep it
   * after empty polls too, and a restart will have less of the log to search.
   */
  public String cursor() {
    return pages.position();
  }

  /**
   * Waits for more events, and returns none if the time runs out, or on reaching a hole in the log.
   *
   * @throws TidemarkException {@code TOO_OLD} if no node keeps the cursor any more, and {@code
   *     LOST} if a restore has cut it off. {@code UNAVAILABLE} if no node has served the events for
   *     the client's timeout; they may then be polled again
   */
  public List<Event> poll(Duration timeout) throws InterruptedException {
    return pages.poll(timeout, page -> page.getEventsList().stream().map(Event::of));
  }

  /** The same as the nodes' pages, among them those that only move the cursor on. */
  List<EventPage> pollPages(Duration timeout) throws InterruptedException {
    return pages.poll(timeout, Stream::of);
  }

  @Override
  public void close() {
    pages.close();
  }
}
