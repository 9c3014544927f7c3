package io.tidemark.store.engine.rocks.undo;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineOptions;
import java.util.List;
import java.util.function.LongSupplier;

/** Decides how far back history reaches. */
public final class Retention {
  /** Charged to every merged run, so that the disk budget bounds their number too. */
  private static final long RUN_OVERHEAD_BYTES = 4096;

  private final EngineOptions options;
  private final LongSupplier oldestPinned;
  private TxId oldest;

  public Retention(EngineOptions options, LongSupplier oldestPinned, TxId oldest) {
    this.options = options;
    this.oldestPinned = oldestPinned;
    this.oldest = oldest;
  }

  public static long bytesOf(List<UndoRun> runs) {
    return runs.stream().mapToLong(Retention::bytesOf).sum();
  }

  public synchronized TxId oldest() {
    return oldest;
  }

  /** Gives up every version before one, pinned or not. */
  public synchronized void giveUpBefore(TxId version) {
    oldest = Comparators.max(oldest, version);
  }

  /**
   * Moves {@link #oldest} past the runs that may go, and returns them. Pins are read under the same
   * lock, so whoever pins and then asks for the oldest version gets a true answer.
   */
  public synchronized List<UndoRun> expire(List<UndoRun> runs, long nowMillis) {
    long pinned = oldestPinned.getAsLong();
    long bytes = bytesOf(runs);
    int lastAged = runs.size() - 1;
    while (lastAged >= 0
        && nowMillis - runs.get(lastAged).millis() < options.historyRetention().toMillis()) {
      lastAged--;
    }
    int count = 0;
    for (; count < runs.size() && !runs.get(count).young(); count++) {
      UndoRun run = runs.get(count);
      long last = run.last().seqno();
      // A run is no younger than those after it, whatever a clock that ran ahead has said.
      boolean aged = count <= lastAged;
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
