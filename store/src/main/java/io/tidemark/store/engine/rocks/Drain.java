package io.tidemark.store.engine.rocks;

import com.google.common.collect.Lists;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.Coalescer;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.cache.HotCache;
import io.tidemark.store.engine.rocks.cache.LargeValueCache;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.recordfile.NewRows;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.undo.UndoSpill;
import io.tidemark.store.engine.rocks.upkeep.DeadBytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Turns batches into the rows of a layer, and writes them through the caches. For each piece, call
 * {@link #take} and {@link #readPriors}, then {@link #spill} if that said no, and last {@link
 * #store}. Only the last changes what readers see.
 *
 * <p>If there are several pieces, a second thread decodes the next while this one is stored.
 */
final class Drain implements AutoCloseable {
  /** A piece that the decoder has been given, and how many of its batches that has taken. */
  private record Ahead(long firstSeqno, Future<Integer> taken) {}

  private final Priors priors = new Priors();
  private final ExecutorService decoder = EngineThreads.named("drain-decoder-", 1);
  private final HotCache hot;
  private final LargeValueCache large;
  private final Frontiers frontiers;
  private final DeadBytes deadBytes;
  private final RecordWriter record;
  private Coalescer coalescer;
  private Coalescer spare;
  private @Nullable Ahead ahead;

  Drain(
      HotCache hot,
      LargeValueCache large,
      Frontiers frontiers,
      DeadBytes deadBytes,
      RecordWriter record) {
    this.record = record;
    this.coalescer = new Coalescer(new NewRows(record::filesAfter));
    this.spare = new Coalescer(new NewRows(record::filesAfter));
    this.deadBytes = deadBytes;
    this.hot = hot;
    this.large = large;
    this.frontiers = frontiers;
  }

  /** Cuts batches into pieces of like size, about {@code mostBytes} at most. */
  static List<List<TxBatch>> split(List<TxBatch> batches, long mostBytes) {
    long total = batches.stream().mapToLong(batch -> batch.payload().length).sum();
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
   * Takes the first batches of a piece, and returns them. They are fewer than all only if they
   * swell, as short writes to a table with a long name do.
   */
  List<TxBatch> take(List<TxBatch> piece, long mostBytes) {
    List<TxBatch> taken = piece.subList(0, fill(piece, mostBytes));
    record.append(coalescer.appended());
    // Now, or the cache would take in each value that the piece is about to replace.
    large.advance(taken.getLast().lastSeqno());
    return taken;
  }

  /** Begins to decode a piece that {@link #take} will be given, unless one has been begun. */
  void decodeAhead(List<TxBatch> piece, long mostBytes) {
    if (ahead == null) {
      Coalescer target = spare;
      ahead =
          new Ahead(
              piece.getFirst().firstSeqno(), decoder.submit(() -> target.fill(piece, mostBytes)));
    }
  }

  /** Forgets a piece that was decoded ahead, if a failure has kept it from being taken. */
  void forgetAhead() {
    if (ahead != null) {
      ahead = null;
      spare =
          new Coalescer(
              new NewRows(record::filesAfter)); // The decoder may still be filling the old one.
    }
  }

  /**
   * Looks up the values that the piece replaces in {@code before}, and says whether all that it
   * replaces fits in so much memory. If not, it stops early.
   */
  boolean readPriors(ReadState before, long mostBytes) {
    long bytesLeft = mostBytes;
    for (TableWrites table : tablesWithHistory()) {
      if (table.column() == Column.LARGE) {
        takeCachedPriors(table, before, bytesLeft);
      }
      List<Integer> keys = table.keysWithUnknownPriors();
      for (int done = 0; done < keys.size() && table.replacedBytes() <= bytesLeft; ) {
        for (Versioned prior : readSome(table, keys.subList(done, keys.size()), before)) {
          table.setPrior(keys.get(done++), prior);
        }
      }
      bytesLeft -= table.replacedBytes();
    }
    return bytesLeft >= 0;
  }

  /** Writes the piece's history to files, and holds only a few megabytes more of it at a time. */
  void spill(ReadState before, UndoSpill undo) {
    for (TableWrites table : tablesWithHistory()) {
      List<Integer> keys = table.keysInOrder();
      List<Integer> unknown = keys.stream().filter(table::isPriorUnknown).toList();
      Iterator<@Nullable Versioned> read = Collections.emptyIterator();
      int done = 0;
      for (int key : keys) {
        if (!table.isPriorUnknown(key)) {
          undo.add(table, key);
          continue;
        }
        if (!read.hasNext()) {
          read = readSome(table, unknown.subList(done, unknown.size()), before).iterator();
        }
        table.lendPrior(key, read.next(), () -> undo.add(table, key));
        done++;
      }
    }
  }

  /** Adds the piece, which ends at {@code last}, to a layer and to the caches. */
  void store(TxId last, Layer.Builder layer, Layer.HistoryWriter history) {
    for (TableWrites table : tablesWithHistory()) {
      deadBytes.count(table.column(), table.replacedLargeBytes());
    }
    deadBytes.put(layer);
    // Early entries harm nobody: they are committed, and no view uses one newer than itself.
    hot.advance(last.seqno());
    for (TableWrites table : coalescer.tables()) {
      layer.add(table, table.column().isWrittenOnce() ? Layer.HistoryWriter.NONE : history);
      frontiers.raise(table, layer);
      if (table.column() == Column.SMALL) {
        hot.putAll(table);
      } else if (table.column() == Column.LARGE) {
        large.putAll(table);
      }
    }
  }

  /** Adds rows to a layer as they are, with no history, and past the hot cache. */
  void load(List<Row> rows, Layer.Builder layer) {
    coalescer.fill(rows);
    for (TableWrites table : coalescer.tables()) {
      layer.add(table, Layer.HistoryWriter.NONE);
      frontiers.raise(table, layer);
    }
  }

  /** Lets go of the piece, once its layer is built. */
  void release() {
    coalescer.clear();
  }

  @Override
  public void close() {
    decoder.close();
    priors.close();
  }

  private int fill(List<TxBatch> piece, long mostBytes) {
    Ahead begun = ahead;
    if (begun == null || begun.firstSeqno != piece.getFirst().firstSeqno()) {
      return coalescer.fill(piece, mostBytes);
    }
    EngineThreads.await(begun.taken);
    Coalescer filled = spare;
    spare = coalescer;
    coalescer = filled;
    ahead = null;
    return begun.taken.resultNow();
  }

  /** Handing a read to another thread costs more than taking a value from the cache. */
  private void takeCachedPriors(TableWrites table, ReadState before, long mostBytes) {
    for (int key = 0; key < table.keyCount() && table.replacedBytes() <= mostBytes; key++) {
      if (table.isPriorUnknown(key)) {
        Versioned prior = large.get(table.copyKey(key), table.hash(key), before.position().seqno());
        if (prior != null) {
          table.setPrior(key, prior);
        }
      }
    }
  }

  private List<TableWrites> tablesWithHistory() {
    return coalescer.tables().stream().filter(table -> !table.column().isWrittenOnce()).toList();
  }

  private List<@Nullable Versioned> readSome(
      TableWrites table, List<Integer> keys, ReadState before) {
    return priors.readSome(Lists.transform(keys, table::copyKey), before::get);
  }
}
