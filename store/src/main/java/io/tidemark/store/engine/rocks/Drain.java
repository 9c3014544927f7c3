package io.tidemark.store.engine.rocks;

import com.google.common.collect.Lists;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.buffer.RowWriter;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.undo.UndoSpill;
import io.tidemark.store.engine.rocks.upkeep.DeadBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes batches into the rows of a write buffer and of the record, a {@link Piece} at a time. */
final class Drain implements AutoCloseable {
  /** What gathers between two drains at about 80,000 payments a second. */
  private static final long BACKLOG_BYTES = 8 << 20;

  private final BatchReader reader = new BatchReader();
  private final Priors priors = new Priors();
  private final Frontiers frontiers;
  private final DeadBytes deadBytes;
  private final RecordFeed record;

  Drain(Frontiers frontiers, DeadBytes deadBytes, RecordWriter record) {
    this.record = new RecordFeed(record);
    this.deadBytes = deadBytes;
    this.frontiers = frontiers;
  }

  /** Cuts batches into pieces of like size, about {@code mostBytes} at most. */
  static List<List<TxBatch>> split(List<TxBatch> batches, long mostBytes) {
    long total = bytesOf(batches);
    long share = total / (total / mostBytes + 1);
    List<List<TxBatch>> pieces = new ArrayList<>();
    int start = 0;
    long bytes = 0;
    for (int i = 0; i < batches.size(); i++) {
      bytes += batches.get(i).payload().length;
      if (bytes > share || i == batches.size() - 1) {
        pieces.add(batches.subList(start, i + 1));
        start = i + 1;
        bytes = 0;
      }
    }
    return pieces;
  }

  /**
   * Writes the first batches to a buffer. They are fewer than all only if they swell beyond {@code
   * mostBytes}, as short writes to a table with a long name do.
   */
  Piece write(List<TxBatch> batches, WriteBuffer buffer, long mostBytes) {
    RowWriter rows = buffer.beginWrite(batches.getFirst().firstSeqno() - 1);
    long limit = buffer.bytes() + mostBytes;
    int count = 0;
    boolean isBacklog = bytesOf(batches) >= BACKLOG_BYTES;
    try {
      for (; count < batches.size() && buffer.bytes() < limit; count++) {
        decode(batches.get(count), rows);
        record.appendIfDue(isBacklog);
      }
      record.finish();
    } finally {
      record.reset();
    }
    return new Piece(buffer, rows, batches.subList(0, count));
  }

  /**
   * Writes rows as they are, with no history, and returns a layer that shows all their versions.
   */
  Layer load(List<Row> loaded, WriteBuffer buffer, long nowMillis) {
    RowWriter rows = buffer.beginWrite(0);
    for (Row row : loaded) {
      TxId version = row.version();
      rows.add(
          row.key().array(), new Versioned(version.term(), version.seqno(), row.value().array()));
    }
    return new Piece(buffer, rows, List.of()).layer().build(Long.MAX_VALUE, nowMillis);
  }

  @Override
  public void close() {
    record.close();
    priors.close();
  }

  static long bytesOf(List<TxBatch> batches) {
    long bytes = 0;
    for (TxBatch batch : batches) {
      bytes += batch.payload().length;
    }
    return bytes;
  }

  private void decode(TxBatch batch, RowWriter rows) {
    rows.beginBatch();
    for (reader.openCold(batch); reader.next(); ) {
      if (!record.takes(batch.term(), reader)) {
        rows.add(batch.term(), reader);
      }
    }
  }

  /**
   * Batches that are in a buffer, where readers do not see them until their layer is built. Their
   * history is whole once {@link #readPriors} has said yes, or after {@link #spill}.
   */
  final class Piece {
    private final WriteBuffer buffer;
    private final RowWriter rows;
    private final List<TxBatch> batches;
    private final List<TableWrites> tables;
    private final List<TableWrites> withHistory;

    private Piece(WriteBuffer buffer, RowWriter rows, List<TxBatch> batches) {
      this.buffer = buffer;
      this.rows = rows;
      this.batches = batches;
      this.tables = rows.finish();
      this.withHistory = tables.stream().filter(table -> !table.column().isWrittenOnce()).toList();
    }

    List<TxBatch> batches() {
      return batches;
    }

    TxId last() {
      return batches.getLast().last();
    }

    /**
     * Looks up the values that the piece replaces in {@code before}, and says whether those fit in
     * so much memory. If not, it stops early.
     */
    boolean readPriors(ReadState before, long mostBytes) {
      long limit = buffer.bytes() + mostBytes;
      for (TableWrites table : withHistory) {
        List<Integer> keys = table.keysWithUnknownPriors();
        for (int done = 0; done < keys.size() && buffer.bytes() <= limit; ) {
          for (Versioned prior :
              readSome(table, keys.subList(done, keys.size()), before::getPrior)) {
            int key = keys.get(done++);
            if (prior != null && buffer.bytes() <= limit) {
              rows.setPrior(table, key, prior);
            }
          }
        }
      }
      return buffer.bytes() <= limit;
    }

    /**
     * Writes the history of a buffer's only piece to files, and holds only a few megabytes of
     * priors at a time.
     */
    void spill(ReadState before, UndoSpill undo) {
      buffer.noteSpilled();
      for (TableWrites table : withHistory) {
        List<Integer> keys =
            IntStream.range(0, table.keyCount())
                .boxed()
                .sorted(Comparator.comparing(key -> Bytes.wrap(table.copyKey(key))))
                .toList();
        spill(table, keys, before, undo);
      }
    }

    /** The run that stands for the piece's history until it is flushed. */
    UndoRun youngRun(long nowMillis) {
      return UndoRun.ofDrain(last(), nowMillis, withHistory);
    }

    /** The piece's layer, ready to be built. */
    Layer.Builder layer() {
      Layer.Builder layer = new Layer.Builder(buffer);
      withHistory.forEach(table -> deadBytes.count(table.column(), table.replacedLargeBytes()));
      deadBytes.put(layer);
      tables.forEach(table -> frontiers.raise(table, layer));
      layer.setTables(tables);
      return layer;
    }

    private void spill(TableWrites table, List<Integer> keys, ReadState before, UndoSpill undo) {
      List<Integer> unknown = keys.stream().filter(table::isPriorUnknown).toList();
      Iterator<@Nullable Versioned> read = Collections.emptyIterator();
      int done = 0;
      for (int key : keys) {
        Versioned prior = null;
        if (table.isPriorUnknown(key)) {
          if (!read.hasNext()) {
            read =
                readSome(table, unknown.subList(done, unknown.size()), before::getReplaced)
                    .iterator();
          }
          prior = read.next();
          done++;
        }
        var row = table.read(key);
        if (prior != null) {
          table.countPrior(row.keyLength(), prior.value().length);
        }
        undo.add(prior, row);
      }
    }

    private List<@Nullable Versioned> readSome(
        TableWrites table, List<Integer> keys, Function<byte[], @Nullable Versioned> before) {
      return priors.readSome(Lists.transform(keys, table::copyKey), before);
    }
  }
}
