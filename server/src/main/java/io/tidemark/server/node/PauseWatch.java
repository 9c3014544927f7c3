package io.tidemark.server.node;

import io.tidemark.store.os.Scheduler;
import java.util.concurrent.locks.LockSupport;

/**
 * Adds up the time for which this process was kept from running, whether by its host, by a quota,
 * by its neighbours or by the collector. Its thread only sleeps, and sees how late it wakes. The
 * kernel favours such a thread, so the process's own work hardly delays it.
 */
final class PauseWatch implements AutoCloseable {
  private final long leastNanos;
  private volatile long nanos;
  private volatile boolean closed;

  /** Shorter pauses than {@code leastNanos} do not count. */
  PauseWatch(long leastNanos) {
    this.leastNanos = leastNanos;
    Thread.ofPlatform().daemon().name("pause-watch").start(this::run);
  }

  /** Since it was made. Any thread may ask. */
  long nanos() {
    return nanos;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void run() {
    Scheduler.takeShortTurns();
    long total = 0;
    long wokeAtNanos = System.nanoTime();
    while (!closed) {
      LockSupport.parkNanos(leastNanos);
      long sleptNanos = System.nanoTime() - wokeAtNanos;
      wokeAtNanos += sleptNanos;
      if (sleptNanos > 2 * leastNanos) {
        // On average the pause began in the middle of the sleep.
        total += sleptNanos - leastNanos / 2;
        nanos = total;
      }
    }
  }
}
