package io.tidemark.store.embedded;

import io.tidemark.store.txn.time.RunningClock;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a {@link RunningClock} going, on a thread of its own. Calls can outlast its closing, so the
 * time then goes on, pauses included.
 */
final class Ticker implements AutoCloseable {
  private final RunningClock clock = new RunningClock(System::nanoTime);
  private volatile long offsetNanos;
  private volatile boolean closed;

  Ticker() {
    Thread.ofPlatform().daemon().name("running-clock").start(this::run);
  }

  long nowNanos() {
    return closed ? System.nanoTime() + offsetNanos : clock.nowNanos();
  }

  long roughNanos() {
    return closed ? nowNanos() : clock.roughNanos();
  }

  private void run() {
    while (!closed) {
      LockSupport.parkNanos(clock.tick());
      var _ = Thread.interrupted(); // The program may interrupt any thread, and parking would end.
    }
  }

  @Override
  public void close() {
    offsetNanos = nowNanos() - System.nanoTime();
    closed = true;
  }
}
