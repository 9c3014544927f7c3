package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A buffer as it was after one drain. It finds any row that the buffer had by then, and lists the
 * rows that this drain brought in, for scans.
 */
public final class Layer {
  private final WriteBuffer buffer;
  private final MemorySegment memory;
  private final @Nullable RowIndex index;

  /** The rows from this address on came later. */
  private final int end;

  private final long lastSeqno;

  /** Every table that the drain wrote to, in key order. */
  private final List<TableRows> tables;

  private Layer(WriteBuffer buffer, long lastSeqno, List<TableRows> tables) {
    this.buffer = buffer;
    this.memory = buffer.memory().segment();
    this.index = buffer.index();
    this.end = buffer.memory().end();
    this.lastSeqno = lastSeqno;
    this.tables = tables;
  }

  public WriteBuffer buffer() {
    return buffer;
  }

  /** The engine's position with this layer. */
  public long lastSeqno() {
    return lastSeqno;
  }

  /** A key's row on its newest state, if this drain or an earlier one of the buffer wrote it. */
  public @Nullable BufferedRow find(byte[] key, long hash) {
    try {
      return index == null ? null : find(index, key, hash);
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
  }

  /** Starts fetching the slots of some keys from memory. The result means nothing. */
  long prefetch(long[] hashes) {
    long sum = 0;
    try {
      for (int i = 0; index != null && i < hashes.length; i++) {
        sum += index.entry(memory, index.firstSlot(hashes[i]));
      }
    } catch (IllegalStateException freed) {
      throw Refusals.closed();
    }
    return sum;
  }

  MemorySegment memory() {
    return memory;
  }

  List<TableRows> tables() {
    return tables;
  }

  /** The tables that have brought in rows which may lie in a range, in the order of its scan. */
  List<TableRows> tablesIn(ScanRange range) {
    int from = Halving.firstMatch(tables, table -> !table.liesBefore(range.from()));
    int to = Halving.firstMatch(tables, table -> table.liesFrom(range.to()));
    List<TableRows> met = tables.subList(from, Math.max(from, to));
    return range.reverse() ? met.reversed() : met;
  }

  private @Nullable BufferedRow find(RowIndex rows, byte[] key, long hash) {
    for (int slot = rows.firstSlot(hash); ; slot = rows.after(slot)) {
      long entry = rows.entry(memory, slot);
      if (entry == RowIndex.FREE) {
        return null;
      }
      if (RowIndex.matches(entry, hash) && RowIndex.rowOf(entry) < end) {
        BufferedRow row = new BufferedRow(memory, lastSeqno);
        row.loadKey(RowIndex.rowOf(entry));
        if (row.compareKey(key) == 0) {
          row.loadNewest();
          return row;
        }
      }
    }
  }

  /** Takes records of {@link Column#META}, which go to the buffer, and a drain's tables. */
  public static final class Builder implements AtomicWrites {
    private final WriteBuffer buffer;
    private List<TableWrites> tables = List.of();
    private boolean hasMeta;

    public Builder(WriteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public void put(Column column, byte[] key, ByteWriter value) {
      putMeta(column, key, value.toArray());
    }

    @Override
    public void delete(Column column, byte[] key) {
      putMeta(column, key, null);
    }

    /** Takes what a {@link RowWriter} has finished in the same buffer. */
    public void setTables(List<TableWrites> written) {
      tables = written;
    }

    public boolean isEmpty() {
      return tables.isEmpty() && !hasMeta;
    }

    public Layer build(long lastSeqno, long nowMillis) {
      buffer.noteWrite(tables, nowMillis);
      return new Layer(buffer, lastSeqno, tables.stream().map(TableWrites::rows).toList());
    }

    private void putMeta(Column column, byte[] key, byte @Nullable [] value) {
      Check.that(column == Column.META, "rows come through a row writer");
      buffer.putMeta(key, value);
      hasMeta = true;
    }
  }
}
