package io.tidemark.store.engine.rocks.buffer;

import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.engine.Refusals;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Iterator;

/** Walks {@link SortedRows}, copying a block at a time. Each row is valid until the next. */
public final class RowCursor implements Tournament.Source {
  private final ByteReader in = new ByteReader();
  private final Iterator<MemorySegment> blocks;
  private final boolean reverse;

  /** In reverse, where the block's rows that are still to come begin. */
  private int[] rowOffsets = {};

  private int rowsLeft;
  private int blockBytes;
  private byte[] block = {};
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private boolean valid;

  /** Starts on the first row at or after a key, or in reverse on the last row before it. */
  RowCursor(SortedRows rows, byte[] edge, boolean reverse) {
    this.reverse = reverse;
    this.blocks = rows.blocksFrom(edge, reverse).iterator();
    do {
      next();
    } while (valid && (compareKey(edge) < 0) != reverse);
  }

  @Override
  public boolean isValid() {
    return valid;
  }

  @Override
  public void next() {
    valid = (reverse ? rowsLeft > 0 : in.remaining() > 0) || loadBlock();
    if (valid) {
      if (reverse) {
        int offset = rowOffsets[--rowsLeft];
        in.reset(block, offset, blockBytes - offset);
      }
      readRow();
    }
  }

  private void readRow() {
    keyLength = in.getLength();
    keyOffset = in.skip(keyLength);
    valueLength = (int) in.getNumber() + KeyState.DELETED;
    valueOffset = in.skip(Math.max(valueLength, 0));
  }

  int compareKey(byte[] key) {
    return Arrays.compareUnsigned(block, keyOffset, keyOffset + keyLength, key, 0, key.length);
  }

  public boolean isDelete() {
    return valueLength == KeyState.DELETED;
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(block, keyOffset, keyOffset + keyLength);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(block, valueOffset, valueOffset + valueLength);
  }

  /** Holds the key and the value. */
  @Override
  public byte[] array() {
    return block;
  }

  @Override
  public int keyOffset() {
    return keyOffset;
  }

  @Override
  public int keyLength() {
    return keyLength;
  }

  public int valueOffset() {
    return valueOffset;
  }

  public int valueLength() {
    return valueLength;
  }

  private boolean loadBlock() {
    if (!blocks.hasNext()) {
      return false;
    }
    MemorySegment source = blocks.next();
    int size = (int) source.byteSize();
    if (block.length < size) {
      block = new byte[size + size / 8];
    }
    try {
      MemorySegment.copy(source, ValueLayout.JAVA_BYTE, 0, block, 0, size);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
    in.reset(block, 0, size);
    blockBytes = size;
    while (reverse && in.remaining() > 0) {
      rowOffsets = Ints.ensureCapacity(rowOffsets, rowsLeft + 1, 128);
      rowOffsets[rowsLeft++] = size - in.remaining();
      readRow();
    }
    return true;
  }
}
