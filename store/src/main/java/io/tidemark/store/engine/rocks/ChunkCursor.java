package io.tidemark.store.engine.rocks;

import io.tidemark.api.Limits;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import java.util.Arrays;

/** Reads a range in ever larger chunks, and holds no native handle in between. */
final class ChunkCursor implements Cursor {
  @FunctionalInterface
  interface Source {
    Chunk read(byte[] from, byte[] to, int mostRows);
  }

  private static final int FIRST_ROWS = 16;
  private static final int MOST_ROWS = Limits.PAGE_ROWS / 2;

  private final Source source;
  private final byte[] to;
  private int nextRows = FIRST_ROWS;
  private Chunk chunk;
  private int index = -1;

  ChunkCursor(Source source, byte[] from, byte[] to) {
    this.source = source;
    this.to = to;

    this.chunk = new Chunk(from);
  }

  @Override
  public boolean next() {
    index++;
    while (index >= chunk.size()) {
      if (Arrays.compareUnsigned(chunk.end, to) >= 0) {
        return false;
      }
      chunk = source.read(chunk.end, to, nextRows);
      nextRows = Math.min(nextRows * 4, MOST_ROWS);
      index = 0;
    }
    return true;
  }

  @Override
  public byte[] key() {
    return chunk.key(index);
  }

  @Override
  public Versioned value() {
    return chunk.value(index);
  }

  @Override
  public void close() {}
}
