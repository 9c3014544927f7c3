package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.rocks.buffer.Coalescer;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.cache.HotCache;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.undo.UndoRecorder;
import io.tidemark.store.engine.rocks.upkeep.DeadBytes;
import java.util.ArrayList;
import java.util.List;

/** Turns batches into sorted rows and undo records, and writes them through the caches. */
final class Drain implements AutoCloseable {
  private final Priors priors = new Priors();
  private final Coalescer coalescer = new Coalescer();
  private final HotCache hot;
  private final Frontiers frontiers;
  private final DeadBytes deadBytes;

  Drain(HotCache hot, Frontiers frontiers, DeadBytes deadBytes) {
    this.deadBytes = deadBytes;
    this.hot = hot;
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
    return piece.subList(0, coalescer.fill(piece, mostBytes));
  }

  /** Gathers the batches just taken, which follow {@code before} and end at {@code last}. */
  void gather(TxId last, ReadState before, Layer.Builder layer, UndoRecorder undo) {
    // Early entries harm nobody: they are committed, and no view uses one newer than itself.
    hot.advance(last.seqno());
    coalescer.forEachGroup(group -> gather(group, before, layer, undo));
    deadBytes.put(layer);
  }

  @Override
  public void close() {
    priors.close();
  }

  private void gather(
      List<KeyChange> group, ReadState before, Layer.Builder layer, UndoRecorder undo) {
    Column column = Column.ofKey(group.getFirst().key);
    if (column == Column.SMALL) {
      hot.prefetch(group);
    }
    if (!column.isWrittenOnce()) {
      priors.forEach(
          group,
          before::get,
          change -> {
            undo.add(change);
            deadBytes.count(column, change);
          });
    }
    for (KeyChange change : group) {
      layer.put(column, change);
    }
    if (column == Column.SMALL) {
      hot.putAll(group);
    } else if (Frontiers.covers(column)) {
      frontiers.raise(group, layer);
    }
  }
}
