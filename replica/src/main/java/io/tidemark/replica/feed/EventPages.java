package io.tidemark.replica.feed;

import static java.util.stream.Collectors.toSet;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.EventType;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.LoggedEvent;
import io.tidemark.replica.tail.LoggedRow;
import io.tidemark.replica.tail.Selection;
import io.tidemark.replica.tail.Viewer;
import io.tidemark.store.TablePast;
import io.tidemark.store.engine.EngineException;
import io.tidemark.wire.v1.EventPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The pages of one application's events, as one reader may see them. */
final class EventPages implements FeedPages<EventPage> {
  private static final Comparator<LoggedEvent> LOG_ORDER =
      Comparator.comparing(LoggedEvent::row, LoggedRow.LOG_ORDER);

  private final String application;
  private final FeedHost host;
  private EventPage.Builder page = EventPage.newBuilder();
  private long bytes;

  EventPages(String application, FeedHost host) {
    this.host = host;
    this.application = application;
  }

  @Override
  public void requireKnown(ReadRights access) {
    var _ = types(access);
  }

  @Override
  public Selection selection(ReadRights access) {
    return Selection.rowsOf(
        types(access).stream().map(type -> type.table().name()).collect(toSet()));
  }

  @Override
  public FeedPosition add(
      DecodedSpan span, FeedPosition after, Viewer.Sight sight, ReadRights access) {
    try {
      List<LoggedEvent> events = new ArrayList<>();
      for (EventType type : types(access)) {
        for (TablePast.Era era : access.catalog().latest().eras(type.table().name())) {
          if (era.holder() == TablePast.Holder.SAME) {
            events.addAll(sight.events(span, type, era.seqnos()));
          }
        }
      }
      events.sort(LOG_ORDER);
      for (LoggedEvent event : events) {
        if (event.row().follows(after)) {
          page.addEvents(event.message());
          bytes += event.message().getSerializedSize();
          if (bytes >= PAGE_BYTES) {
            return event.row().position();
          }
        }
      }
      return after.orAfter(span.through());
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError e) {
      if (e instanceof EngineException
          || (e instanceof TidemarkException error && error.code().retryable())) {
        throw e;
      }
      // The cause may quote another member's row, so only the log has it.
      host.warn("Application %s failed to make an event after %s".formatted(application, after), e);
      throw new TidemarkException(
          ErrorCode.PROCEDURE_FAILED,
          "application %s failed to make an event after %s; see this node's log"
              .formatted(application, after));
    }
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public EventPage finish(FeedPosition through) {
    EventPage built = page.setCursor(through.toString()).build();
    page = EventPage.newBuilder();
    bytes = 0;
    return built;
  }

  private List<EventType> types(ReadRights access) {
    return access.catalog().latest().events(application);
  }
}
