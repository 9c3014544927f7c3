package io.tidemark.store.window;

import com.google.common.collect.Iterators;
import io.tidemark.api.Order;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.VersionSlice;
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
final class Versions {
  /** In older ones, a key is too seldom found for a prefetch to pay. */
  private static final int PREFETCHED_GENERATIONS = 2;

  /** A generation, of which only the writes up to {@code limit} count. */
  private record Slice(Generation generation, long limit) {
    long lastSeqno() {
      return Math.min(limit, generation.lastSeqno());
    }
  }

  private final Slice[] slices;
  private final long floor;

  private Versions(Slice[] slices, long floor) {
    this.slices = slices;
    this.floor = floor;
  }

  static Versions emptyAt(long floor) {
    return new Versions(new Slice[0], floor);
  }

  long floor() {
    return floor;
  }

  Versions with(Generation newest) {
    Slice[] longer = new Slice[slices.length + 1];
    longer[0] = new Slice(newest, Long.MAX_VALUE);
    System.arraycopy(slices, 0, longer, 1, slices.length);
    return new Versions(longer, floor);
  }

  /** Without the writes above {@code seqno}. None of the generations may grow afterwards. */
  Versions upTo(long seqno) {
    List<Slice> kept = new ArrayList<>();
    for (Slice slice : slices) {
      if (slice.generation.firstSeqno() <= seqno) {
        kept.add(new Slice(slice.generation, Math.min(slice.limit, seqno)));
      }
    }
    return new Versions(kept.toArray(new Slice[0]), floor);
  }

  /**
   * Without the generations that end at or below {@code seqno}, but for the newest few of them, as
   * far as those fit in {@code sparedBytes}.
   */
  Versions without(long seqno, int spared, long sparedBytes) {
    int kept = countAbove(seqno);
    long room = sparedBytes;
    for (int most = Math.min(slices.length, kept + spared); kept < most; kept++) {
      room -= slices[kept].generation.allocatedBytes();
      if (room < 0 && kept > 0) { // The newest may still grow.
        break;
      }
    }
    return kept >= slices.length
        ? this
        : new Versions(Arrays.copyOf(slices, kept), slices[kept].lastSeqno());
  }

  /** The memory of the generations that hold a write above {@code seqno}. */
  long bytesAbove(long seqno) {
    long bytes = 0;
    for (int i = countAbove(seqno) - 1; i >= 0; i--) {
      bytes += slices[i].generation.allocatedBytes();
    }
    return bytes;
  }

  long writesAbove(long seqno) {
    long writes = 0;
    for (int i = countAbove(seqno) - 1; i >= 0; i--) {
      writes += slices[i].generation.writesAbove(seqno);
    }
    return writes;
  }

  /**
   * The key's newest write up to {@code upTo}, if it is above {@code after}.
   *
   * @param needed generations that end at or below this sequence number are not searched
   */
  @Nullable Versioned find(StoredKey key, long needed, long after, long upTo) {
    Versioned written = findWritten(key, needed, after, upTo);
    return written != null || key.bytes()[0] != Family.RECORD.code()
        ? written
        : findAppended(ByteSlice.of(key.bytes()), Math.max(needed, after), upTo);
  }

  /** The row with this key, if it was appended above {@code after} and up to {@code upTo}. */
  @Nullable Versioned findAppended(ByteSlice key, long after, long upTo) {
    long seqno = Appends.seqnoOf(key);
    if (seqno > after && seqno <= upTo) {
      for (Slice slice : slices) {
        AppendLists lists = slice.generation.appended();
        int through = seqno <= slice.limit ? lists.countThrough(seqno) : 0;
        if (through > 0) {
          return lists.get(through - 1).find(key);
        }
      }
    }
    return null;
  }

