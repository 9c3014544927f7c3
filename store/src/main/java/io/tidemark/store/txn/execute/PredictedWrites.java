package io.tidemark.store.txn.execute;

import io.tidemark.api.Order;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.OverlayCursor;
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
 * The writes that the runs so far in a {@link io.tidemark.store.txn.contention.Rerun} will make, if
 * they all get through.
 */
public final class PredictedWrites {
  /** For a run that has none ahead of it. Nothing is ever added to it. */
  static final PredictedWrites NONE = new PredictedWrites();

  /**
   * What a run is going to leave under a key.
   *
   * @param value null for a delete
   * @param isFetched whether the run looked the key up in the rerun's snapshot
   * @param fetched what it found there
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Prediction(byte @Nullable [] value, boolean isFetched, @Nullable Versioned fetched) {}

  private final FlatRun run = new FlatRun();
  private final ByteSlice counter = ByteSlice.of(new byte[Long.BYTES]);
  private final Map<StoredKey, Prediction> writes = new HashMap<>();

  /** The writes again, in order, from the first scan on. */
  private @Nullable NavigableMap<byte[], Prediction> sorted;

  /** The keys of appended rows, which lack their stamps. */
  private final List<byte[]> appended = new ArrayList<>();

  private boolean changesSettings;

  /** How a predicted write is shown to a reader. */
  static Versioned shown(byte @Nullable [] value) {
    return value == null ? WindowView.DELETED : new Versioned(0, VersionNotYetKnown.SEQNO, value);
  }

  boolean isEmpty() {
    return writes.isEmpty() && appended.isEmpty();
  }

  /** If so, no run may follow, since runs take settings and the catalog from their snapshot. */
  public boolean changesSettings() {
    return changesSettings;
  }

  /** The last write to the key. */
  @Nullable Prediction find(StoredKey key) {
    return writes.isEmpty() ? null : writes.get(key);
  }

  /** Adds the run's writes, or returns false if one of its adds is going to break a bound. */
  public boolean add(Prepared<?> prepared) {
    run.open(prepared.flat());
    List<FlatKey> written = run.keys().filter(FlatKey::isWrite).toList();
    // Even if it is to be declined: nothing would show a later scan that it was not.
    written.stream().filter(FlatKey::isAppended).forEach(row -> appended.add(row.toArray()));
    if (!run.predictAdds()) {
      return false;
    }
    for (FlatKey write : written) {
      StoredKey key = write.toStoredKey();
      ByteSlice value = write.written(counter);
      var prediction =
          new Prediction(
              value.isAbsent() ? null : value.toArray(),
              write.isPriorKnown(),
              write.prior().toVersioned());
      writes.put(key, prediction);
      changesSettings |= ReadWriteSet.isSetting(key);
      if (sorted != null) {
        sorted.put(key.bytes(), prediction);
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
    NavigableMap<byte[], Prediction> inSpan =
        sorted().subMap(span.from().array(), true, span.to().array(), false);
    return new OverlayCursor(
        rows,
        OverlayCursor.keysOf(inSpan, order),
        order,
        key -> {
          Prediction write = inSpan.get(key);
          return write == null ? null : shown(write.value());
        });
  }

  private NavigableMap<byte[], Prediction> sorted() {
    if (sorted == null) {
      NavigableMap<byte[], Prediction> all = new TreeMap<>(Arrays::compareUnsigned);
      writes.forEach((key, write) -> all.put(key.bytes(), write));
      sorted = all;
    }
    return sorted;
  }
}
