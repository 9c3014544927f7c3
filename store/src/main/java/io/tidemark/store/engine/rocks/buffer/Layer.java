package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one drain did, as it lies in a buffer until that is flushed.
 *
 * @param lastSeqno the engine's position with this layer
 */
public record Layer(WriteBuffer buffer, long lastSeqno, Map<Column, ColumnRows> rows) {
  /** The row of a key, if this drain wrote it. */
  public @Nullable BufferedRow find(byte[] key) {
    ColumnRows column = rows.get(Column.ofKey(key));
    long hash = KeyHash.of(key);
    return column != null && column.mayHold(hash) ? column.find(key, hash) : null;
  }

  /** The rows from the start of a scan on, or null if the scan's column has none. */
  public @Nullable RowCursor cursor(ScanRange range) {
    ColumnRows column = rows.get(Column.ofKey(range.from()));
    return column == null ? null : new RowCursor(column, range);
  }

  /** Appends the history of one of a table's keys to its row. */
  @FunctionalInterface
  public interface HistoryWriter {
    HistoryWriter NONE = (_, _, _) -> {};

    void append(TableWrites table, int key, ByteWriter row);
  }

  /** Takes tables in key order, and records of {@link Column#META}, which go to the buffer. */
  public static final class Builder implements AtomicWrites {
    /** Rows leave the heap this many bytes at a time, while they are in the processor's cache. */
    private static final int BLOCK_BYTES = 8 << 10;

    private static final int PREFETCHED_KEYS = 32;

    private record Tables(List<TableRows> rows, List<TableWrites> writes) {}

    private final WriteBuffer buffer;
    private final Map<Column, Tables> columns = new EnumMap<>(Column.class);
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private boolean hasMeta;
    private long batchedBytes;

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

    /** Stores a row for each key. The table must stay as it is until the layer is built. */
    public void add(TableWrites table, HistoryWriter history) {
      table.prefetch();
      int[] addresses = new int[table.keyCount()];
      for (int key = 0; key < addresses.length; ) {
        key = addBlock(table, key, addresses, history);
      }
      Tables tables =
          columns.computeIfAbsent(
              table.column(), _ -> new Tables(new ArrayList<>(), new ArrayList<>()));
      tables.rows.add(new TableRows(table.prefix(), addresses));
      tables.writes.add(table);
    }

    public boolean isEmpty() {
      return columns.isEmpty() && !hasMeta;
    }

    public Layer build(long lastSeqno, long nowMillis) {
      Map<Column, ColumnRows> rows = new EnumMap<>(Column.class);
      columns.forEach(
          (column, tables) ->
              rows.put(column, new ColumnRows(buffer.memory(), tables.rows, tables.writes)));
      int tables = columns.values().stream().mapToInt(each -> each.rows.size()).sum();
      buffer.noteWrite(tables, batchedBytes, nowMillis);
      return new Layer(buffer, lastSeqno, rows);
    }

    /** Stores the rows from one key on that fill a block, and returns the key after them. */
    private int addBlock(TableWrites table, int first, int[] addresses, HistoryWriter history) {
      block.truncate(0);
      int end = first;
      for (; end < addresses.length && block.size() < BLOCK_BYTES; end++) {
        if (end % PREFETCHED_KEYS == 0) {
          table.prefetch(end, Math.min(end + PREFETCHED_KEYS, addresses.length));
        }
        addresses[end] = block.size();
        addRow(table, end, history);
      }
      int base = buffer.memory().store(block.array(), block.size());
      for (int key = first; key < end; key++) {
        addresses[key] += base;
      }
      return end;
    }

    private void addRow(TableWrites table, int key, HistoryWriter history) {
      int start = block.skip(BufferedRow.HEADER_BYTES);
      int keyLength = table.keyLength(key);
      int valueOffset = block.put(table.keyArray(), table.keyOffset(key), keyLength).size();
      int state = table.lastState(key);
      int valueLength = TableWrites.DELETED;
      if (!table.isDelete(state)) {
        StoredValue.append(table, state, block);
        valueLength = block.size() - valueOffset;
      }
      int historyOffset = block.size();
      history.append(table, key, block);
      int historyLength = block.size() - historyOffset;
      BufferedRow.putHeader(block.array(), start, keyLength, valueLength, historyLength);
      batchedBytes += historyLength == 0 ? 0 : keyLength + historyLength;
      batchedBytes += table.column() == Column.LARGE ? historyOffset - start : 0;
    }

    private void putMeta(Column column, byte[] key, byte @Nullable [] value) {
      Check.that(column == Column.META, "rows come a table at a time");
      buffer.putMeta(key, value);
      hasMeta = true;
    }
  }
}
