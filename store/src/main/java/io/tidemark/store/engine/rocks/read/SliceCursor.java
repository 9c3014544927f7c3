package io.tidemark.store.engine.rocks.read;

import io.tidemark.api.Limits;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.ScanRange;

/** Reads a range in ever larger slices, and holds no native handle in between. */
final class SliceCursor implements Cursor {
  @FunctionalInterface
  interface Source {
    ScanSlice read(ScanRange range, int mostRows);
  }

  private static final int FIRST_ROWS = 16;
  private static final int MOST_ROWS = Limits.PAGE_ROWS / 2;

  private final Source source;
  private final ScanRange range;
  private final int mostRows;
  private int nextRows;
  private ScanSlice slice;
  private int index = -1;

  SliceCursor(Source source, ScanRange range) {
    this(source, range, FIRST_ROWS, MOST_ROWS);
  }

  SliceCursor(Source source, ScanRange range, int firstRows, int mostRows) {
    this.nextRows = firstRows;
    this.mostRows = mostRows;
    this.source = source;
    this.range = range;
    this.slice = new ScanSlice(range.between(range.start(), range.start()));
  }

  @Override
  public boolean next() {
    index++;
    while (index >= slice.size()) {
      ScanRange rest = range.between(slice.covers().end(), range.end());
      if (rest.isEmpty()) {
        return false;
      }
      slice = source.read(rest, nextRows);
      nextRows = Math.min(nextRows * 4, mostRows);
      index = 0;
    }
    return true;
  }

  @Override
  public byte[] key() {
    return slice.key(index);
  }

  @Override
  public Versioned value() {
    return slice.value(index);
  }

  @Override
  public void close() {}
}
