package io.tidemark.replica.tail;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.EventType;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Event;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An application's event. Its JSON is written when the first reader asks, and then shared. */
public final class LoggedEvent {
  private final EventType type;
  private final LoggedRow row;
  private final Bytes audience;
  private volatile @Nullable Event message;

  private LoggedEvent(EventType type, LoggedRow row, Bytes audience) {
    this.type = type;
    this.row = row;
    this.audience = audience;
  }

  /** The row's event, or null if it makes none. */
  static @Nullable LoggedEvent of(EventType type, LoggedRow row) {
    Bytes audience =
        type.audience().equals(EventType.Audience.OF_KEY)
            ? row.key()
            : type.audience().keyOf(row.asChange());
    return audience == null ? null : new LoggedEvent(type, row, audience);
  }

  public LoggedRow row() {
    return row;
  }

  Bytes audience() {
    return audience;
  }

  public Event message() {
    Event known = message;
    if (known == null) {
      known = render();
      message = known;
    }
    return known;
  }

  private Event render() {
    byte[] fields = Json.write(type.fields().apply(row.asChange())).array();
    if (fields[0] != '{') {
      throw new IllegalArgumentException("an event's fields must be a record or a map");
    }
    fields = EventFields.renamed(fields);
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
