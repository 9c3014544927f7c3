package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.recordfile.NewRows;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/**
 * Passes the record's rows from the drain to their files. Under a backlog a second thread appends
 * each part of them while the drain decodes the next.
 */
final class RecordFeed implements AutoCloseable {
  /**
   * Each part costs a write to the file, so they are small only where that lets two threads work.
   */
  private static final int PART_BYTES = 4 << 20;

  private static final int HELPERS_PART_BYTES = 512 << 10;
  private static final Future<?> IDLE = CompletableFuture.completedFuture(true);

  private final ExecutorService helper = EngineThreads.named("drain-record-", 1);
  private final RecordWriter record;
  private NewRows filling;
  private NewRows handedOver;
  private Future<?> appending = IDLE;

  RecordFeed(RecordWriter record) {
    this.record = record;
    this.filling = new NewRows(record::filesAfter);
    this.handedOver = new NewRows(record::filesAfter);
  }

  /** Says whether the write that the reader is on belongs to the record's files. */
  boolean takes(long term, BatchReader write) {
    return filling.takes(term, write);
  }

  /** Call it after each batch. */
  void appendIfDue(boolean usesHelper) {
    if (filling.bytes() >= (usesHelper ? HELPERS_PART_BYTES : PART_BYTES)) {
      append(usesHelper);
    }
  }

  /** Returns once every row that it has taken can be read. */
  void finish() {
    append(false);
  }

  /**
   * Forgets the rows that a failure has kept from being appended. The helper is idle afterwards.
   */
  void reset() {
    filling.clear();
    awaitHelper();
  }

  @Override
  public void close() {
    helper.close();
  }

  private void append(boolean usesHelper) {
    awaitHelper();
    NewRows rows = filling;
    if (usesHelper) {
      filling = handedOver;
      handedOver = rows;
      appending = helper.submit(() -> record.append(rows));
    } else {
      record.append(rows);
    }
    filling.clear();
  }

  private void awaitHelper() {
    Future<?> last = appending;
    appending = IDLE;
    EngineThreads.await(last);
  }
}
