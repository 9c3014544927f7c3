package io.tidemark.replica.feed;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.EventType;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.LoggedEvent;
import io.tidemark.replica.tail.LoggedRow;
import io.tidemark.replica.tail.Selection;
import io.tidemark.replica.tail.Viewer;
import io.tidemark.store.TablePast;
import io.tidemark.wire.v1.Event;
import io.tidemark.wire.v1.EventPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The pages of one application's events, as one reader may see them. */
final class EventPages implements FeedPages<EventPage> {
  private static final Comparator<LoggedEvent> LOG_ORDER =
      (one, other) -> LoggedRow.LOG_ORDER.compare(one.row(), other.row());

  private final String application;
  private final FeedHost host;
  private final FeedLog log;
  private EventPage.Builder page = EventPage.newBuilder();
  private long bytes;

  /** As of the catalog of the last {@link #selection}. */
  private List<LeftOut> leftOut = List.of();

  EventPages(String application, FeedHost host, FeedLog log) {
    this.host = host;
    this.log = log;
    this.application = application;
  }

  @Override
  public void requireKnown(ReadRights access) {
    var _ = types(access);
  }

  @Override
  public Selection selection(ReadRights access, FeedPosition after) {
    Set<String> tables = tablesWithEvents(access);
    TablePast past = access.catalog().latest().past();
    requireMarked(past, after);
    leftOut = findLeftOut(past, tables, after);
    return Selection.rowsOf(
        Sets.union(tables, leftOut.stream().map(LeftOut::table).collect(toSet())));
  }

  @Override
  public FeedPosition add(
      DecodedSpan span, FeedPosition after, Viewer.Sight sight, ReadRights access, long pageBytes) {
    Optional<LoggedRow> barrier =
        leftOut.stream()
            .flatMap(each -> each.firstEvent(span, after, sight).stream())
            .min(LoggedRow.LOG_ORDER);
    FeedPosition reached = after;
    try {
      List<LoggedEvent> events = eventsOf(span, sight, access);
      for (int i = 0; i < events.size(); i++) {
        LoggedEvent event = events.get(i);
        if (barrier.isPresent() && event.row().follows(barrier.get().position())) {
          break;
        }
        if (event.row().follows(after)) {
          Event message = event.message(events.subList(i, events.size()));
          page.addEvents(message);
          bytes += message.getSerializedSize();
          reached = event.row().position();
          if (bytes >= pageBytes) {
            return reached;
          }
        }
      }
    } catch (RuntimeException | LinkageError | StackOverflowError | AssertionError e) {
      if (FeedPages.isPassing(e)) {
        throw e;
      }
      if (bytes > 0) {
        return reached; // The next page meets the failure again.
      }
      // The cause may quote another member's row, so only the log has it.
      host.warn("Application %s failed to make an event after %s".formatted(application, after), e);
      throw new TidemarkException(
          ErrorCode.PROCEDURE_FAILED,
          "application %s failed to make an event after %s; see this node's log"
              .formatted(application, after));
    }
    if (barrier.isPresent() && bytes == 0) {
      throw refusalOf(barrier.get());
    }
    return barrier.isPresent() ? reached : after.orAfter(span.through());
  }

  private List<LoggedEvent> eventsOf(DecodedSpan span, Viewer.Sight sight, ReadRights access) {
    List<LoggedEvent> events = new ArrayList<>();
    for (EventType type : types(access)) {
      for (TablePast.Era era : access.catalog().latest().eras(type.table().name())) {
        if (era.holder() == TablePast.Holder.SAME) {
          events.addAll(sight.events(span, type, era.seqnos()));
        }
      }
    }
    events.sort(LOG_ORDER);
    return events;
  }

  /** The rows that may have made events of this application, and make none now. */
  private List<LeftOut> findLeftOut(
      TablePast past, Set<String> tablesWithEvents, FeedPosition after) {
    List<LeftOut> found = new ArrayList<>();
    for (TablePast.Former former : past.silencedBy(application, after.passedSeqno())) {
      Range<Long> then = Range.atMost(former.throughSeqno());
      for (TablePast.Era era : past.eras(former.table(), application)) {
        // The era in which a type ended was this application's, even if it has been dropped since.
        boolean isLeftOut =
            era.holder() == TablePast.Holder.SAME
                ? !tablesWithEvents.contains(former.table()) && era.seqnos().isConnected(then)
                : era.seqnos().contains(former.throughSeqno());
        if (isLeftOut) {
          found.add(
              new LeftOut(
                  former.table(),
                  era.seqnos().intersection(then),
                  () -> past.withItsTables(former)));
        }
      }
    }
    for (String table : tablesWithEvents) {
      past.eras(table, application).stream()
          .filter(era -> era.holder() == TablePast.Holder.UNKNOWN)
          .forEach(era -> found.add(new LeftOut(table, era.seqnos(), Optional::empty)));
    }
    return found;
  }

  /** Where no marks say which versions were active, an event could be passed over in silence. */
  private void requireMarked(TablePast past, FeedPosition after) {
    long unmarkedSeqno = past.unmarkedThrough(application);
    if (after.passedSeqno() < unmarkedSeqno) {
      TxId oldest = log.placeAfter(unmarkedSeqno).id();
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          oldest,
          ("the events of %s start after %s, when a release before 0.4.0 last deployed it."
                  + " Go on from there, and take what came before from the feed of its tables")
              .formatted(application, oldest));
    }
  }

  private TidemarkException refusalOf(LoggedRow row) {
    return new TidemarkException(
        ErrorCode.NOT_FOUND,
        ("the next row of table %s may have been an event, which the active version of %s does not make."
                + " Go on from the same place once a version does, or after %s to pass over it")
            .formatted(row.table(), application, row.position()));
  }

  private Set<String> tablesWithEvents(ReadRights access) {
    return types(access).stream().map(type -> type.table().name()).collect(toSet());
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

  @Override
  public EventPage empty(FeedPosition at) {
    return EventPage.newBuilder().setCursor(at.toString()).build();
  }

  private List<EventType> types(ReadRights access) {
    return access.catalog().latest().events(application);
  }
}
