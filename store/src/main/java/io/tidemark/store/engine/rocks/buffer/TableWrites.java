package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Tuning;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What one drain has done to one table. It numbers the keys that the drain has <em>brought in</em>
 * from zero: those that the buffer lacked, and those that it held as deleted.
 */
public final class TableWrites {
  /** About what an undo record takes for a state, beside the value. */
  private static final int STATE_OVERHEAD_BYTES = 4;

  private final byte[] prefix;
  private final Column column;
  private final RowMemory memory;
  private final Prefetch prefetch;
  private final BitSet unknownPriors = new BitSet();

  private int[] rows = new int[16];
  private long[] hashes = new long[16];
  private int keyCount;

  private long grownBytes;
  private long replacedBytes;
  private long replacedLargeBytes;
  private boolean hasDeletes;

  TableWrites(byte[] prefix, RowMemory memory, Prefetch prefetch) {
    this.prefetch = prefetch;
    this.prefix = prefix;
    this.column = Column.ofKey(prefix);
    this.memory = memory;
  }

  /** What all of the table's stored keys begin with. */
  public byte[] prefix() {
    return prefix;
  }

  public Column column() {
    return column;
  }

  public int keyCount() {
    return keyCount;
  }

  public byte[] copyKey(int key) {
    long row = rows[key];
    MemorySegment segment = memory.segment();
    byte[] copy = new byte[RowFormat.keyLength(segment, row)];
    MemorySegment.copy(
        segment, ValueLayout.JAVA_BYTE, row + RowFormat.KEY_AT, copy, 0, copy.length);
    return copy;
  }

  /** Fetches some keys from memory together, before they are copied. */
  public void prefetch(int fromKey, int toKey) {
    prefetch.touch(memory.segment(), rows, fromKey, toKey, RowFormat.KEY_AT + 4 * Long.BYTES);
  }

  /** Copies a key into a reused array, from its start. */
  public void copyKey(int key, ByteWriter into) {
    long row = rows[key];
    MemorySegment segment = memory.segment();
    into.truncate(0);
    int _ = into.skip(RowFormat.keyLength(segment, row));
    Words.append(segment, row + RowFormat.KEY_AT, into.array(), 0, into.size());
  }

  /** The key's {@link KeyHash}. */
  public long hash(int key) {
    return hashes[key];
  }

  /** A key's row, on its newest state. */
  public BufferedRow read(int key) {
    BufferedRow row = new BufferedRow(memory.segment(), Long.MAX_VALUE);
    row.loadKey(rows[key]);
    row.loadNewest();
    return row;
  }

  public boolean isPriorUnknown(int key) {
    return unknownPriors.get(key);
  }

  /** The keys whose priors the leader did not send. */
  public List<Integer> keysWithUnknownPriors() {
    return unknownPriors.stream().boxed().toList();
  }

  /** About how many bytes of history the drain has made, as far as priors are known. */
  public long replacedBytes() {
    return replacedBytes;
  }

  /** The bytes of the known priors that are large enough for RocksDB to store apart. */
  public long replacedLargeBytes() {
    return replacedLargeBytes;
  }

  public boolean hasDeletes() {
    return hasDeletes;
  }

  /** Counts a value from before the buffer that the drain has replaced. */
  public void countPrior(int keyLength, int length) {
    replacedBytes += keyLength + length + 2L * STATE_OVERHEAD_BYTES;
    replacedLargeBytes += length >= Tuning.SEPARATED_BYTES ? length : 0;
  }

  /** Counts a write that has replaced a state in the buffer. */
  void countState(int replacedLength, int length) {
    replacedBytes += replacedLength + STATE_OVERHEAD_BYTES;
    grownBytes += length - replacedLength;
    hasDeletes |= length == RowFormat.DELETED;
  }

  /** Counts a write that has made a row. */
  void countRow(int keyLength, int length) {
    grownBytes += keyLength + Long.BYTES + length;
    hasDeletes |= length == RowFormat.DELETED;
  }

  void bringIn(int row, long hash, boolean isPriorUnknown) {
    if (keyCount == rows.length) {
      rows = Arrays.copyOf(rows, 4 * keyCount);
      hashes = Arrays.copyOf(hashes, 4 * keyCount);
    }
    if (isPriorUnknown) {
      unknownPriors.set(keyCount);
    }
    rows[keyCount] = row;
    hashes[keyCount++] = hash;
  }

  int row(int key) {
    return rows[key];
  }

  /** By how much the drain has raised the sum of {@link BufferedRow#sizeBytes}. */
  long grownBytes() {
    return grownBytes;
  }

  TableRows rows() {
    return new TableRows(prefix, Arrays.copyOf(rows, keyCount));
  }
}
