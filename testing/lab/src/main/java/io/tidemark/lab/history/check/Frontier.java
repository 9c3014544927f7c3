package io.tidemark.lab.history.check;

import io.tidemark.api.TxId;
import io.tidemark.lab.history.Event;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The highest ID that some kind of answer had reached, at each moment. */
final class Frontier {
  /** An ID, and the answer that reached it. */
  record Mark(TxId id, Event event) {}

  private final TreeMap<Long, Mark> byTime = new TreeMap<>();

  /** Takes answers in the order in which they ended. */
  void advance(TxId id, Event event) {
    if (byTime.isEmpty() || id.compareTo(byTime.lastEntry().getValue().id()) > 0) {
      byTime.put(event.span().endNanos(), new Mark(id, event));
    }
  }

  /** The highest mark that was in a client's hands before {@code event} began. */
  Optional<Mark> before(Event event) {
    return Optional.ofNullable(byTime.lowerEntry(event.span().startNanos()))
        .map(Map.Entry::getValue);
  }

  /** The mark before {@code event}, if it had reached {@code id}. */
  Optional<Mark> reached(TxId id, Event event) {
    return before(event).filter(mark -> mark.id().compareTo(id) >= 0);
  }

  /** The mark before {@code event}, if it had gone beyond {@code id}. */
  Optional<Mark> passed(TxId id, Event event) {
    return before(event).filter(mark -> mark.id().compareTo(id) > 0);
  }
}
