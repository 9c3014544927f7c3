package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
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

  /** The blocks from the one that would hold a key. */
  List<MemorySegment> blocksFrom(byte[] key) {
    int found = Arrays.binarySearch(lastKeys, key, Arrays::compareUnsigned);
    return blocks.subList(found >= 0 ? found : -found - 1, blocks.size());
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

    Builder(WriteBuffer memory, Column column) {
      this.memory = memory;
      this.column = column;
    }

    /**
     * Begins a row, and returns where the caller must append the value.
     *
     * @param valueLength or {@link Write#DELETED}
     */
    ByteWriter add(byte[] key, int valueLength) {
      if (block.size() >= BLOCK_BYTES) {
        endBlock();
      }
      if (count == 0) {
        firstKey = key;
      } else if (count == hashes.length) {
        hashes = Arrays.copyOf(hashes, 4 * count);
      }
      hashes[count++] = KeyHash.of(key);
      lastKey = key;
      return block.putSized(key, 0, key.length).putNumber(valueLength - Write.DELETED);
    }

    SortedRows build() {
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
