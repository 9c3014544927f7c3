package io.tidemark.store.engine.rocks;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.TxId;
import java.util.List;
import java.util.stream.Stream;

/** Publishes a new {@link Generation} after each write and each flush, which may race. */
final class Generations {
  private final Database database;
  private final HotCache hot;
  private final Frontiers frontiers;
  private Generation.Stored stored;
  private volatile Generation current;

  Generations(Database database, HotCache hot, Frontiers frontiers, TxId position) {
    this.database = database;
    this.hot = hot;
    this.frontiers = frontiers;
    this.stored = Generation.Stored.of(database);
    this.current =
        new Generation(
            stored, Layers.NONE, hot, frontiers, position, UndoRun.readAll(database.live()));
  }

  /** The newest, whose rows may only be read after {@link #retain}. */
  Generation current() {
    return current;
  }

  /** The newest, which the caller must release. */
  Generation retain() {
    Generation generation = current;
    while (!generation.tryRetain()) {
      generation = current;
    }
    return generation;
  }

  /** Shows the transactions that a young run covers. */
  synchronized void drained(Layer layer, UndoRun run) {
    List<UndoRun> runs = ImmutableList.<UndoRun>builder().addAll(current.runs()).add(run).build();
    publish(current.layers().with(layer), run.last(), runs);
  }

  /** Shows the deletes of expired request IDs, and forgets the oldest undo runs. */
  synchronized void reclaimed(Layer layer, int expiredRuns) {
    List<UndoRun> runs = current.runs();
    publish(
        current.layers().with(layer), current.position(), runs.subList(expiredRuns, runs.size()));
  }

  /** Reads from RocksDB what a buffer held. */
  synchronized void flushed(Flush flush) {
    Generation.Stored before = stored;
    stored = Generation.Stored.of(database);
    long seqno = flush.head().position().seqno();
    List<UndoRun> runs =
        Stream.of(
                current.runs().stream().filter(run -> !run.young()),
                flush.mergedRuns().stream(),
                current.runs().stream().filter(run -> run.last().seqno() > seqno))
            .flatMap(part -> part)
            .toList();
    publish(current.layers().without(flush.buffer()), current.position(), runs);
    before.holders().release();
  }

  private void publish(Layers layers, TxId position, List<UndoRun> runs) {
    Generation previous = current;
    current = new Generation(stored, layers, hot, frontiers, position, List.copyOf(runs));
    previous.release();
  }
}
