package io.tidemark.server.thread;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.os.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;

/**
 * A fixed number of threads that each run the same job once for every time that they are started.
 * The idle thread with the lowest number goes first, so that it is usually one with a warm cache,
 * and the later ones can be given a lower priority: those then use only what CPU is left over,
 * which is all they need in order to wait for the disk.
 */
public final class Workers implements AutoCloseable {
  private final List<Thread> threads = new ArrayList<>();
  private final Thread starter;
  private final IntConsumer job;
  private final BitSet idle = new BitSet();
  private int owed;
  private volatile boolean closed;

  /**
   * Starts the threads, idle.
   *
   * @param niceness by a thread's number, how far it yields to other threads
   * @param job is given the number of the thread that runs it
   */
  public Workers(
      String name,
      int count,
      IntUnaryOperator niceness,
      IntConsumer job,
      Thread.UncaughtExceptionHandler onFailure) {
    this.job = job;
    idle.set(0, count);
    for (int i = 0; i < count; i++) {
      int number = i;
      threads.add(
          Thread.ofPlatform()
              .daemon()
              .name(name + "-" + number)
              .uncaughtExceptionHandler(onFailure)
              .unstarted(() -> serve(number, niceness.applyAsInt(number))));
    }
    // Each start waits for its thread to be scheduled, which on a busy machine adds up.
    starter =
        Thread.ofPlatform()
            .daemon()
            .name(name + "-starter")
            .uncaughtExceptionHandler(onFailure)
            .start(() -> threads.forEach(Thread::start));
  }

  /** Has one more thread run the job, now or as soon as one is idle. */
  public void start() {
    int number;
    synchronized (this) {
      number = idle.nextSetBit(0);
      if (number < 0) {
        owed++;
        return;
      }
      idle.clear(number);
    }
    LockSupport.unpark(threads.get(number));
  }

  /** Waits briefly for the jobs that are running. */
  @Override
  public void close() {
    closed = true;
    Uninterruptibles.joinUninterruptibly(starter);
    threads.forEach(LockSupport::unpark);
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    try {
      for (Thread thread : threads) {
        thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  public boolean isClosed() {
    return closed;
  }

  private void serve(int number, int niceness) {
    if (niceness == 0) {
      Scheduler.takeShortTurns();
    } else {
      Scheduler.yieldBy(niceness);
    }
    while (!closed) {
      if (isIdle(number)) {
        // User code may have left the flag set, which would turn parking into spinning.
        var _ = Thread.interrupted();
        LockSupport.park(this);
      } else {
        job.accept(number);
        finish(number);
      }
    }
  }

  private synchronized boolean isIdle(int number) {
    return idle.get(number);
  }

  private synchronized void finish(int number) {
    if (owed > 0) {
      owed--;
    } else {
      idle.set(number);
    }
  }
}
