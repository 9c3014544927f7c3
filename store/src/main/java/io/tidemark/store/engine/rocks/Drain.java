package io.tidemark.store.engine.rocks;

import com.google.common.collect.Lists;
import io.tidemark.store.data.Batch;
import io.tidemark.store.data.Family;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Turns batches into sorted rows and undo records, and writes them through the caches. */
final class Drain implements AutoCloseable {
  /** Large values are seldom cached, and one thread would wait for the disk read by read. */
  private static final int READERS = 8;

  private static final int LEAST_READS_EACH = 16;

  private final ExecutorService readers = Workers.named("drain-reader-", READERS);
  private final Changes changes = new Changes();
  private final HotCache hot;
  private final Frontiers frontiers;

  Drain(HotCache hot, Frontiers frontiers) {
    this.hot = hot;
    this.frontiers = frontiers;
  }

  /** Cuts batches into pieces of like size, about {@code mostBytes} at most. */
  static List<List<Batch>> split(List<Batch> batches, long mostBytes) {
    long total = batches.stream().mapToLong(batch -> batch.payload().length).sum();
    long share = total / (total / mostBytes + 1);
    List<List<Batch>> pieces = new ArrayList<>();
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

  /** Gathers a piece that follows {@code before}, and returns its young undo run. */
  UndoRun gather(List<Batch> piece, Generation before, Layer.Builder layer, long nowMillis) {
    UndoRunWriter undo = new UndoRunWriter(layer, piece.getLast().last(), true);
    // Early entries harm nobody: they are committed, and no view uses one newer than itself.
    hot.advance(piece.getLast().lastSeqno());
    changes.forEachGroup(piece, group -> gather(group, before, layer, undo));
    return undo.finish(nowMillis);
  }

  @Override
  public void close() {
    readers.close();
  }

  private void gather(
      List<Change> group, Generation before, Layer.Builder layer, UndoRunWriter undo) {
    Column column = Column.ofKey(group.getFirst().key);
    if (column == Column.SMALL) {
      hot.prefetch(group);
    }
    if (column != Column.REQUESTS) {
      findPriors(group, before);
      group.forEach(undo::add);
    }
    for (Change change : group) {
      layer.put(column, change.key, change.last);
    }
    if (column == Column.SMALL) {
      hot.putAll(group);
    } else if (Frontiers.covers(column)) {
      frontiers.raise(group, layer);
    }
  }

  /** Looks up the states that writes replaced, where the leader did not send them. */
  private void findPriors(List<Change> group, Generation before) {
    List<Change> large = new ArrayList<>();
    for (Change change : group) {
      if (change.priorUnknown && Family.ofKey(change.key) == Family.LARGE) {
        large.add(change);
      } else if (change.priorUnknown) {
        change.prepend(before.get(change.key));
      }
    }
    List<Future<?>> reads = new ArrayList<>();
    int each = Math.max(LEAST_READS_EACH, large.size() / READERS + 1);
    for (List<Change> share : Lists.partition(large, each)) {
      reads.add(readers.submit(() -> share.forEach(one -> one.prepend(before.get(one.key)))));
    }
    reads.forEach(Workers::await);
  }
}
