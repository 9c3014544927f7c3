package io.tidemark.replica.propose;

import java.util.concurrent.locks.ReentrantLock;

/**
 * A lock that is taken very often and held briefly. A thread that finds it held spins before it
 * sleeps, because on a busy machine a sleeper waits a millisecond or more to get a processor back.
 */
public final class SpinningLock {
  private static final long SPIN_NANOS = 100_000;

  private final ReentrantLock lock = new ReentrantLock();

  public void lock() {
    if (lock.tryLock()) {
      return;
    }
    for (long start = System.nanoTime(); System.nanoTime() - start < SPIN_NANOS; ) {
      Thread.onSpinWait();
      if (!lock.isLocked() && lock.tryLock()) {
        return;
      }
    }
    lock.lock();
  }

  public void unlock() {
    lock.unlock();
  }
}
