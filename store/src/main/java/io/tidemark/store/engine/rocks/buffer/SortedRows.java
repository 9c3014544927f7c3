package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.Column;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Puts and deletes of distinct keys in one column, in key order and never changed. They lie in
 * blocks outside the heap, which {@link RowCursor} reads.
 *
 * <pre>
 * row = sized key, (0 for a delete | the value's length + 1, the value)
 * </pre>
 */
final class SortedRows {
  /** A reader copies one block for each seek, and the heap holds a key for each. */
  private static final int BLOCK_BYTES = 4096;

  /** Procedures scan small tables, and a busy one has rows in every layer. */
  private static final int SMALL_BLOCK_BYTES = 1024;

  private final byte[] firstKey;
  private final byte[][] lastKeys;
  private final List<MemorySegment> blocks;
  private final KeyFilter filter;

  private SortedRows(Builder builder, KeyFilter filter) {
    this.firstKey = builder.firstKey;
    this.lastKeys = builder.lastKeys.toArray(byte[][]::new);
    this.blocks = List.copyOf(builder.blocks);
    this.filter = filter;
  }

  boolean mayHold(long hash) {
    return filter.mayHold(hash);
  }

  boolean overlaps(byte[] from, byte[] to) {
    return Arrays.compareUnsigned(firstKey, to) < 0
        && Arrays.compareUnsigned(from, lastKeys[lastKeys.length - 1]) <= 0;
  }

  /** The blocks that a scan meets from an edge on, in its order. */
  List<MemorySegment> blocksFrom(byte[] edge, boolean reverse) {
    int found = Arrays.binarySearch(lastKeys, edge, Arrays::compareUnsigned);
    int index = found >= 0 ? found : -found - 1;
    return reverse
        ? blocks.subList(0, Math.min(index + 1, blocks.size())).reversed()
        : blocks.subList(index, blocks.size());
  }

  /** Takes at least one row, in key order. */
  static final class Builder {
    private final WriteBuffer memory;
    private final Column column;
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private final List<byte[]> lastKeys = new ArrayList<>();
    private final List<MemorySegment> blocks = new ArrayList<>();
    private long[] hashes = new long[64];
    private int count;
    private byte[] firstKey = {};
    private byte[] lastKey = {};

    public Builder(WriteBuffer memory, Column column) {
      this.memory = memory;
      this.column = column;
    }

    /**
     * Begins a row, and returns where the caller must append the value.
     *
     * @param valueLength or {@link KeyState#DELETED}
     */
    ByteWriter add(byte[] key, long hash, int valueLength) {
      if (block.size() >= (column == Column.SMALL ? SMALL_BLOCK_BYTES : BLOCK_BYTES)) {
        endBlock();
      }
      if (count == 0) {
        firstKey = key;
      } else if (count == hashes.length) {
        hashes = Arrays.copyOf(hashes, 4 * count);
      }
      hashes[count++] = hash;
      lastKey = key;
      return block.putSized(key, 0, key.length).putNumber(valueLength - KeyState.DELETED);
    }

    public SortedRows build() {
      endBlock();
      KeyFilter filter = new KeyFilter(count);
      for (int i = 0; i < count; i++) {
        filter.add(hashes[i]);
      }
      return new SortedRows(this, filter);
    }

    private void endBlock() {
      blocks.add(memory.store(column, block));
      lastKeys.add(lastKey);
      block.truncate(0);
    }
  }
}
