package io.tidemark.store.engine.rocks.read;

import com.google.common.collect.Lists;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a scan: all that there are in the range that it {@link #covers}. Keys and
 * short values lie in one array, because a long scan otherwise spends its time on cache misses.
 * Long values stay where they are, since a growing array of them would be dear for the collector.
 */
final class ScanSlice {
  /** Where a row's key and its {@link StoredValue} lie in the array, unless the value is apart. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Place(int key, int value, int end, byte @Nullable [] apart) {}

  /**
   * Bounds the heap that one scan holds. Gathering deleted rows takes about six times as much for a
   * moment, and all of a node's sixteen readers may be at it.
   */
  static final int MOST_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 384, 256 << 10, 8 << 20);

  /** A slice of the present costs one seek, so it can be small enough to waste little of a page. */
  private static final int MOST_PRESENT_BYTES = 256 << 10;

  private static final int ROW_OVERHEAD_BYTES = 32;
  private static final int LONG_VALUE_BYTES = 256;

  /** Longer scans would push what transactions need out of the cache. */
  private static final int MOST_CACHED_ROWS = 256;

  private ScanRange covered;
  private ByteWriter data;
  private List<Place> rows;
  private int bytesApart;
  private long newestLeftOut;
  private int mostRows;
  private int rowsRead;
  private long bytesRead;

  ScanSlice(ScanRange covered) {
    this(new ByteWriter(256), new ArrayList<>(), covered);
  }

  private ScanSlice(ByteWriter data, List<Place> rows, ScanRange covered) {
    this.data = data;
    this.rows = rows;
    this.covered = covered;
  }

  /** Reads a state's first rows in a range, less those written after a version. */
  static ScanSlice read(ReadState state, ScanRange range, int mostRows, long seqno) {
    ScanSlice slice = new ScanSlice(range);
    slice.mostRows = mostRows;
    int mostBytes = seqno == Long.MAX_VALUE ? MOST_PRESENT_BYTES : MOST_BYTES;
    state.scan(
        Column.ofKey(range.from()),
        range,
        mostRows <= MOST_CACHED_ROWS,
        (key, stored) -> {
          if (slice.rowsRead == mostRows || slice.bytesRead >= mostBytes) {
            slice.endBefore(key);
            return false;
          }
          slice.addUpTo(seqno, key, stored);
          return true;
        });
    return slice;
  }

  ScanRange covers() {
    return covered;
  }

  int size() {
    return rows.size();
  }

  int sizeBytes() {
    return data.size() + bytesApart + ROW_OVERHEAD_BYTES * rows.size();
  }

  /** The sequence number of the newest row that {@link #read} left out, or zero. */
  long newestLeftOut() {
    return newestLeftOut;
  }

  byte[] key(int row) {
    return keyAt(rows.get(row));
  }

  Versioned value(int row) {
    Place place = rows.get(row);
    if (place.apart != null) {
      return StoredValue.decode(place.apart);
    }
    return StoredValue.decode(data.array(), place.value, place.end - place.value);
  }

  /** Adds a row in any order. If that makes too many, the slice ends earlier instead. */
  void addUnsorted(byte[] key, int keyLength, Versioned value) {
    int start = data.size();
    StoredValue.append(value, data.put(key, 0, keyLength));
    endRow(start, keyLength, null);
    if (sizeBytes() > 3 * MOST_BYTES || rows.size() / 3 > mostRows) {
      keepFirst(2 * MOST_BYTES);
    }
  }

  /** The part of a finished slice that lies in a range, which starts within it. */
  ScanSlice part(ScanRange range) {
    byte[] end = range.compare(range.end(), covered.end()) < 0 ? range.end() : covered.end();
    return new ScanSlice(
        data,
        rows.subList(rowsBefore(range.start()), rowsBefore(end)),
        range.between(range.start(), end));
  }

  /** Puts the rows in the scan's order. A row that was added twice is kept once. */
  void sort() {
    byte[] all = data.array();
    Comparator<Place> ascending =
        (a, b) -> Arrays.compareUnsigned(all, a.key, a.value, all, b.key, b.value);
    rows.sort(covered.reverse() ? ascending.reversed() : ascending);
    int kept = 0;
    for (int row = 0; row < rows.size(); row++) {
      if (kept == 0 || ascending.compare(rows.get(kept - 1), rows.get(row)) != 0) {
        rows.set(kept++, rows.get(row));
      }
    }
    rows.subList(kept, rows.size()).clear();
  }

  private void endBefore(byte[] key) {
    covered = covered.between(covered.start(), covered.edgeBefore(key));
  }

  private void addUpTo(long seqno, byte[] key, byte[] stored) {
    rowsRead++;
    bytesRead += (long) ROW_OVERHEAD_BYTES + key.length + stored.length;
    long written = StoredValue.seqnoOf(stored);
    if (written > seqno) {
      newestLeftOut = Math.max(newestLeftOut, written);
    } else {
      int start = data.size();
      boolean isLong = stored.length >= LONG_VALUE_BYTES;
      data.put(key, 0, key.length).put(stored, 0, isLong ? 0 : stored.length);
      endRow(start, key.length, isLong ? stored : null);
    }
  }

  /** Lists the row whose bytes were just added to the array. */
  private void endRow(int start, int keyLength, byte @Nullable [] apart) {
    rows.add(new Place(start, start + keyLength, data.size(), apart));
    bytesApart += apart == null ? 0 : apart.length;
  }

  private void keepFirst(int bytes) {
    sort();
    byte[] old = data.array();
    List<Place> sorted = rows;
    data = new ByteWriter(Math.min(bytes, data.size()));
    rows = new ArrayList<>();
    bytesApart = 0;
    for (Place place : sorted) {
      if (sizeBytes() >= bytes || rows.size() / 2 >= mostRows) {
        endBefore(Arrays.copyOfRange(old, place.key, place.value));
        return;
      }
      int start = data.size();
      data.put(old, place.key, place.end - place.key);
      endRow(start, place.value - place.key, place.apart);
    }
  }

  private byte[] keyAt(Place place) {
    return Arrays.copyOfRange(data.array(), place.key, place.value);
  }

  private int rowsBefore(byte[] edge) {
    int found =
        Collections.binarySearch(Lists.transform(rows, this::keyAt), edge, covered::compare);
    return found < 0 ? -found - 1 : covered.reverse() ? found + 1 : found;
  }
}
