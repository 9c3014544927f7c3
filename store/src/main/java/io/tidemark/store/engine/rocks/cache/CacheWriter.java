package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one flush's rows through the caches. Readers look into the write buffers first, so a key
 * costs the caches one write for each flush, however often it changed.
 */
public final class CacheWriter {
  /** A longer value takes more time to copy than to place, and should not pile up here. */
  private static final int MOST_WAITING_BYTES = 4096;

  private final HotCache hot;
  private final LargeValueCache large;
  private final ByteWriter largeValue = new ByteWriter(4096);

  // Rows of one column wait here, so that their entries are fetched from memory together.
  private final byte[][] keys = new byte[HotCache.MOST_PUTS][];
  private final long[] hashes = new long[HotCache.MOST_PUTS];
  private final ByteWriter[] values =
      Stream.generate(() -> new ByteWriter(64))
          .limit(HotCache.MOST_PUTS)
          .toArray(ByteWriter[]::new);
  private int count;
  private boolean areLarge;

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
      addLarge(row, null);
    }
  }

  /** Takes a row of the large layout whose value has been given a place. */
  public void add(BufferedRow row, ValuePlace place) {
    addLarge(row, place);
  }

  /** Call it before readers lose the flush's buffer. */
  public void finish() {
    for (int i = 0; i < count; i++) {
      hashes[i] = KeyHash.of(keys[i]);
    }
    if (areLarge) {
      large.prefetch(hashes, count);
      for (int i = 0; i < count; i++) {
        large.put(keys[i], hashes[i], values[i]);
      }
    } else {
      hot.putAll(keys, hashes, values, count);
    }
    count = 0;
  }

  private void addSmall(BufferedRow row) {
    byte[] key = row.copyKey();
    if (row.valueLength() > Buckets.BYTES) { // It will get no entry, and should not pile up here.
      hot.put(key, KeyHash.of(key), stored(row, null, largeValue).array(), largeValue.size());
      return;
    }
    queue(key, row, null, false);
  }

  private void addLarge(BufferedRow row, @Nullable ValuePlace place) {
    byte[] key = row.copyKey();
    if (row.valueLength() > MOST_WAITING_BYTES) {
      large.put(key, KeyHash.of(key), stored(row, place, largeValue));
    } else {
      queue(key, row, place, true);
    }
  }

  private void queue(byte[] key, BufferedRow row, @Nullable ValuePlace place, boolean isLarge) {
    if (isLarge != areLarge) {
      finish();
      areLarge = isLarge;
    }
    keys[count] = key;
    values[count] = stored(row, place, values[count]);
    if (++count == keys.length) {
      finish();
    }
  }

  /** Empty for a delete. */
  private static ByteWriter stored(BufferedRow row, @Nullable ValuePlace place, ByteWriter value) {
    value.truncate(0);
    if (place != null) {
      place.appendStored(value);
      row.appendValue(value);
    } else if (!row.isDelete()) {
      row.appendStored(value);
    }
    return value;
  }
}
