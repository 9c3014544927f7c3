package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import java.util.EnumMap;
import java.util.Map;

/** What one write did, as it lies in a buffer until that is flushed. */
public record Layer(WriteBuffer buffer, Map<Column, SortedRows> rows) {
  /**
   * Takes each column's rows in key order. Those of {@link Column#META} go straight to the buffer.
   */
  public static final class Builder implements AtomicWrites {
    private final WriteBuffer buffer;
    private final Map<Column, SortedRows.Builder> columns = new EnumMap<>(Column.class);
    private boolean hasMeta;

    public Builder(WriteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public void put(Column column, byte[] key, ByteWriter value) {
      if (column == Column.META) {
        buffer.putMeta(key, value.toArray());
        hasMeta = true;
      } else {
        rowsOf(column).add(key, KeyHash.of(key), value.size()).put(value.array(), 0, value.size());
      }
    }

    @Override
    public void delete(Column column, byte[] key) {
      if (column == Column.META) {
        buffer.putMeta(key, null);
        hasMeta = true;
      } else {
        rowsOf(column).add(key, KeyHash.of(key), KeyState.DELETED);
      }
    }

    /** Stores a key's new state. */
    public void put(Column column, KeyChange change) {
      KeyState write = change.last;
      if (write.isDelete()) {
        rowsOf(column).add(change.key, change.hash, KeyState.DELETED);
      } else {
        StoredValue.append(
            write, rowsOf(column).add(change.key, change.hash, StoredValue.sizeOf(write)));
      }
    }

    public boolean isEmpty() {
      return columns.isEmpty() && !hasMeta;
    }

    public Layer build(long nowMillis) {
      Map<Column, SortedRows> rows = new EnumMap<>(Column.class);
      columns.forEach((column, builder) -> rows.put(column, builder.build()));
      buffer.noteWrite(!rows.isEmpty(), nowMillis);
      return new Layer(buffer, rows);
    }

    private SortedRows.Builder rowsOf(Column column) {
      SortedRows.Builder rows = columns.get(column);
      if (rows == null) {
        rows = new SortedRows.Builder(buffer, column);
        columns.put(column, rows);
      }
      return rows;
    }
  }
}
