package io.tidemark.store.os;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * Finds by samples how much of a thread's time is its own doing: what it computes, and the time for
 * which it is blocked. A wait for a processor or for the JVM is not. A wait for a lock, for a
 * helper's result or for a jar's class to be initialised costs what that time costs the thread that
 * is waited for.
 *
 * <p>One thread takes the samples, and any may ask what they have shown.
 */
public final class ThreadCharge {
  /** A thread that others have held up for this many time limits is given up, but not blamed. */
  private static final int MOST_LIMITS_HELD_UP = 10;

  /** A longer chain of locks and their owners is taken for a deadlock. */
  private static final int MOST_OWNERS = 16;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long threadId;
  private final @Nullable Path task;
  private final HelperWork helpers = new HelperWork();
  private long processorNanos;
  private long workerId;
  private long workersProcessorNanos;
  private boolean hasSoughtWorkersTask;
  private @Nullable Path workersTask;
  private volatile long chargedNanos;
  private volatile long heldUpNanos;

  /**
   * Counts from now on.
   *
   * @param task what {@link ProcessorWait#ownTask} gave that thread
   */
  public ThreadCharge(long threadId, @Nullable Path task) {
    this.threadId = threadId;
    this.task = task;
    processorNanos = THREADS.getThreadCpuTime(threadId);
  }

  /** Takes a sample for the stretch of time that has just ended, and returns what that costs. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes them.
  public long sample(long stretchNanos) {
    long beforeNanos = processorNanos;
    processorNanos = THREADS.getThreadCpuTime(threadId);
    long cost = processorNanos - beforeNanos;
    ThreadInfo thread = THREADS.getThreadInfo(threadId);
    if (!isReady(task)) {
      cost += thread == null ? stretchNanos : costOfWait(thread, stretchNanos);
      heldUpNanos += Math.max(0, stretchNanos - cost);
    }
    cost = Math.clamp(cost, 0, stretchNanos);
    chargedNanos += cost;
    return cost;
  }

  public boolean exceeds(Duration limit) {
    return chargedNanos > limit.toNanos();
  }

  /** Whether it has waited for others for so long that the wait may have no end. */
  public boolean isHeldUp(Duration limit) {
    return heldUpNanos > MOST_LIMITS_HELD_UP * limit.toNanos();
  }

  /** A sleeping thread pays for the work that it waits on, or for all if nothing shows any. */
  private long costOfWait(ThreadInfo sleeper, long stretchNanos) {
    ThreadInfo thread = sleeper;
    if (sleeper.getThreadState() == Thread.State.RUNNABLE) {
      if (sleeper.isInNative()) {
        return stretchNanos;
      }
      // It waits within the JVM, as for a collection or for a class.
      thread = THREADS.getThreadInfo(Brake.anyInitialiser().orElse(sleeper.getThreadId()));
    }
    for (int owners = 0; thread != null && owners < MOST_OWNERS; owners++) {
      if (thread.getThreadState() == Thread.State.RUNNABLE) {
        return costOf(thread, stretchNanos);
      }
      if (thread.getLockOwnerId() <= 0) {
        return thread.getLockInfo() == null
            ? stretchNanos
            : helpers.nanosSinceLastLook().orElse(stretchNanos);
      }
      thread = THREADS.getThreadInfo(thread.getLockOwnerId());
    }
    return stretchNanos;
  }

  /** The platform threads of the process. */
  public static Thread[] allThreads() {
    ThreadGroup all = Thread.currentThread().getThreadGroup();
    while (all.getParent() != null) {
      all = all.getParent();
    }
    var threads = new Thread[THREADS.getThreadCount()];
    return Arrays.copyOf(threads, all.enumerate(threads));
  }

  /** A thread has the context class loader of the code that made it. */
  public static boolean mayServeAJar(Thread thread) {
    boolean isCommon =
        thread instanceof ForkJoinWorkerThread worker
            && worker.getPool().equals(ForkJoinPool.commonPool());
    ClassLoader loader = thread.getContextClassLoader();
    return (isCommon || (loader != null && ForeignFailure.JAR_LOADER.equals(loader.getName())))
        && !Brake.hasRuns(thread);
  }

  private long costOf(ThreadInfo worker, long stretchNanos) {
    long beforeNanos = workersProcessorNanos;
    workersProcessorNanos = THREADS.getThreadCpuTime(worker.getThreadId());
    if (worker.getThreadId() != workerId || workerId == threadId) {
      workerId = worker.getThreadId();
      hasSoughtWorkersTask = false;
      return 0;
    }
    long workNanos = workersProcessorNanos - beforeNanos;
    return workNanos == 0 && worker.isInNative() && !isWorkerReady() ? stretchNanos : workNanos;
  }

  /** Java calls a thread runnable even while it is blocked in a read. */
  private boolean isWorkerReady() {
    if (!hasSoughtWorkersTask && task != null) {
      hasSoughtWorkersTask = true;
      workersTask = ProcessorWait.taskThatHasRunFor(workersProcessorNanos);
    }
    return isReady(workersTask);
  }

  /** Java's state of a thread does not show that it has been woken and has no processor yet. */
  private static boolean isReady(@Nullable Path task) {
    try {
      String stat = task == null ? "" : Files.readString(task.resolve("stat"));
      return stat.startsWith(" R", stat.lastIndexOf(')') + 1); // The state follows the name.
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }
}
