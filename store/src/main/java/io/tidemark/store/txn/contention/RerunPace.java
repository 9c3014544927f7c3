package io.tidemark.store.txn.contention;

import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns from the reruns that return how large the next ones should be.
 *
 * <p>Calls on busy keys run in one row, so their rate is that of one thread, less the time in which
 * the row passes to that thread and back. On a machine with no idle core that takes milliseconds,
 * and any run may seem slow because it lost its processor. Neither must shorten the rows.
 */
final class RerunPace {
  private static final long LEAST_TURN_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MOST_TURN_NANOS = Duration.ofMillis(12).toNanos();

  /** A turn is this many times as long as the way to its thread and back. */
  private static final int TURN_PER_HANDOFF = 8;

  /** A procedure whose reruns take less than this on average seldom has a slow call. */
  private static final long QUICK_NANOS = Duration.ofMillis(1).toNanos();

  /** A quick procedure's run that took up to this long is taken to have been held up. */
  private static final long HELD_UP_NANOS = Duration.ofMillis(50).toNanos();

  /** A mean of about the last few samples. */
  private static final class Mean {
    private final int memory;
    private int samples;
    private long nanos;

    Mean(int memory) {
      this.memory = memory;
    }

    void add(long sampleNanos) {
      samples = Math.min(samples + 1, memory);
      nanos += (sampleNanos - nanos) / samples;
    }

    boolean isKnown() {
      return samples == memory;
    }
  }

  /** Only a procedure that exists returns a result, so this is bounded by the applications. */
  private final Map<String, Mean> byProcedure = new HashMap<>();

  private final Mean handoff = new Mean(16);

  /** Others wait for a rerun's keys, so it begins no further call after this long. */
  long turnNanos() {
    long wanted = handoff.isKnown() ? TURN_PER_HANDOFF * handoff.nanos : 0;
    return Math.clamp(wanted, LEAST_TURN_NANOS, MOST_TURN_NANOS);
  }

  /** The next round does not wait for a rerun that has been away for longer than this. */
  long lateNanos() {
    return RerunLimits.LATE_NANOS + 2 * (turnNanos() - LEAST_TURN_NANOS);
  }

  /** What the next run of a call is expected to take, after this run of it has lost. */
  long expectedNanos(Prepared<?> lost) {
    Mean usual =
        lost.attempt.request.operation() instanceof Operation.Call call
            ? byProcedure.get(call.procedure())
            : null;
    boolean isQuick = usual != null && usual.isKnown() && usual.nanos < QUICK_NANOS;
    return usual != null && isQuick && lost.runNanos <= HELD_UP_NANOS ? usual.nanos : lost.runNanos;
  }

  /** Takes note of a rerun that has returned after this long. */
  void onReturned(Rerun<?> rerun, long awayNanos) {
    long handoffNanos = awayNanos;
    for (Prepared<?> run : rerun.runs()) {
      handoffNanos -= run.runNanos;
      if (run.result() != null && run.attempt.request.operation() instanceof Operation.Call call) {
        byProcedure.computeIfAbsent(call.procedure(), _ -> new Mean(256)).add(run.runNanos);
      }
    }
    handoff.add(Math.clamp(handoffNanos, 0, MOST_TURN_NANOS));
  }
}
