package io.tidemark.store.engine.rocks.table;

import com.google.common.primitives.Ints;
import io.tidemark.store.data.ByteWriter;

/**
 * One block of a table, as it is filled. A key leaves out what it shares with the one before,
 * except at a <em>restart</em>, where a reader's search by halves can begin.
 *
 * <pre>
 * block = entry*, where each restart lies (4)*, their number (4)
 * entry = bytes shared, length of the key's rest, value's length, that rest, value
 * </pre>
 */
final class TableBlock {
  private final ByteWriter bytes = new ByteWriter(8 << 10);
  private final int restartInterval;
  private int[] restarts = new int[32];
  private int restartCount;
  private int untilRestart;

  TableBlock(int restartInterval) {
    this.restartInterval = restartInterval;
  }

  /** Appends four bytes, the least significant first. */
  static ByteWriter putFixed(ByteWriter out, int value) {
    return out.putByte(value).putByte(value >>> 8).putByte(value >>> 16).putByte(value >>> 24);
  }

  int size() {
    return bytes.size();
  }

  /** Adds an entry of an index or of the table's properties, with all of its key. */
  void add(byte[] key, byte[] value) {
    boolean _ = beginEntry();
    bytes.putNumber(0).putNumber(key.length).putNumber(value.length);
    bytes.put(key, 0, key.length).put(value, 0, value.length);
  }

  /** Adds a row, whose key is followed by a tag of eight bytes. */
  void addRow(byte[] key, int length, int sharedWithLast, long tag, ByteWriter value) {
    int shared = beginEntry() ? 0 : sharedWithLast;
    int rest = length - shared;
    bytes.putNumber(shared).putNumber((long) rest + Long.BYTES).putNumber(value.size());
    bytes.put(key, shared, rest).putLong(Long.reverseBytes(tag));
    bytes.put(value.array(), 0, value.size());
  }

  /** The whole block, which is valid until {@link #clear}. */
  ByteWriter finish() {
    for (int i = 0; i < restartCount; i++) {
      putFixed(bytes, restarts[i]);
    }
    return putFixed(bytes, restartCount);
  }

  void clear() {
    bytes.truncate(0);
    restartCount = 0;
    untilRestart = 0;
  }

  /** Says whether the entry is a restart. */
  private boolean beginEntry() {
    if (--untilRestart > 0) {
      return false;
    }
    untilRestart = restartInterval;
    restarts = Ints.ensureCapacity(restarts, restartCount + 1, restartCount);
    restarts[restartCount++] = bytes.size();
    return true;
  }
}
