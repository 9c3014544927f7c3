package io.tidemark.server.node;

import io.tidemark.api.TidemarkException;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.Batches;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Scheduler;
import io.tidemark.store.posting.RecordIndexes;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that keeps the node's {@link RecordIndexes}. It yields to those that settle writes.
 */
final class RecordIndexing implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RecordIndexing.class);
  private static final int NICENESS = 7;
  private static final int READ_BYTES = 1 << 20;

  private final RecordIndexes indexes;
  private final DutyLoop loop;

  RecordIndexing(Storage storage, Store store, Catalogs catalogs, Consumer<Throwable> onFailure) {
    indexes =
        new RecordIndexes(
            storage.folder().path().resolve(RecordIndexes.FOLDER_NAME),
            storage.engine(),
            store.followAppends(seqno -> batchesAfter(seqno, storage.log().reader())),
            catalogs,
            System::nanoTime);
    loop = new DutyLoop("indexer", this::step, onFailure);
    // Without a state, the files would all seem to be of another history, and be deleted.
    if (storage.hasState()) {
      loop.execute(() -> Scheduler.yieldBy(NICENESS));
      loop.start();
    }
  }

  RecordIndexes indexes() {
    return indexes;
  }

  @Override
  public void close() {
    loop.close();
    indexes.close();
  }

  private static List<TxBatch> batchesAfter(long seqno, LogReader log) {
    try {
      return log.read(seqno, READ_BYTES).stream().map(Batches::of).toList();
    } catch (TrimmedException | DamagedLogException | UncheckedIOException e) {
      LOG.debug("The index will catch up from the state: {}", e.getMessage());
      return List.of();
    }
  }

  private long step() {
    try {
      if (indexes.step()) {
        return 0;
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The state cannot be read for its index now: {}", e.getMessage());
    }
    return RecordIndexes.PERIOD.toNanos();
  }
}
