package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.table.TableWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A prototype that only pays for the work: counters change in one cache line each, their old states
 * go to a ring, and a flush writes the changed slots and the ring in the stored formats. It has no
 * readers, terms, deletes, bands, eviction or hot cache, and nothing ingests its files.
 */
public final class InPlaceCounters {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SLOTS = 1 << 22;
  private static final int STAGED = 256;
  // A slot. The key lies where a buffer's row has it, so that KeySort can read it.
  private static final int FLUSH = 0;
  private static final int DIRTY = 4;
  private static final int VALUE = 48;
  private static final int SEQNO = 56;
  private static final MemorySegment TABLE = Platform.inHugePages(64L * SLOTS + 4096, Arena.global());

  private static final byte[] keys = new byte[STAGED * 32 + 64];
  private static final int[] lengths = new int[STAGED];
  private static final int[] slots = new int[STAGED];
  private static final long[] values = new long[2 * STAGED];
  private static int staged;
  private static final long[] ring = new long[16 << 20];
  private static final long[] gathered = new long[16 << 20];
  private static int writes;
  private static final int[] dirty = new int[SLOTS];
  private static final int[] ends = new int[SLOTS];
  private static int dirtyCount;
  private static int flush = 1;
  public static long sink;

  static {
    TABLE.fill((byte) 0);
  }

  public static boolean takes(BatchReader write) {
    byte[] key = write.keyArray();
    int length = write.keyLength();
    if (key[0] != 0 || write.valueLength() != Long.BYTES || length > 32) {
      return false;
    }
    Words.append(key, 0, keys, 32 * staged, length);
    WORD.set(keys, 32 * staged + length, 0L);
    WORD.set(keys, 32 * staged + length + 8, 0L);
    WORD.set(keys, 32 * staged + length + 16, 0L);
    lengths[staged] = length;
    values[2 * staged] = (long) ByteWriter.LONG.get(write.valueArray(), write.valueOffset());
    values[2 * staged + 1] = write.seqno();
    if (++staged == STAGED) {
      store();
    }
    return true;
  }

  private static void store() {
    for (int i = 0; i < staged; i++) {
      slots[i] = ((int) KeyHash.of(keys, 32 * i, lengths[i]) & (SLOTS - 1)) << 6;
    }
    long sum = 0;
    for (int i = 0; i < staged; i++) {
      sum += TABLE.get(JAVA_INT, slots[i]);
    }
    sink += sum;
    for (int i = 0; i < staged; i++) {
      int at = find(i);
      if (TABLE.get(JAVA_INT, at + FLUSH) != flush) {
        TABLE.set(JAVA_INT, at + FLUSH, flush);
        TABLE.set(JAVA_INT, at + DIRTY, dirtyCount);
        dirty[dirtyCount++] = at;
      }
      ring[2 * writes] = (long) TABLE.get(JAVA_INT, at + DIRTY) << 40 | TABLE.get(JAVA_LONG, at + SEQNO);
      ring[2 * writes++ + 1] = TABLE.get(JAVA_LONG, at + VALUE);
      TABLE.set(JAVA_LONG, at + VALUE, values[2 * i]);
      TABLE.set(JAVA_LONG, at + SEQNO, values[2 * i + 1]);
    }
    staged = 0;
  }

  private static int find(int i) {
    for (int at = slots[i]; ; at = (at + 64) & (64 * SLOTS - 1)) {
      int length = TABLE.get(JAVA_INT, at + RowFormat.KEY_LENGTH_AT);
      if (length == 0) {
        TABLE.set(JAVA_INT, at + RowFormat.KEY_LENGTH_AT, lengths[i]);
        for (int word = 0; word < 32; word += 8) {
          TABLE.set(JAVA_LONG, at + RowFormat.KEY_AT + word, (long) WORD.get(keys, 32 * i + word));
        }
        return at;
      }
      long differs = length ^ lengths[i];
      for (int word = 0; word < 32; word += 8) {
        differs |= TABLE.get(JAVA_LONG, at + RowFormat.KEY_AT + word) ^ (long) WORD.get(keys, 32 * i + word);
      }
      if (differs == 0) {
        return at;
      }
    }
  }

