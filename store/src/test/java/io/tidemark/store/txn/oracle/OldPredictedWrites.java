package io.tidemark.store.txn.oracle;

import io.tidemark.api.Order;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.OverlayCursor;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes that the runs so far in a {@link io.tidemark.store.txn.oracle.OldRerun} will make, if
 * they all get through.
 */
public final class OldPredictedWrites {
  /** For a run that has none ahead of it. Nothing is ever added to it. */
  static final OldPredictedWrites NONE = new OldPredictedWrites();

  private final Map<StoredKey, OldKeyAccess> writes = new HashMap<>();

  /** The writes again, in order, from the first scan on. */
  private @Nullable NavigableMap<byte[], OldKeyAccess> sorted;

  /** The keys of appended rows, which lack their stamps. */
  private final List<byte[]> appended = new ArrayList<>();

  /** How a prediction write is shown to a reader. */
  static Versioned shown(byte @Nullable [] value) {
    return value == null ? WindowView.DELETED : new Versioned(0, VersionNotYetKnown.SEQNO, value);
  }

  boolean isEmpty() {
    return writes.isEmpty() && appended.isEmpty();
  }

  /** The last write to the key, with its value in {@link OldKeyAccess#resolved}. */
  @Nullable OldKeyAccess find(StoredKey key) {
    return writes.isEmpty() ? null : writes.get(key);
  }

  /** Adds the run's writes, or returns false if one of its adds is going to break a bound. */
  public boolean add(OldPrepared<?> run) {
    List<OldKeyAccess> written = run.accesses.stream().filter(OldKeyAccess::isWrite).toList();
    // Even if it is to be declined: nothing would show a later scan that it was not.
    written.stream()
        .map(write -> write.key.bytes())
        .filter(Stamp::isUnsequenced)
        .forEach(appended::add);
    try {
      written.forEach(write -> write.resolve(write.seen));
    } catch (Decline | TidemarkException writesNothing) {
      return false;
    }
    for (OldKeyAccess write : written) {
      writes.put(write.key, write);
      if (sorted != null) {
        sorted.put(write.key.bytes(), write);
      }
    }
    return true;
  }

  /** Throws {@link VersionNotYetKnown} if an appended row may come to lie in the span. */
  void requireKnown(Span span) {
    for (byte[] highest : appended) {
      if (Arrays.compareUnsigned(span.from().array(), highest) <= 0
          && Arrays.compareUnsigned(Stamp.restamped(highest, 0, 0), span.to().array()) < 0) {
        throw new VersionNotYetKnown();
      }
    }
  }

  /** The span's rows as they will be, given a cursor over them as they are. */
  Cursor over(Cursor rows, Span span, Order order) {
    if (writes.isEmpty()) {
      return rows;
    }
    NavigableMap<byte[], OldKeyAccess> inSpan =
        sorted().subMap(span.from().array(), true, span.to().array(), false);
    return new OverlayCursor(
        rows,
        OverlayCursor.keysOf(inSpan, order),
        order,
        key -> {
          OldKeyAccess write = inSpan.get(key);
          return write == null ? null : shown(write.resolved);
        });
  }

  private NavigableMap<byte[], OldKeyAccess> sorted() {
    if (sorted == null) {
      NavigableMap<byte[], OldKeyAccess> all = new TreeMap<>(Arrays::compareUnsigned);
      writes.forEach((key, write) -> all.put(key.bytes(), write));
      sorted = all;
    }
    return sorted;
  }
}
