package io.tidemark.store.txn.time;

import io.tidemark.store.os.RunMeter;
import io.tidemark.store.txn.RunClock;
import java.util.function.LongSupplier;

/**
 * The time for which this process has been running. It stands still while the whole process does,
 * which is no fault of a procedure that it times. One thread ticks it, and any may read it. Each
 * tick samples the runs that are under way, for their {@link RunMeter}s.
 */
public final class RunningClock implements RunClock {
  /** With no tick for longer than this, the process is taken to stand still. */
  private static final long LONGEST_GAP_NANOS = 250_000_000;

  private static final long TICK_NANOS = 25_000_000;

  private record Tick(long atNanos, long runningNanos) {
    long runningAt(long nanos) {
      return runningNanos + Math.min(nanos - atNanos, LONGEST_GAP_NANOS);
    }
  }

  private final LongSupplier clock;
  private final RunMeter.Sampler sampler = new RunMeter.Sampler();
  private volatile Tick last;

  public RunningClock(LongSupplier clock) {
    this.clock = clock;
    last = new Tick(clock.getAsLong(), 0);
  }

  public long nowNanos() {
    return last.runningAt(clock.getAsLong());
  }

  @Override
  public long getAsLong() {
    return nowNanos();
  }

  @Override
  public boolean isReal() {
    return true;
  }

  @Override
  public RunMeter beginRun() {
    return sampler.begin();
  }

  public boolean hasRuns() {
    return sampler.hasRuns();
  }

  /** The time of the last tick, which is far cheaper to read. */
  @Override
  public long roughNanos() {
    return last.runningNanos;
  }

  /** Returns how many nanoseconds may pass before the next call. */
  public long tick() {
    Tick before = last;
    long nanos = clock.getAsLong();
    last = new Tick(nanos, before.runningAt(nanos));
    sampler.sample(last.runningNanos - before.runningNanos);
    return TICK_NANOS;
  }
}
