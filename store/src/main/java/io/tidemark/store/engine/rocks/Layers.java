package io.tidemark.store.engine.rocks;

import com.google.common.collect.ImmutableList;
import io.tidemark.store.data.KeyHash;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes since the last flush, which hide what RocksDB holds for their keys. Never changed. */
final class Layers {
  static final Layers NONE = new Layers(List.of());

  private final List<Layer> newestFirst;
  private final Map<Column, List<SortedRows>> byColumn = new EnumMap<>(Column.class);

  private Layers(List<Layer> newestFirst) {
    this.newestFirst = newestFirst;
    for (Column column : Column.values()) {
      byColumn.put(
          column,
          newestFirst.stream()
              .flatMap(layer -> Stream.ofNullable(layer.rows().get(column)))
              .toList());
    }
  }

  Layers with(Layer newest) {
    return newest.rows().isEmpty()
        ? this
        : new Layers(ImmutableList.<Layer>builder().add(newest).addAll(newestFirst).build());
  }

  Layers without(WriteBuffer flushed) {
    return new Layers(newestFirst.stream().filter(layer -> layer.buffer() != flushed).toList());
  }

  List<WriteBuffer> buffers() {
    return newestFirst.stream().map(Layer::buffer).distinct().toList();
  }

  /** The newest put or delete of a key, if there is one. */
  @Nullable RowCursor find(Column column, byte[] key) {
    long hash = KeyHash.of(key);
    for (SortedRows rows : rowsOf(column)) {
      if (rows.mayHold(hash)) {
        RowCursor row = new RowCursor(rows, key);
        if (row.isValid() && row.compareKey(key) == 0) {
          return row;
        }
      }
    }
    return null;
  }

  /** All of a column's puts and deletes. */
  RowMerge merge(Column column) {
    return new RowMerge(rowsOf(column), new byte[0]);
  }

  /** Visits a range in order, as it is with these layers on top of what is stored. */
  void scan(
      Reading stored,
      Column column,
      byte[] from,
      byte[] to,
      boolean cache,
      Reading.Visitor visitor) {
    List<SortedRows> rows = rowsOf(column).stream().filter(one -> one.overlaps(from, to)).toList();
    Overlay overlay = new Overlay(new RowMerge(rows, from), visitor);
    if (column.isStored()) {
      stored.scan(column, from, to, cache, rows.isEmpty() ? visitor : overlay);
    }
    overlay.visitBefore(to);
  }

  private List<SortedRows> rowsOf(Column column) {
    return Objects.requireNonNull(byColumn.get(column));
  }

  /** Passes on stored records, with the layers' rows between them or in their place. */
  private static final class Overlay implements Reading.Visitor {
    private final RowMerge recent;
    private final Reading.Visitor visitor;
    private boolean wanted = true;

    Overlay(RowMerge recent, Reading.Visitor visitor) {
      this.recent = recent;
      this.visitor = visitor;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      int order = visitBefore(key);
      if (wanted && order == 0) {
        visitRecent();
      } else if (wanted) {
        wanted = visitor.visit(key, value);
      }
      return wanted;
    }

    /** Passes on the rows before a key, and returns how the next compares with it. */
    int visitBefore(byte[] key) {
      while (wanted && recent.isValid()) {
        int order = recent.row().compareKey(key);
        if (order >= 0) {
          return order;
        }
        visitRecent();
      }
      return 1;
    }

    private void visitRecent() {
      RowCursor row = recent.row();
      wanted = row.isDelete() || visitor.visit(row.copyKey(), row.copyValue());
      recent.next();
    }
  }
}
