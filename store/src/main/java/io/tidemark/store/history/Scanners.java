package io.tidemark.store.history;

import io.tidemark.store.os.Scheduler;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that read pieces of a state ahead of digests and backups. The whole process shares
 * them, and a fixed number of places for what they have read.
 */
final class Scanners {
  /** As low as that of audits, so that they take only what payments leave. */
  private static final int NICENESS = 14;

  private static final long HEAP_BYTES_PER_THREAD = 192 << 20;

  private static final int THREADS =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
          1,
          Math.min(8, Runtime.getRuntime().availableProcessors()));

  private static final Semaphore PLACES = new Semaphore(2 * THREADS);
  private static final ThreadPoolExecutor POOL = newPool();

  private Scanners() {}

  static boolean hasPlace() {
    return PLACES.availablePermits() > 0;
  }

  /** Queues the reading of a piece if there is a place for it, which the caller must free. */
  static boolean offer(Runnable reading) {
    boolean hasPlace = PLACES.tryAcquire();
    if (hasPlace) {
      POOL.execute(reading);
    }
    return hasPlace;
  }

  static void freePlace(Runnable reading) {
    POOL.remove(reading); // Its owner may have done it before a thread was free.
    PLACES.release();
  }

  private static ThreadPoolExecutor newPool() {
    ThreadFactory named = Thread.ofPlatform().daemon().name("scanner-", 0).factory();
    ThreadFactory yielding =
        work ->
            named.newThread(
                () -> {
                  Scheduler.yieldBy(NICENESS);
                  work.run();
                });
    var pool =
        new ThreadPoolExecutor(
            THREADS, THREADS, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), yielding);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
