package io.tidemark.store.embedded;

import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the engine back once a full disk has stopped its writes. Opening it again loses what it
 * had not flushed, which a node has in its log. An embedded store has none, so this keeps a
 * commit's batches until they are durable. The window's limits bound them. One thread at a time.
 */
final class Resumption {
  private final RocksEngine engine;
  private final StoreFolder folder;
  private final List<TxBatch> unflushed = new ArrayList<>();

  Resumption(RocksEngine engine, StoreFolder folder) {
    this.engine = engine;
    this.folder = folder;
  }

  /** Reads may fail from then on, until {@link #begin} has succeeded. */
  void resumeIfStopped() {
    if (isStopped()) {
      folder.requireRoom(); // Until then, the stopped engine still serves reads.
      engine.reopen();
    }
  }

  /** Gives the engine what it lacks of the commits that failed, and keeps this one's batches. */
  void begin(List<TxBatch> undrained) {
    List<TxBatch> lacked = after(engine.position().seqno(), unflushed);
    if (!lacked.isEmpty()) {
      engine.apply(lacked);
    }
    unflushed.addAll(after(unflushed.isEmpty() ? 0 : unflushed.getLast().lastSeqno(), undrained));
  }

  /** Call it once the engine has flushed them all. */
  void end() {
    unflushed.clear();
  }

  private static List<TxBatch> after(long seqno, List<TxBatch> batches) {
    return batches.stream().filter(batch -> batch.firstSeqno() > seqno).toList();
  }

  private boolean isStopped() {
    if (!engine.isOpen()) {
      return true;
    }
    try {
      engine.requireWritable();
      return false;
    } catch (EngineException e) {
      return e.kind() == EngineException.Kind.DISK_FULL;
    }
  }
}
