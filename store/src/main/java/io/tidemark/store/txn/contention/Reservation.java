package io.tidemark.store.txn.contention;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Bytes;
import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.LockRequest;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.execute.WaitQueue;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.window.SpaceFilter;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The calls of one {@link Rerun}, the sum of their claims, and who waits for them. */
final class Reservation<T> {
  /** Keeps short the step in which the sequencer takes the rerun back. */
  private static final int MAX_KEYS = 4096;

  /**
   * Calls that a rerun's turn does not reach are handed back, and seating them again and again
   * could fill the sequencer's time. So a rerun is given only as much work as this many turns.
   */
  private static final int MAX_TURNS = 2;

  /** So many may share a rerun whatever they took, as one stalled run says little. */
  private static final int FEW_CALLS = 16;

  private static final int FILTER_WORDS = 32;

  final List<Attempt<T>> calls = new ArrayList<>();

  /** Runs that stand, but would write what these calls read. */
  final List<Prepared<T>> writers = new ArrayList<>();

  /** Lines whose first call clashes with these. */
  final List<WaitQueue<T>> lines = new ArrayList<>();

  /** If this is long, such calls wait here instead, so that their lines go on. */
  final List<Attempt<T>> setAside = new ArrayList<>();

  /** Its rerun begins no further call after this long. */
  final long turnNanos;

  /** The lowest of its calls' tickets. */
  long ticket = Attempt.NO_TICKET;

  /** The head when it was sent off. */
  long sentSeqno;

  long sentNanos;

  /** How long after that it lapses. */
  long lapseNanos = RerunLimits.LAPSE_NANOS;

  private final Set<StoredKey> reads = new HashSet<>();
  private final Set<StoredKey> writes = new HashSet<>();
  private final RangeSet<Bytes> ranges = TreeRangeSet.create();
  private final SpaceFilter scanned = new SpaceFilter();

  /**
   * A Bloom filter of the reads and the writes. Every write of every transaction is tested against
   * each reservation that is out, and nearly all miss.
   */
  private final long[] filter = new long[FILTER_WORDS];

  /** What its calls are expected to take. */
  private long nanos;

  /** The writes again, in order, from the first time that a range is tested against them. */
  private @Nullable NavigableSet<Bytes> sortedWrites;

  private int keys;

  Reservation(long turnNanos) {
    this.turnNanos = turnNanos;
  }

  /** Whether the call and all of these may share one rerun. A slow call goes alone. */
  static <T> boolean fitTogether(List<Reservation<T>> all, Attempt<T> call) {
    int calls = 1;
    int keys = call.lockRequest().size();
    long nanos = call.runNanos;
    for (Reservation<T> each : all) {
      if (each.isSlow()) {
        return false;
      }
      calls += each.calls.size();
      keys += each.keys;
      nanos += each.nanos;
    }
    return !call.isSlow()
        && calls <= RerunLimits.MAX_CALLS
        && keys <= MAX_KEYS
        && (calls <= FEW_CALLS || nanos <= MAX_TURNS * all.getFirst().turnNanos);
  }

  int keys() {
    return keys;
  }

  /** How many different keys its calls read. */
  int keysRead() {
    return reads.size();
  }

  long nanos() {
    return nanos;
  }

  boolean isSlow() {
    return calls.getFirst().isSlow();
  }

  /** Whether it is one of the {@link LongHolds}. */
  boolean isLong() {
    return lapseNanos > RerunLimits.LAPSE_NANOS;
  }

  void add(Attempt<T> call) {
    LockRequest lockRequest = call.lockRequest();
    calls.add(call);
    keys += lockRequest.size();
    ticket = Math.min(ticket, call.ticket);
    nanos += call.runNanos;
    reads.addAll(lockRequest.reads());
    lockRequest.reads().forEach(this::addToFilter);
    lockRequest.writes().forEach(this::addToFilter);
    for (StoredKey key : lockRequest.writes()) {
      if (writes.add(key) && sortedWrites != null) {
        sortedWrites.add(Bytes.wrap(key.bytes()));
      }
    }
    for (Span range : lockRequest.ranges()) {
      scanned.add(range);
      ranges.add(Range.closedOpen(range.from(), range.to()));
    }
  }

  void absorb(Reservation<T> other) {
    other.calls.forEach(this::add);
  }

  /** Whether a write to the key would spoil the rerun. */
  boolean holds(StoredKey key) {
    byte[] bytes = key.bytes();
    return (mayName(key.hashCode()) && reads.contains(key))
        || (scanned.mayHold(bytes, 0, bytes.length) && ranges.contains(Bytes.wrap(bytes)));
  }

  boolean holds(FlatKey write) {
    return (mayName(write.hash()) || scanned.mayHold(write.array(), write.offset(), write.length()))
        && holds(write.toStoredKey());
  }

  /** Whether it would matter which of the two ran first. */
  boolean clashesWith(LockRequest lockRequest) {
    for (StoredKey key : lockRequest.reads()) {
      if (mayName(key.hashCode()) && writes.contains(key)) {
        return true;
      }
    }
    for (StoredKey key : lockRequest.writes()) {
      if (holds(key)) {
        return true;
      }
    }
    for (Span range : lockRequest.ranges()) {
      Bytes written = sortedWrites().ceiling(range.from());
      if (written != null && range.contains(written)) {
        return true;
      }
    }
    return false;
  }

  private void addToFilter(StoredKey key) {
    filter[key.hashCode() & (FILTER_WORDS - 1)] |= 1L << (key.hashCode() >>> 26);
  }

  private boolean mayName(int hash) {
    return (filter[hash & (FILTER_WORDS - 1)] & 1L << (hash >>> 26)) != 0;
  }

  private NavigableSet<Bytes> sortedWrites() {
    if (sortedWrites == null) {
      NavigableSet<Bytes> sorted = new TreeSet<>();
      writes.forEach(key -> sorted.add(Bytes.wrap(key.bytes())));
      sortedWrites = sorted;
    }
    return sortedWrites;
  }
}
