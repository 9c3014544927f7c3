package io.tidemark.store.engine.rocks;

import com.google.common.collect.Lists;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Consecutive rows of a scan: all that there are from where it began up to {@link #end}. Their
 * bytes lie in one array, because a long scan otherwise spends its time on cache misses.
 */
final class Chunk {
  /** Where a row's key and its {@link StoredValue} lie in the array. */
  private record Place(int key, int value, int end) {}

  /** Bounds the heap that one scan holds. */
  static final int MOST_BYTES = 8 << 20;

  private static final int ROW_OVERHEAD_BYTES = 32;

  /** Longer scans would push what transactions need out of the cache. */
  private static final int MOST_CACHED_ROWS = 256;

  byte[] end;
  private ByteWriter data;
  private List<Place> rows;
  private long newestLeftOut;
  private int rowsRead;
  private long bytesRead;

  Chunk(byte[] end) {
    this(new ByteWriter(256), new ArrayList<>(), end);
  }

  private Chunk(ByteWriter data, List<Place> rows, byte[] end) {
    this.data = data;
    this.rows = rows;
    this.end = end;
  }

  /** Reads a generation's first rows from {@code from} on, less those written after a version. */
  static Chunk read(Generation generation, byte[] from, byte[] to, int mostRows, long seqno) {
    Chunk chunk = new Chunk(to);
    generation.scan(
        Column.ofKey(from),
        from,
        to,
        mostRows <= MOST_CACHED_ROWS,
        (key, stored) -> {
          if (chunk.rowsRead == mostRows || chunk.bytesRead >= MOST_BYTES) {
            chunk.end = key;
            return false;
          }
          chunk.addUpTo(seqno, key, stored);
          return true;
        });
    return chunk;
  }

  int size() {
    return rows.size();
  }

  int sizeBytes() {
    return data.size() + ROW_OVERHEAD_BYTES * rows.size();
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
    return StoredValue.decode(data.array(), place.value, place.end - place.value);
  }

  /** Adds a row in any order. If that makes too many, the chunk ends earlier instead. */
  void addUnsorted(byte[] key, int keyLength, Versioned value) {
    int start = data.size();
    StoredValue.append(value, data.put(key, 0, keyLength));
    rows.add(new Place(start, start + keyLength, data.size()));
    if (sizeBytes() > 3 * MOST_BYTES) {
      keepFirst(2 * MOST_BYTES);
    }
  }

  /** The part of a finished chunk that lies in a range. */
  Chunk slice(byte[] from, byte[] to) {
    byte[] sliceEnd = Arrays.compareUnsigned(to, end) < 0 ? to : end;
    return new Chunk(data, rows.subList(indexOf(from), indexOf(sliceEnd)), sliceEnd);
  }

  void sort() {
    byte[] all = data.array();
    rows.sort((a, b) -> Arrays.compareUnsigned(all, a.key, a.value, all, b.key, b.value));
  }

  private void addUpTo(long seqno, byte[] key, byte[] stored) {
    rowsRead++;
    bytesRead += (long) ROW_OVERHEAD_BYTES + key.length + stored.length;
    long written = StoredValue.seqnoOf(stored);
    if (written > seqno) {
      newestLeftOut = Math.max(newestLeftOut, written);
    } else {
      int start = data.size();
      data.put(key, 0, key.length).put(stored, 0, stored.length);
      rows.add(new Place(start, start + key.length, data.size()));
    }
  }

  private void keepFirst(int bytes) {
    sort();
    byte[] old = data.array();
    List<Place> sorted = rows;
    data = new ByteWriter(bytes);
    rows = new ArrayList<>();
    for (Place place : sorted) {
      if (sizeBytes() >= bytes) {
        end = Arrays.copyOfRange(old, place.key, place.value);
        return;
      }
      int start = data.size();
      data.put(old, place.key, place.end - place.key);
      rows.add(new Place(start, start + place.value - place.key, data.size()));
    }
  }

  private byte[] keyAt(Place place) {
    return Arrays.copyOfRange(data.array(), place.key, place.value);
  }

  private int indexOf(byte[] key) {
    int found =
        Collections.binarySearch(Lists.transform(rows, this::keyAt), key, Arrays::compareUnsigned);
    return found >= 0 ? found : -found - 1;
  }
}
