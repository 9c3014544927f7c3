package io.tidemark.store.txn.contention;

import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.VersionNotYetKnown;
import io.tidemark.store.Store;
import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.PredictedWrites;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Deferred calls, to be run again at the head, in a row. Each sees the writes that those before it
 * are about to make, so a hot key takes hundreds of updates for one trip to an executor. A wrong
 * prediction is caught like any other stale read.
 *
 * <p>Call {@link #run} once on an executor thread, then hand this to {@link
 * io.tidemark.store.txn.sequence.Sequencer#resume}.
 */
public final class Rerun<T> {
  /** A run that notices its own time limit has this long to say so. */
  private static final long GRACE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * The grace of an embedded caller that has yet to begin, or to hand this back. Most likely it
   * only lacks a carrier. But a pinned waiter may be holding that, or an error may have ended it.
   */
  private static final long CALLER_GRACE_NANOS = Duration.ofSeconds(15).toNanos();

  final Reservation<T> reservation;
  private final Store store;
  private final List<Prepared<T>> runs = new ArrayList<>();
  private final BitSet forecastToWrite = new BitSet();

  /**
   * By the clock that times procedures, which leaves out a pause of the process. A node's rerun is
   * timed from its sending. An embedded one is timed anew when it begins, and when it ends.
   */
  private volatile long dueNanos;

  Rerun(Store store, Reservation<T> reservation) {
    this.store = store;
    this.reservation = reservation;
    startTiming(reservation.calls.getFirst().isEmbedded ? CALLER_GRACE_NANOS : GRACE_NANOS);
  }

  /** The tokens of its calls, in the order in which they run. */
  public List<T> tokens() {
    return Lists.transform(calls(), call -> call.token);
  }

  /** Runs user code and may wait for the disk. Never throws. */
  public void run() {
    run(null);
  }

  /** The same, with threads that may read ahead. They may drop a task, or begin it late. */
  public void run(@Nullable Executor helpers) {
    if (calls().getFirst().isEmbedded) {
      startTiming(GRACE_NANOS);
      runCalls(helpers);
      startTiming(CALLER_GRACE_NANOS);
    } else {
      runCalls(helpers);
    }
  }

  private void runCalls(@Nullable Executor helpers) {
    try (var ahead = new ReadAhead(store.snapshot())) {
      if (helpers != null) {
        ahead.start(reservation, helpers);
      }
      PredictedWrites predicted = new PredictedWrites();
      long nanos = 0;
      for (int i = 0; i < calls().size() && nanos < reservation.turnNanos; i++) {
        Attempt<T> call = calls().get(i);
        ahead.begin(i);
        Prepared<T> run = call.preparer.runAgain(call, ahead.snapshot(), predicted);
        runs.add(run);
        nanos += run.runNanos;
        forecastToWrite.set(i, i + 1 < calls().size() && predicted.add(run));
        if (predicted.changesSettings()) {
          break;
        }
      }
    } catch (VersionNotYetKnown mustGoFirst) {
      // The calls so far stand. That one leads the next rerun, where every row has its version.
    } catch (TidemarkException noSnapshot) {
      runs.clear();
    }
  }

  private void startTiming(long graceNanos) {
    Preparer preparer = calls().getFirst().preparer;
    dueNanos = preparer.runningNanos() + preparer.timeLimit().toNanos() + graceNanos;
  }

  public boolean isOverdue() {
    return calls().getFirst().preparer.runningNanos() - dueNanos > 0;
  }

  public List<Attempt<T>> calls() {
    return reservation.calls;
  }

  /** The runs of the first few calls or of all. There are none if the store could not be read. */
  public List<Prepared<T>> runs() {
    return runs;
  }

  /** Whether the runs after the one with this number saw its writes. */
  public boolean wasForecastToWrite(int number) {
    return forecastToWrite.get(number);
  }
}
