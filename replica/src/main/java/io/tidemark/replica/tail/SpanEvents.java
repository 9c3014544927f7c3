package io.tidemark.replica.tail;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.RowChange;
import io.tidemark.store.app.InBulk;
import io.tidemark.wire.v1.Event;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A span's events of one type, in log order. Like {@link SpanRows}, it makes each anew when asked.
 * Readers share the messages that they have written, for as long as the span is young.
 */
final class SpanEvents extends AbstractList<LoggedEvent> implements RandomAccess {
  private final EventType type;
  private final SpanRows rows;
  private final KeyColumn audiences;
  private final IntUnaryOperator rowOf;
  private volatile @Nullable AtomicReferenceArray<Event> shared;

  /** The events of those rows that make one. */
  SpanEvents(EventType type, SpanRows rows) {
    this.type = type;
    this.rows = rows;
    if (type.audience().equals(EventType.Audience.OF_KEY)) {
      audiences = rows.keys();
      rowOf = IntUnaryOperator.identity();
    } else {
      audiences = new KeyColumn();
      rowOf = findAudiences(type, rows, audiences)::get;
    }
    shared = new AtomicReferenceArray<>(audiences.size());
  }

  /** Returns the places of the rows that have an audience. */
  private static ImmutableIntArray findAudiences(EventType type, SpanRows rows, KeyColumn found) {
    InBulk.Audience audiences = InBulk.Audience.of(type.audience());
    List<RowChange> changes = Lists.transform(rows, LoggedRow::asChange);
    ImmutableIntArray.Builder places = ImmutableIntArray.builder(rows.size());
    for (int next = 0; next < rows.size(); ) {
      for (Bytes audience : audiences.forFirstOf(changes.subList(next, rows.size()))) {
        if (audience != null) {
          places.add(next);
          found.add(audience.array(), 0, audience.length());
        }
        next++;
      }
    }
    return places.build();
  }

  @Override
  public int size() {
    return audiences.size();
  }

  @Override
  public LoggedEvent get(int place) {
    return new LoggedEvent(type, rows.get(rowOf.applyAsInt(place)), shared, place);
  }

  KeyColumn audiences() {
    return audiences;
  }

  /** Lets go of the messages. From now on each reader writes its own. */
  void stopSharing() {
    shared = null;
  }
}
