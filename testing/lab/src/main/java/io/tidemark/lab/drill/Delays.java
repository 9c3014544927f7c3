package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.BankEvents;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.measure.Waits;
import java.util.List;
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

  private boolean slicesEvents;

  /** Half a second of one driver's delays. Its end is counted from the start of the load. */
  record Slice(long endNanos, Waits excess, Waits events) {}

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
      sliceAt(write.dueNanos(), span.getKey()).record(nanos);
    }
  }

  /** For a driver that does not know the spans: times all from here on, events too by slices. */
  synchronized void sliceFrom(long nanos) {
    beginSpanAt(nanos);
    slicesEvents = true;
  }

  /** All that was timed since {@link #sliceFrom}. No load may be running. */
  synchronized List<Slice> slicesSince(long originNanos) {
    Map<Long, Waits> heard = events == null ? Map.of() : events.delaysByPhase();
    return slices.entrySet().stream()
        .map(
            slice ->
                new Slice(
                    slice.getKey() + SLICE_NANOS - originNanos,
                    slice.getValue(),
                    heard.getOrDefault(slice.getKey(), Waits.coarse())))
        .toList();
  }

  /**
   * Counts another driver's slices, each in the span in which it ends. So no delay of a fault is
   * charged to the time before it.
   */
  synchronized void add(List<Slice> more, long originNanos) {
    for (Slice slice : more) {
      long nanos = originNanos + slice.endNanos() - 1;
      Map.Entry<Long, Waits> span = excess.floorEntry(nanos);
      if (span != null) {
        span.getValue().add(slice.excess());
        sliceAt(nanos, span.getKey()).add(slice.excess());
        if (events != null) {
          events.addDelays(nanos, slice.events());
        }
      }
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

  private Waits sliceAt(long nanos, long spanNanos) {
    return slices.computeIfAbsent(nanos - (nanos - spanNanos) % SLICE_NANOS, this::beginSlice);
  }

  private Waits beginSlice(long nanos) {
    if (slicesEvents && events != null) {
      events.beginPhaseAt(nanos);
    }
    return Waits.coarse();
  }

  /** Null if nothing was timed, which zero would hide. */
  private static @Nullable Double millisAt(Waits waits, double percentile) {
    return waits.count() == 0 ? null : waits.millisAt(percentile);
  }
}
