package io.tidemark.store.window;

import com.google.common.collect.Iterators;
import io.tidemark.api.Order;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of generations, newest first, which holds every write above {@code floor}. Only
 * the newest may still be growing.
 */
final class PlainVersions {
  /** A generation, of which only the writes up to {@code limit} count. */
  private record Slice(PlainGeneration generation, long limit) {
    long lastSeqno() {
      return Math.min(limit, generation.lastSeqno());
    }
  }

  private final Slice[] slices;
  private final long floor;

  private PlainVersions(Slice[] slices, long floor) {
    this.slices = slices;
    this.floor = floor;
  }

  static PlainVersions emptyAt(long floor) {
    return new PlainVersions(new Slice[0], floor);
  }

  PlainVersions with(PlainGeneration newest) {
    Slice[] longer = new Slice[slices.length + 1];
    longer[0] = new Slice(newest, Long.MAX_VALUE);
    System.arraycopy(slices, 0, longer, 1, slices.length);
    return new PlainVersions(longer, floor);
  }

  /** Without the writes above {@code seqno}. None of the generations may grow afterwards. */
  PlainVersions upTo(long seqno) {
    List<Slice> kept = new ArrayList<>();
    for (Slice slice : slices) {
      if (slice.generation.firstSeqno() <= seqno) {
        kept.add(new Slice(slice.generation, Math.min(slice.limit, seqno)));
      }
    }
    return new PlainVersions(kept.toArray(new Slice[0]), floor);
  }

  /**
   * The key's newest write up to {@code upTo}, if it is above {@code after}.
   *
   * @param needed generations that end at or below this sequence number are not searched
   */
  @Nullable Versioned find(StoredKey key, long needed, long after, long upTo) {
    for (Slice slice : slices) {
      PlainGeneration generation = slice.generation;
      if (generation.firstSeqno() <= upTo) {
        Versioned found =
            generation.find(key.bytes(), key.hashCode(), after, Math.min(upTo, slice.limit));
        if (found != null || generation.firstSeqno() <= needed) {
          return found;
        }
      }
    }
    return null;
  }

  byte @Nullable [] anyWritten(Spans spans, long after, long upTo) {
    List<byte[]> found = new ArrayList<>(1);
    forEachWritten(
        spans,
        after,
        upTo,
        (key, _) -> {
          found.add(key);
          return false;
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  void forEachWritten(Spans spans, long after, long upTo, Window.Visitor visitor) {
    for (Slice slice : slices) {
      if (!slice.generation.forEachWritten(spans, after, Math.min(upTo, slice.limit), visitor)) {
        return;
      }
    }
  }

  void forEachRevision(StoredKey key, long after, long upTo, Predicate<Revision> wanted) {
    for (Slice slice : slices) {
      if (!slice.generation.forEachRevision(key, after, Math.min(upTo, slice.limit), wanted)) {
        return;
      }
    }
  }

  Iterator<byte[]> keys(Span span, Order order, long after, long upTo) {
    Space space = span.space();
    List<Iterator<byte[]>> runs = new ArrayList<>();
    for (Slice slice : slices) {
      if (slice.generation.firstSeqno() <= upTo && Math.min(upTo, slice.lastSeqno()) > after) {
        NavigableSet<byte[]> keys =
            slice
                .generation
                .sortedKeys(space, after)
                .subSet(span.from().array(), true, span.to().array(), false);
        runs.add(order == Order.REVERSE ? keys.descendingIterator() : keys.iterator());
      }
    }
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    return Iterators.mergeSorted(runs, order == Order.REVERSE ? ascending.reversed() : ascending);
  }
}
