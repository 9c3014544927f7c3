package io.tidemark.lab.history;

import io.tidemark.api.TxId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the IDs that clients were shown, whether as a write's ID or as a version. */
public final class Sightings {
  private Sightings() {}

  /** Each ID in a record, with the first event that shows it. */
  public static NavigableMap<TxId, Event> of(List<Event> events) {
    var first = new TreeMap<TxId, Event>();
    events.forEach(event -> in(event).forEach(id -> first.putIfAbsent(id, event)));
    first.remove(TxId.ZERO);
    return first;
  }

  /** The IDs that one event shows. */
  public static Stream<TxId> in(Event event) {
    return switch (event) {
      case Event.Issued issued -> Stream.of(issued.id());
      case Event.Unknown unknown -> Stream.ofNullable(unknown.id());
      case Event.Told told -> Stream.of(told.id());
      case Event.Watermark mark -> Stream.of(mark.committed());
      case Event.Fed fed -> fed.edits().stream();
      case Event.Read read ->
          Stream.concat(
              Stream.of(read.asOf()), read.rows().values().stream().map(Event.Cell::version));
      default -> Stream.empty();
    };
  }
}