  public static void flush(Path folder) throws IOException {
    store();
    int[] sorted = Arrays.copyOf(dirty, dirtyCount);
    new KeySort(TABLE, sorted, 1).finish();
    Arrays.fill(ends, 0, dirtyCount, 0);
    for (int i = 0; i < writes; i++) {
      ends[(int) (ring[2 * i] >>> 40)]++;
    }
    int[] order = new int[dirtyCount];
    for (int i = 0; i < dirtyCount; i++) {
      order[i] = TABLE.get(JAVA_INT, sorted[i] + DIRTY);
    }
    for (int i = 0, start = 0; i < dirtyCount; i++) {
      int count = ends[order[i]];
      ends[order[i]] = start;
      start += count;
    }
    for (int i = 0; i < writes; i++) {
      int to = ends[(int) (ring[2 * i] >>> 40)]++;
      gathered[2 * to] = ring[2 * i] & ((1L << 40) - 1);
      gathered[2 * to + 1] = ring[2 * i + 1];
    }
    for (int i = 0; i < dirtyCount; i++) {
      order[i] = ends[order[i]];
    }
    write(sorted, order, folder.resolve("rows.sst"), folder.resolve("undo.sst"));
    writes = 0;
    dirtyCount = 0;
    flush++;
  }

  private static void write(int[] sorted, int[] endOf, Path rowFile, Path undoFile) throws IOException {
    var prefetch = new Prefetch();
    var value = new ByteWriter(64);
    var states = new ByteWriter(1 << 16);
    var block = new ByteWriter(1 << 16);
    byte[] key = new byte[64];
    byte[] last = new byte[64];
    long blocks = 0;
    try (var rows = new TableWriter(rowFile, TableShape.of(Column.SMALL), 4096);
        var undo = new TableWriter(undoFile, TableShape.of(Column.UNDO), 4096)) {
      for (int i = 0, state = 0; i < sorted.length; i++) {
        if (i % STAGED == 0) {
          prefetch.touch(TABLE, sorted, i, Math.min(sorted.length, i + STAGED), 1);
        }
        int length = TABLE.get(JAVA_INT, sorted[i] + RowFormat.KEY_LENGTH_AT);
        long newest = TABLE.get(JAVA_LONG, sorted[i] + SEQNO);
        Words.append(TABLE, sorted[i] + RowFormat.KEY_AT, key, 0, length);
        value.truncate(0);
        rows.put(key, length, value.putNumber(1).putNumber(newest).putLong(TABLE.get(JAVA_LONG, sorted[i] + VALUE)));
        long first = gathered[2 * state];
        long before = first;
        states.truncate(0);
        for (; state < endOf[i]; state++) {
          states.putNumber(gathered[2 * state] - before).putNumber(1).putByte(10).putLong(gathered[2 * state + 1]);
          before = gathered[2 * state];
        }
        states.putNumber(newest - before).putNumber(1).putByte(1);
        int shared = block.size() == 0 ? 0 : Math.max(0, Arrays.mismatch(last, 0, length, key, 0, length));
        Words.append(key, 0, last, 0, length);
        block.putNumber(shared).putSized(key, shared, length - shared);
        block.putNumber(first).putSized(states.array(), 0, states.size());
        if (block.size() >= 16 << 10 || i == sorted.length - 1) {
          undo.put(new ByteWriter(8).putLong(blocks++).array(), 8, block);
          block.truncate(0);
        }
      }
      rows.finish();
      undo.finish();
    }
    for (Path file : new Path[] {rowFile, undoFile}) {
      DataFiles.checkJustWritten(file);
      Files.delete(file);
    }
  }
}
