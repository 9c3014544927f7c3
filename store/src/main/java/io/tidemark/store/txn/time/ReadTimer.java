package io.tidemark.store.txn.time;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.os.RunMeter;
import io.tidemark.store.txn.TransactionOptions;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Times one run's reads of the store, to tell a procedure that is too slow from a disk that has
 * stalled, a node that is too busy or an index that is not built yet. The first is the request's
 * final answer, and the others say nothing of the request. The run's thread reads through it, and
 * any thread may ask for its verdict.
 */
public final class ReadTimer {
  /** A read that takes longer is a stall. A working disk is slow only by the number of reads. */
  private static final long STALL_NANOS = 50_000_000;

  private static final long IDLE = Long.MIN_VALUE;

  private final TransactionOptions options;

  /** Written without a fence, which would cost as much as a read from memory. */
  private final AtomicLong readingSinceNanos = new AtomicLong(IDLE);

  private volatile long stalledNanos;
  private volatile boolean lackedIndex;

  /** When the watcher first saw that the run had ended. */
  private long endedAfterNanos = Long.MAX_VALUE;

  /** Null until the run begins. */
  private final AtomicReference<@Nullable RunMeter> meter = new AtomicReference<>();

  public ReadTimer(TransactionOptions options) {
    this.options = options;
  }

  /** For the run's thread, which must end the meter. */
  public RunMeter beginRun() {
    RunMeter begun = options.nanoClock().beginRun();
    meter.setRelease(begun);
    return begun;
  }

  /**
   * Whether the run is to be given up, for one watcher. After its end, the thread has a further
   * time limit to hand it in.
   *
   * @param isBusy whether the thread has yet to hand the run in, even if that is over or not begun
   */
  public boolean isOverdue(long elapsedNanos, boolean isBusy) {
    RunMeter run = meter.get();
    long limitNanos = options.timeLimit().toNanos();
    if (isBusy && run != null && !run.isSampling()) {
      endedAfterNanos = Math.min(endedAfterNanos, elapsedNanos);
    }
    return elapsedNanos > limitNanos
        && (run == null
            || run.isOverdue(elapsedNanos, options.timeLimit())
            || (isBusy && elapsedNanos - limitNanos > endedAfterNanos));
  }

  /** The run has asked for an index of the record that this node is still building. */
  public void noteUnfinishedIndex() {
    lackedIndex = true;
  }

  public boolean lackedIndex() {
    return lackedIndex;
  }

  /** The refusal of a run that is past its time limit. */
  public TidemarkException overdue(String what) {
    if (lackedIndex) {
      return TidemarkException.unavailable(
          "this node is still indexing the record, and so was too slow for " + what);
    }
    RunMeter run = meter.get();
    if (run == null ? options.nanoClock().isReal() : !run.isToBlame(options.timeLimit())) {
      return TidemarkException.unavailable("this node was too busy to finish " + what);
    }
    long sinceNanos = readingSinceNanos.get();
    long stalled = stalledNanos + (sinceNanos == IDLE ? 0 : stallSince(sinceNanos));
    return stalled > options.timeLimit().toNanos() / 2
        ? TidemarkException.unavailable("this node's disk stalled under " + what)
        : new TidemarkException(
            ErrorCode.PROCEDURE_FAILED,
            "%s ran past its limit of %s ms".formatted(what, options.timeLimit().toMillis()));
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  public // Only the run's thread writes it.
  <V extends @Nullable Object> V time(Supplier<V> read) {
    long sinceNanos = options.nanoClock().roughNanos();
    readingSinceNanos.setRelease(sinceNanos);
    try {
      return read.get();
    } finally {
      long stall = stallSince(sinceNanos);
      if (stall > 0) {
        stalledNanos += stall;
      }
      readingSinceNanos.setRelease(IDLE);
    }
  }

  public Cursor timed(Supplier<Cursor> open) {
    Cursor rows = time(open);
    return new Cursor() {
      @Override
      public boolean next() {
        return time(rows::next);
      }

      @Override
      public byte[] key() {
        return rows.key();
      }

      @Override
      public Versioned value() {
        return rows.value();
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  private long stallSince(long sinceNanos) {
    long nanos = options.nanoClock().roughNanos() - sinceNanos;
    return nanos > STALL_NANOS ? nanos : 0;
  }
}
