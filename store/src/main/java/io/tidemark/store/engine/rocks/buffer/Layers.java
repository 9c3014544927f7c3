package io.tidemark.store.engine.rocks.buffer;

import com.google.common.collect.ImmutableList;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes since the last flush, which hide what RocksDB holds for their keys. Never changed. */
public final class Layers {
  public static final Layers NONE = new Layers(List.of(), 0);

  private final List<Layer> newestFirst;
  private final Map<Column, SortedRows[]> byColumn = new EnumMap<>(Column.class);

  private final long serial;

  private Layers(List<Layer> newestFirst, long serial) {
    this.serial = serial;
    this.newestFirst = newestFirst;
    for (Column column : Column.values()) {
      byColumn.put(
          column,
          newestFirst.stream()
              .flatMap(layer -> Stream.ofNullable(layer.rows().get(column)))
              .toArray(SortedRows[]::new));
    }
  }

  public Layers with(Layer newest) {
    return newest.rows().isEmpty()
        ? this
        : new Layers(
            ImmutableList.<Layer>builder().add(newest).addAll(newestFirst).build(), serial + 1);
  }

  public Layers without(WriteBuffer flushed) {
    return new Layers(
        newestFirst.stream().filter(layer -> layer.buffer() != flushed).toList(), serial);
  }

  /**
   * How many layers there have been since the engine was opened. It names this state of the rows.
   */
  public long serial() {
    return serial;
  }

  /** The serial of the state that RocksDB holds, below these layers. */
  public long storedSerial() {
    return serial - newestFirst.size();
  }

  public List<WriteBuffer> buffers() {
    return newestFirst.stream().map(Layer::buffer).distinct().toList();
  }

  /** The newest put or delete of a key, if there is one. */
  public @Nullable RowCursor find(Column column, byte[] key) {
    long hash = KeyHash.of(key);
    for (SortedRows rows : Objects.requireNonNull(byColumn.get(column))) {
      if (rows.mayHold(hash)) {
        RowCursor row = new RowCursor(rows, key, false);
        if (row.isValid() && row.compareKey(key) == 0) {
          return row;
        }
      }
    }
    return null;
  }

  /** All of a column's puts and deletes. */
  public RowMerge merge(Column column) {
    return new RowMerge(rowsOf(column), new byte[0], false);
  }

  /** Visits a range in order, as it is with these layers on top of what is stored. */
  public void scan(
      RecordSource stored,
      Column column,
      ScanRange range,
      boolean cache,
      RecordSource.Visitor visitor) {
    if (range.isEmpty()) {
      return;
    }
    Overlay overlay = new Overlay(rowsOf(column), range, visitor);
    if (column.isStored()) {
      // Not "overlay or visitor", which Java 25.0.3's optimising compiler gets wrong.
      stored.scan(column, range, cache, overlay);
    }
    overlay.finish();
  }

  /** Visits a range that had no rows at a serial, which is no older than {@link #storedSerial}. */
  public void scanSince(
      long emptySerial, Column column, ScanRange range, RecordSource.Visitor visitor) {
    List<SortedRows> newer =
        newestFirst.stream()
            .limit(serial - emptySerial)
            .flatMap(layer -> Stream.ofNullable(layer.rows().get(column)))
            .toList();
    new Overlay(newer, range, visitor).finish();
  }

  private List<SortedRows> rowsOf(Column column) {
    return Arrays.asList(Objects.requireNonNull(byColumn.get(column)));
  }
}
