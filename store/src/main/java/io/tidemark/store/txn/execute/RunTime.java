package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.store.os.RunMeter;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.flat.RunHeader;
import io.tidemark.store.txn.time.Reach;
import io.tidemark.store.txn.time.ReadTimer;
import io.tidemark.store.txn.time.SequencerTime;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.watch.RunningCall;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The time of one run, in both senses: the date that its procedure is told, and how long it takes.
 *
 * <p>Each answer about the date narrows the dates with which the run holds, which are those from
 * {@link #earliestMillis} until {@link #expiryMillis}. The sequencer checks them.
 */
final class RunTime implements ReadWriteSet.Progress {
  private static final int STEPS_PER_CLOCK_READ = 16;

  private final TransactionContext context;
  private final Attempt<?> attempt;
  private final TransactionOptions options;
  private final ReadTimer reads;
  private final long nowMillis;
  private final long startNanos;
  private final RunMeter meter;
  private @Nullable Reach reach;
  private @Nullable RunningCall running;
  private int steps;
  private long expiryMillis = RunHeader.NEVER;
  private long earliestMillis;
  private long runNanos;

  RunTime(
      TransactionContext context, Attempt<?> attempt, TransactionOptions options, ReadTimer reads) {
    this.context = context;
    this.attempt = attempt;
    this.options = options;
    this.reads = reads;
    this.nowMillis = attempt.millis;
    this.startNanos = options.nanoClock().getAsLong();
    this.meter = reads.beginRun();
  }

  /** For a query, whose version is not the newest just because it runs now. */
  void findReachIn(Reach judge) {
    reach = judge;
  }

  /** Whether the run answers a query on a version that its reader chose. */
  boolean hasOwnVersion() {
    return reach != null;
  }

  /** Shows the procedure that is about to begin to the monitor, if there is one. */
  void begin(Procedure<?> procedure, Bytes arguments, RunningCall.Kind kind) {
    CallMonitor monitor = attempt.preparer.monitor();
    if (monitor != null) {
      Request request = attempt.request;
      var call =
          new RunningCall(
              procedure.name(), arguments, request.caller(), request.requestId(), kind, meter);
      monitor.begin(call);
      running = call;
    }
  }

  /** Stops the clock, and returns how long the run took. */
  long finish() {
    runNanos = options.nanoClock().getAsLong() - startNanos;
    meter.end();
    CallMonitor monitor = attempt.preparer.monitor();
    if (monitor != null && running != null) {
      monitor.end(running, runNanos);
      running = null;
    }
    return runNanos;
  }

  /** Lets the run hold with any date. */
  void dropLimitsOnDate() {
    expiryMillis = RunHeader.NEVER;
    earliestMillis = 0;
  }

  Instant now() {
    if (!attempt.wasDeferred()) { // A procedure that is always slow must get through some time.
      expiryMillis = Math.min(expiryMillis, nowMillis + SequencerTime.TOLERANCE_MILLIS);
    }
    return Instant.ofEpochMilli(nowMillis);
  }

  boolean hasPassed(Instant deadline) {
    Instant now = Instant.ofEpochMilli(nowMillis);
    if (now.until(deadline).abs().compareTo(attempt.clockDoubt) < 0) {
      throw context.failed(
          TidemarkException.unavailable(
              "too few of the nodes' wall clocks agree to tell whether %s has passed"
                  .formatted(deadline)));
    }
    if (!now.isBefore(deadline)) {
      return true;
    }
    if (deadline.isBefore(Instant.ofEpochMilli(expiryMillis))) {
      expiryMillis = deadline.plusNanos(999_999).toEpochMilli(); // Rounded up.
    }
    return false;
  }

  boolean reaches(Instant time) {
    StackRoom.READ.require();
    long latestMillis;
    try {
      latestMillis = reads.time(() -> LedgerTime.latestMillis(context.snapshot()));
    } catch (RuntimeException e) {
      throw context.failed(e);
    }
    if (reach != null) {
      return reach.covers(latestMillis, time);
    }
    if (Reach.BY_DATE.covers(latestMillis, time)) {
      return true;
    }
    Duration wait = Reach.waitFor(time, nowMillis, latestMillis);
    if (wait == null || attempt.isAheadOfDates) {
      return false;
    }
    if (wait.isPositive()) {
      Instant then = Instant.ofEpochMilli(nowMillis).plus(wait);
      String message = "the answer is not final before %s; ask again then".formatted(then);
      throw context.failed(new TidemarkException(ErrorCode.UNAVAILABLE, message, wait, null));
    }
    // The call's own date will close the span, and the sequencer checks that it does.
    if (time.isAfter(Instant.ofEpochMilli(earliestMillis))) {
      earliestMillis = time.plusNanos(999_999).toEpochMilli(); // Rounded up.
    }
    return true;
  }

  /** The earliest date with which the run holds. */
  long earliestMillis() {
    return earliestMillis;
  }

  /** From when on the run no longer holds, because of what it was told of the time. */
  long expiryMillis() {
    return expiryMillis;
  }

  /** How long the run took, once it has finished. */
  long runNanos() {
    return runNanos;
  }

  void requireInTime(long elapsedNanos) {
    if (meter.isOverdue(elapsedNanos, options.timeLimit())) {
      throw reads.overdue(RunFailures.nameOf(attempt.request));
    }
  }

  /** Counts a piece of work, and now and then checks the time limit. */
  @Override
  public void step() {
    if (++steps % STEPS_PER_CLOCK_READ == 0) {
      requireInTime(options.nanoClock().getAsLong() - startNanos);
    }
  }
}
