package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.engine.Refusals;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Iterator;

/** Walks {@link SortedRows}, copying a block at a time. Each row is valid until the next. */
final class RowCursor {
  private final ByteReader in = new ByteReader();
  private final Iterator<MemorySegment> blocks;
  private byte[] block = {};
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;
  private boolean valid;

  /** Starts on the first row at or after a key. */
  RowCursor(SortedRows rows, byte[] from) {
    blocks = rows.blocksFrom(from).iterator();
    do {
      next();
    } while (valid && compareKey(from) < 0);
  }

  /** Whether it is on a row. */
  boolean isValid() {
    return valid;
  }

  void next() {
    valid = in.remaining() > 0 || loadBlock();
    if (valid) {
      keyLength = in.getLength();
      keyOffset = in.skip(keyLength);
      valueLength = (int) in.getNumber() + Write.DELETED;
      valueOffset = in.skip(Math.max(valueLength, 0));
    }
  }

  int compareKey(byte[] key) {
    return compareKey(key, 0, key.length);
  }

  int compareKey(RowCursor other) {
    return compareKey(other.block, other.keyOffset, other.keyLength);
  }

  int compareKey(byte[] array, int offset, int length) {
    return Arrays.compareUnsigned(
        block, keyOffset, keyOffset + keyLength, array, offset, offset + length);
  }

  boolean isDelete() {
    return valueLength == Write.DELETED;
  }

  byte[] copyKey() {
    return Arrays.copyOfRange(block, keyOffset, keyOffset + keyLength);
  }

  byte[] copyValue() {
    return Arrays.copyOfRange(block, valueOffset, valueOffset + valueLength);
  }

  /** Holds the key and the value. */
  byte[] array() {
    return block;
  }

  int keyOffset() {
    return keyOffset;
  }

  int keyLength() {
    return keyLength;
  }

  int valueOffset() {
    return valueOffset;
  }

  int valueLength() {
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
    return true;
  }
}
