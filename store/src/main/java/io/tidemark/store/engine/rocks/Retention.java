package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineOptions;
import java.util.List;
import java.util.function.LongSupplier;

/** Decides how far back history reaches. */
final class Retention {
  /** Charged to every merged run, so that the disk budget bounds their number too. */
  private static final long RUN_OVERHEAD_BYTES = 4096;

  private final EngineOptions options;
  private final LongSupplier oldestPinned;
  private TxId oldest;

  Retention(EngineOptions options, LongSupplier oldestPinned, TxId oldest) {
    this.options = options;
    this.oldestPinned = oldestPinned;
    this.oldest = oldest;
  }

  static long bytesOf(List<UndoRun> runs) {
    return runs.stream().mapToLong(Retention::bytesOf).sum();
  }

  synchronized TxId oldest() {
    return oldest;
  }

  /**
   * Moves {@link #oldest} past the runs that may go, and returns them. Pins are read under the same
   * lock, so whoever pins and then asks for the oldest version gets a true answer.
   */
  synchronized List<UndoRun> expire(List<UndoRun> runs, long nowMillis) {
    long pinned = oldestPinned.getAsLong();
    long bytes = bytesOf(runs);
    int count = 0;
    for (; count < runs.size() && !runs.get(count).young(); count++) {
      UndoRun run = runs.get(count);
      long last = run.last().seqno();
      boolean aged = nowMillis - run.millis() >= options.historyRetention().toMillis();
      if (last > oldest.seqno()) {
        if (bytes <= options.historyBytes() && (!aged || last > pinned)) {
          break;
        }
        oldest = run.last();
      }
      bytes -= bytesOf(run);
    }
    return runs.subList(0, count);
  }

  private static long bytesOf(UndoRun run) {
    return run.bytes() + (run.young() ? 0 : RUN_OVERHEAD_BYTES);
  }
}
