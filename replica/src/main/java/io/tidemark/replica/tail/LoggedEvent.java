package io.tidemark.replica.tail;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.EventType;
import io.tidemark.store.app.InBulk;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Event;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An application's event, as one reader holds it while it makes a page. Its JSON is written when
 * the first reader asks, and then shared. Spans are kept by the size of their rows, so an event
 * that is far larger than its row is not shared.
 */
public final class LoggedEvent {
  /** A call in bulk also ends after a few milliseconds, which bounds the bytes that it makes. */
  private static final int MOST_AHEAD = 256;

  private static final int ALWAYS_SHARED_BYTES = 1024;
  private static final int MOST_SHARED_GROWTH = 4;

  private final EventType type;
  private final LoggedRow row;
  private final @Nullable AtomicReferenceArray<Event> shared;
  private final int place;
  private @Nullable Object madeAhead;

  /** {@code shared} has the message at {@code place}, once any reader has written it. */
  LoggedEvent(
      EventType type, LoggedRow row, @Nullable AtomicReferenceArray<Event> shared, int place) {
    this.type = type;
    this.row = row;
    this.shared = shared;
    this.place = place;
  }

  public LoggedRow row() {
    return row;
  }

  /** The {@code upcoming} events begin with this one, and may have their fields made with it. */
  public Event message(List<LoggedEvent> upcoming) {
    Event known = shared == null ? null : shared.get(place);
    if (known == null) {
      known = render(fields(upcoming));
      long rowBytes = (long) row.key().length() + row.value().remaining();
      if (shared != null
          && known.getJson().size() <= ALWAYS_SHARED_BYTES + MOST_SHARED_GROWTH * rowBytes) {
        shared.lazySet(place, known);
      }
    }
    madeAhead = null;
    return known;
  }

  private Object fields(List<LoggedEvent> upcoming) {
    if (madeAhead == null && type.fields() instanceof InBulk.Fields bulk) {
      List<LoggedEvent> alike =
          upcoming.stream().limit(MOST_AHEAD).filter(each -> each.type.equals(type)).toList();
      List<@Nullable Object> made =
          bulk.forFirstOf(Lists.transform(alike, each -> each.row.asChange()));
      for (int i = 0; i < made.size(); i++) {
        alike.get(i).madeAhead = made.get(i);
      }
    }
    Object made = madeAhead;
    return made != null ? made : type.fields().apply(row.asChange());
  }

  private Event render(Object made) {
    byte[] fields = EventFields.of(made);
    TxId id = row.transaction().id();
    String cursor = row.position().toString();
    // Names, IDs and cursors have no character that JSON would escape.
    byte[] start =
        ("{\"type\":\""
                + type.name()
                + "\",\"txid\":\""
                + id
                + "\",\"cursor\":\""
                + cursor
                + (fields.length > 2 ? "\"," : "\""))
            .getBytes(US_ASCII);
    byte[] json = Arrays.copyOf(start, start.length + fields.length - 1);
    System.arraycopy(fields, 1, json, start.length, fields.length - 1);
    return Event.newBuilder()
        .setType(type.name())
        .setTxid(Wire.version(id))
        .setCursor(cursor)
        .setJson(UnsafeByteOperations.unsafeWrap(json))
        .build();
  }
}
