package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.util.stream.Stream;

/**
 * Writes one flush's rows through the caches. Readers look into the write buffers first, so a key
 * costs the caches one write for each flush, however often it changed.
 */
public final class CacheWriter {
  private final HotCache hot;
  private final LargeValueCache large;
  private final ByteWriter largeValue = new ByteWriter(4096);

  // Small rows wait here, so that their entries are fetched from memory together.
  private final byte[][] keys = new byte[HotCache.MOST_PUTS][];
  private final long[] hashes = new long[HotCache.MOST_PUTS];
  private final ByteWriter[] values =
      Stream.generate(() -> new ByteWriter(64))
          .limit(HotCache.MOST_PUTS)
          .toArray(ByteWriter[]::new);
  private int count;

  /** Begins to bring the caches up to a position. */
  public CacheWriter(HotCache hot, LargeValueCache large, long seqno) {
    this.hot = hot;
    this.large = large;
    hot.advance(seqno);
    large.advance(seqno);
  }

  /** Takes a row on its newest state. Those of columns that have no cache are passed over. */
  public void add(Column column, BufferedRow row) {
    if (column == Column.SMALL) {
      addSmall(row);
    } else if (column == Column.LARGE) {
      byte[] key = row.copyKey();
      large.put(key, KeyHash.of(key), stored(row, largeValue));
    }
  }

  /** Takes a row of the large layout whose value has been given a place. */
  public void add(BufferedRow row, ValuePlace place) {
    byte[] key = row.copyKey();
    largeValue.truncate(0);
    place.appendStored(largeValue);
    row.appendValue(largeValue);
    large.put(key, KeyHash.of(key), largeValue);
  }

  /** Call it before readers lose the flush's buffer. */
  public void finish() {
    for (int i = 0; i < count; i++) {
      hashes[i] = KeyHash.of(keys[i]);
    }
    hot.putAll(keys, hashes, values, count);
    count = 0;
  }

  private void addSmall(BufferedRow row) {
    byte[] key = row.copyKey();
    if (row.valueLength() > Buckets.BYTES) { // It will get no entry, and should not pile up here.
      hot.put(key, KeyHash.of(key), stored(row, largeValue).array(), largeValue.size());
      return;
    }
    keys[count] = key;
    values[count] = stored(row, values[count]);
    if (++count == keys.length) {
      finish();
    }
  }

  /** Empty for a delete. */
  private static ByteWriter stored(BufferedRow row, ByteWriter value) {
    value.truncate(0);
    if (!row.isDelete()) {
      row.appendStored(value);
    }
    return value;
  }
}
