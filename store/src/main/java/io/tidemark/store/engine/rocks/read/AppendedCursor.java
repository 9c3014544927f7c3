package io.tidemark.store.engine.rocks.read;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the rows that a span of transactions appended, from the segments that the span touches. It
 * holds no native handle between two slices. Appended rows never change, so it needs no undo runs.
 */
final class AppendedCursor implements Cursor {
  private static final int FIRST_BYTES = 8 << 10;
  private static final int MOST_BYTES = 2 << 20;

  private final ReadState state;
  private final long after;
  private final long through;
  private final Runnable afterSlice;
  private final List<byte[]> keys = new ArrayList<>();
  private final List<byte[]> values = new ArrayList<>();
  private ScanRange rest;
  private int sliceBytes = FIRST_BYTES;
  private long bytesLeft;
  private int index = -1;

  /** Calls {@code afterSlice} to check that no file can have gone from under what it has read. */
  AppendedCursor(ReadState state, ScanRange range, long after, long through, Runnable afterSlice) {
    this.state = state;
    this.rest = range;
    this.after = after;
    this.through = through;
    this.afterSlice = afterSlice;
  }

  /** For a caller that wants every row: each slice costs a seek in every segment. */
  @CanIgnoreReturnValue
  AppendedCursor inLargestSlices() {
    sliceBytes = MOST_BYTES;
    return this;
  }

  @Override
  public boolean next() {
    index++;
    while (index >= keys.size() && !rest.isEmpty()) {
      readSlice();
    }
    return index < keys.size();
  }

  @Override
  public byte[] key() {
    return keys.get(index);
  }

  @Override
  public Versioned value() {
    return StoredValue.decode(values.get(index));
  }

  @Override
  public void close() {}

  private void readSlice() {
    ScanRange range = rest;
    rest = range.between(range.end(), range.end());
    keys.clear();
    values.clear();
    index = 0;
    bytesLeft = sliceBytes;
    sliceBytes = Math.min(4 * sliceBytes, MOST_BYTES);
    state.scanAppended(
        range,
        after,
        through,
        (key, value) -> {
          if (Stamp.isBetween(key, after, through)) {
            keys.add(key);
            values.add(value);
          }
          bytesLeft -= (long) key.length + value.length;
          if (bytesLeft <= 0) {
            rest = range.between(range.edgeAfter(key), range.end());
          }
          return bytesLeft > 0;
        });
    afterSlice.run();
  }
}