  private @Nullable Versioned findWritten(StoredKey key, long needed, long after, long upTo) {
    for (Slice slice : slices) {
      Generation generation = slice.generation;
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

  /**
   * See {@link Generation#addressThrough}. It is of the generation that holds the sequence number.
   */
  int addressThrough(long seqno) {
    for (Slice slice : slices) {
      if (slice.generation.firstSeqno() <= seqno) {
        return slice.generation.addressThrough(seqno);
      }
    }
    return Arena.NONE;
  }

  /** Points {@code into} at the key's newest write, if that is above {@code after}. */
  boolean findAbove(ByteSlice key, int hash, long after, int oldAddress, VersionSlice into) {
    for (Slice slice : slices) {
      boolean isLast = slice.generation.firstSeqno() <= after;
      if (slice.generation.find(
          key, hash, after, isLast ? oldAddress : Arena.NONE, slice.limit, into)) {
        return true;
      }
      if (isLast) {
        break;
      }
    }
    return false;
  }

  /** See {@link WindowView#prefetchAbsent}. */
  long prefetchFilters(int[] hashes, long needed) {
    long sum = 0;
    for (Slice slice : slices) {
      sum += slice.generation.prefetchFilter(hashes);
      if (slice.generation.firstSeqno() <= needed) {
        break;
      }
    }
    return sum;
  }

  /** See {@link Window#prefetch}. */
  int prefetch(int[] hashes, int count, long after, int oldAddress) {
    int needed = Math.min(slices.length, 1);
    while (needed < Math.min(slices.length, PREFETCHED_GENERATIONS)
        && slices[needed - 1].generation.firstSeqno() > after) {
      needed++;
    }
    int sum = 0;
    for (int i = 0; i < needed; i++) {
      sum += slices[i].generation.prefetchSlots(hashes, 0, count);
    }
    for (int i = 0; i < needed; i++) {
      Generation generation = slices[i].generation;
      int skipped = generation.firstSeqno() <= after ? oldAddress : Arena.NONE;
      sum += generation.prefetchVersions(hashes, count, skipped);
    }
    return sum;
  }

  byte @Nullable [] anyWritten(@Nullable Appends open, Spans spans, long after, long upTo) {
    List<byte[]> found = new ArrayList<>(1);
    forEachWritten(
        open,
        spans,
        after,
        upTo,
        (key, _) -> {
          found.add(key);
          return false;
        });
    return found.isEmpty() ? null : found.getFirst();
  }

  /** Shows the writes newest first. They include the rows that an open batch has appended. */
  void forEachWritten(
      @Nullable Appends open, Spans spans, long after, long upTo, Window.Visitor visitor) {
    if (!spans.touchesRecord()) {
      var _ = forEachInTables(spans, after, upTo, visitor);
      return;
    }
    var walk = new AppendWalk(appendsBetween(open, after, upTo), spans, upTo, visitor);
    var _ = forEachInTables(spans, after, upTo, walk) && walk.visitAbove(after);
  }

  private boolean forEachInTables(Spans spans, long after, long upTo, Window.Visitor visitor) {
    for (Slice slice : slices) {
      if (!slice.generation.forEachWritten(spans, after, Math.min(upTo, slice.limit), visitor)) {
        return false;
      }
    }
    return true;
  }

  /** At least the batches with a row above {@code after} and up to {@code upTo}, newest first. */
  private List<Appends> appendsBetween(@Nullable Appends open, long after, long upTo) {
    List<Appends> found = new ArrayList<>();
    if (open != null) {
      found.add(open);
    }
    for (Slice slice : slices) {
      AppendLists lists = slice.generation.appended();
      for (int i = lists.countThrough(Math.min(upTo, slice.limit)) - 1; i >= 0; i--) {
        found.add(lists.get(i));
        if (lists.get(i).seqno(0) <= after) {
          return found;
        }
      }
    }
    return found;
  }

  void forEachRevision(StoredKey key, long after, long upTo, Predicate<Revision> wanted) {
    for (Slice slice : slices) {
      if (!slice.generation.forEachRevision(key, after, Math.min(upTo, slice.limit), wanted)) {
        return;
      }
    }
    Versioned appended = findAppended(ByteSlice.of(key.bytes()), after, upTo);
    if (appended != null) {
      var _ = wanted.test(new Revision(appended.version(), appended.bytes()));
    }
  }

  Iterator<byte[]> keys(Span span, Order order, long after, long upTo) {
    Space space = span.space();
    List<Iterator<byte[]>> runs = new ArrayList<>();
    for (Slice slice : slices) {
      if ((slice.generation.firstSeqno() <= upTo || space.family() == Family.RECORD)
          && Math.min(upTo, slice.lastSeqno()) > after) {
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

  private int countAbove(long seqno) {
    int count = 0;
    while (count < slices.length && slices[count].lastSeqno() > seqno) {
      count++;
    }
    return count;
  }
}
