package io.tidemark.store.embedded;

import io.tidemark.store.os.RunMeter;
import io.tidemark.store.txn.RunClock;
import io.tidemark.store.txn.time.RunningClock;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a {@link RunningClock} going, on a thread of its own. Calls can outlast its closing, so the
 * time then goes on, pauses included.
 */
final class Ticker implements RunClock, AutoCloseable {
  private final RunningClock clock = new RunningClock(System::nanoTime);
  private volatile long offsetNanos;
  private volatile boolean closed;

  Ticker() {
    Thread.ofPlatform().daemon().name("running-clock").start(this::run);
  }

  @Override
  public long getAsLong() {
    return closed ? System.nanoTime() + offsetNanos : clock.nowNanos();
  }

  @Override
  public long roughNanos() {
    return closed ? getAsLong() : clock.roughNanos();
  }

  @Override
  public boolean isReal() {
    return true;
  }

  @Override
  public RunMeter beginRun() {
    return closed ? RunMeter.UNSAMPLED : clock.beginRun();
  }

  private void run() {
    while (!closed || clock.hasRuns()) {
      LockSupport.parkNanos(clock.tick());
      var _ = Thread.interrupted(); // The program may interrupt any thread, and parking would end.
    }
  }

  @Override
  public void close() {
    offsetNanos = getAsLong() - System.nanoTime();
    closed = true;
  }
}
