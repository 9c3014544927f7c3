package io.tidemark.store.engine.rocks.buffer;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.Check;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.Halving;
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
  private final Map<Column, ColumnRows[]> byColumn = new EnumMap<>(Column.class);

  private final long serial;

  private Layers(List<Layer> newestFirst, long serial) {
    this.serial = serial;
    this.newestFirst = newestFirst;
    for (Column column : Column.values()) {
      byColumn.put(
          column,
          newestFirst.stream()
              .flatMap(layer -> Stream.ofNullable(layer.rows().get(column)))
              .toArray(ColumnRows[]::new));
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
  public @Nullable BufferedRow find(Column column, byte[] key) {
    long hash = KeyHash.of(key);
    for (ColumnRows rows : Objects.requireNonNull(byColumn.get(column))) {
      if (rows.mayHold(hash)) {
        BufferedRow row = rows.find(key, hash);
        if (row != null) {
          return row;
        }
      }
    }
    return null;
  }

  /** The layer of the drain that ended at a sequence number, which must have written a row. */
  public Layer endingAt(long seqno) {
    Layer layer = newestFirst.get(Halving.firstMatch(newestFirst, one -> one.lastSeqno() <= seqno));
    Check.that(layer.lastSeqno() == seqno, "a young run has a layer", layer.lastSeqno(), seqno);
    return layer;
  }

  /** All of a column's rows, if every layer lies in this buffer. */
  public SortedRows sorted(WriteBuffer buffer, Column column) {
    Check.that(List.of(buffer).containsAll(buffers()), "a flush sees only its own buffer");
    return new SortedRows(buffer.memory().segment(), rowsOf(column).reversed());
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
    stored.scan(column, range, cache, overlay);
    overlay.finish();
  }

  /** Visits a range that had no rows at a serial, which is no older than {@link #storedSerial}. */
  public void scanSince(
      long emptySerial, Column column, ScanRange range, RecordSource.Visitor visitor) {
    List<ColumnRows> newer =
        newestFirst.stream()
            .limit(serial - emptySerial)
            .flatMap(layer -> Stream.ofNullable(layer.rows().get(column)))
            .toList();
    new Overlay(newer, range, visitor).finish();
  }

  private List<ColumnRows> rowsOf(Column column) {
    return Arrays.asList(Objects.requireNonNull(byColumn.get(column)));
  }
}
