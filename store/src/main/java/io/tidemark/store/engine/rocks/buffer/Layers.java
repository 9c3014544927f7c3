package io.tidemark.store.engine.rocks.buffer;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.Check;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes since the last flush, which hide what RocksDB holds for their keys. Never changed. */
public final class Layers {
  public static final Layers NONE = new Layers(List.of(), 0);

  private final List<Layer> newestFirst;

  /** The newest layer of each buffer, newest first. */
  private final Layer[] tops;

  private final long serial;

  private Layers(List<Layer> newestFirst, long serial) {
    this.serial = serial;
    this.newestFirst = newestFirst;
    List<Layer> found = new ArrayList<>();
    for (Layer layer : newestFirst) {
      if (found.isEmpty() || found.getLast().buffer() != layer.buffer()) {
        found.add(layer);
      }
    }
    this.tops = found.toArray(Layer[]::new);
  }

  public Layers with(Layer newest) {
    return newest.tables().isEmpty()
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

  /** The newest layer of each buffer, newest first. Together they find every row. */
  public List<Layer> tops() {
    return List.of(tops);
  }

  /** A key's row, on its newest put or delete, if there is one. */
  public @Nullable BufferedRow find(byte[] key, long hash) {
    for (Layer top : tops) {
      BufferedRow row = top.find(key, hash);
      if (row != null) {
        return row;
      }
    }
    return null;
  }

  /** Starts fetching what {@link #find} reads first, so that several do not wait in turn. */
  public void prefetch(long[] hashes) {
    for (Layer top : tops) {
      if (top.prefetch(hashes) == Long.MIN_VALUE + 1) {
        Thread.onSpinWait(); // Harmless, and keeps the compiler from dropping the reads.
      }
    }
  }

  /** All of a column's rows, if every layer lies in this buffer; or null if it has none. */
  public @Nullable SortedRows sorted(WriteBuffer buffer, Column column) {
    Check.that(
        tops().stream().allMatch(top -> top.buffer() == buffer),
        "a flush sees only its own buffer");
    List<TableRows> tables =
        newestFirst.reversed().stream()
            .flatMap(layer -> layer.tables().stream())
            .filter(table -> Column.ofKey(table.prefix()) == column)
            .toList();
    return tables.isEmpty() ? null : new SortedRows(tops[0].memory(), tops[0].lastSeqno(), tables);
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
    Overlay overlay = new Overlay(merge(newestFirst, range), range, visitor);
    stored.scan(column, range, cache, overlay);
    overlay.finish();
  }

  /** Visits a range that had no rows at a serial, which is no older than {@link #storedSerial}. */
  public void scanSince(long emptySerial, ScanRange range, RecordSource.Visitor visitor) {
    List<Layer> newer = newestFirst.stream().limit(serial - emptySerial).toList();
    new Overlay(merge(newer, range), range, visitor).finish();
  }

  /**
   * Shows one buffer's rows from the start of a scan, deleted ones too, until the visitor says no.
   * The visitor must watch for the range's end.
   */
  public void forEachRow(WriteBuffer buffer, ScanRange range, Predicate<BufferedRow> visitor) {
    List<Layer> own = newestFirst.stream().filter(layer -> layer.buffer() == buffer).toList();
    for (RowMerge rows = merge(own, range); rows.isValid() && visitor.test(rows.newest()); ) {
      rows.next();
    }
  }

  private RowMerge merge(List<Layer> layers, ScanRange range) {
    List<RowCursor> cursors = new ArrayList<>();
    int top = 0;
    for (Layer layer : layers) {
      while (tops[top].buffer() != layer.buffer()) {
        top++;
      }
      RowCursor cursor = new RowCursor(tops[top], layer.tablesIn(range), range);
      if (cursor.isValid()) {
        cursors.add(cursor);
      }
    }
    return new RowMerge(cursors, range.reverse());
  }
}
