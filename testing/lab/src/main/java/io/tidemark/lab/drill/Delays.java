package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.BankEvents;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.measure.Waits;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The excess of writes and the delay of events, kept apart for spans that a script begins as it
 * goes. A write counts in the span in which it was due, and an event in that of its commit, however
 * late they end. Times are those of {@link System#nanoTime}. Thread-safe.
 */
final class Delays implements Consumer<Settled> {
  private static final long SLICE_NANOS = 500_000_000;

  private final @Nullable BankEvents events;
  private final NavigableMap<Long, Waits> excess = new TreeMap<>();

  /** The same by slices of time, which show when the slow writes fell due. */
  private final NavigableMap<Long, Waits> slices = new TreeMap<>();

  /** Without {@code events}, only writes are timed. */
  Delays(@Nullable BankEvents events) {
    this.events = events;
  }

  synchronized void beginSpanAt(long nanos) {
    excess.put(nanos, Waits.fine());
    if (events != null) {
      events.beginPhaseAt(nanos);
    }
  }

  @Override
  public synchronized void accept(Settled write) {
    Map.Entry<Long, Waits> span = excess.floorEntry(write.dueNanos());
    if (span != null) {
      long nanos = write.answeredNanos() - write.dueNanos() - write.floorNanos();
      span.getValue().record(nanos);
      long slice = write.dueNanos() - (write.dueNanos() - span.getKey()) % SLICE_NANOS;
      slices.computeIfAbsent(slice, _ -> Waits.coarse()).record(nanos);
    }
  }

  /** Adds the figures of the spans that began between two times. No load may be running. */
  synchronized void describe(long fromNanos, long toNanos, ObjectNode figures) {
    Waits writes = Waits.fine();
    excess.subMap(fromNanos, toNanos).values().forEach(writes::add);
    Waits heard = events == null ? Waits.coarse() : events.delaysBetween(fromNanos, toNanos);
    figures
        .put("excess_p50_ms", millisAt(writes, 50))
        .put("excess_p99_ms", millisAt(writes, 99))
        .put("event_delay_p99_ms", millisAt(heard, 99));
    ArrayNode course = figures.putArray("excess_p99_ms_each_half_s");
    slices.subMap(fromNanos, toNanos).values().forEach(s -> course.add(Math.round(s.millisAt(99))));
  }

  /** Null if nothing was timed, which zero would hide. */
  private static @Nullable Double millisAt(Waits waits, double percentile) {
    return waits.count() == 0 ? null : waits.millisAt(percentile);
  }
}
