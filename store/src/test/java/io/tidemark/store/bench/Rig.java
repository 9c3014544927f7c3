package io.tidemark.store.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.api.TxId;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A loaded store on RocksDB in a temporary folder, with a drain thread as a node has. */
final class Rig implements AutoCloseable {
  /** About 20 ms at 90,000 a second: the trip to the nearest majority. */
  private static final int WATERMARK_LAG = 2_000;

  final Traffic traffic;
  final Store store;
  final Preparer preparer;
  private final Path folder = Files.createTempDirectory("tidemark-store-bench");
  private final Engine engine = RocksEngine.open(folder, EngineOptions.DEFAULT);
  private final Deque<TxId> pending = new ArrayDeque<>();
  private final Thread drain;
  private volatile boolean closed;

  Rig(int accounts) throws IOException {
    traffic = new Traffic(accounts);
    store = new Store(engine, WindowLimits.defaults());
    preparer = new Preparer(Catalog.of(List.of(traffic)));
    traffic.load(store);
    drain = Thread.ofPlatform().name("drain").daemon().start(this::drainUntilClosed);
  }

  /** Moves the watermark as replication would, now that this batch is applied. */
  void replicate(TxBatch batch) {
    pending.add(batch.last());
    while (pending.getFirst().seqno() < batch.lastSeqno() - WATERMARK_LAG) {
      store.commit(pending.removeFirst());
    }
  }

  private void drainUntilClosed() {
    while (!closed) {
      if (!store.drain()) {
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    closed = true;
    drain.join();
    engine.close();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
