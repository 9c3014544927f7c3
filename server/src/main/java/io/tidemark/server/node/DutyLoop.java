package io.tidemark.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A thread that owns one piece of state: it runs the tasks handed to it, then its duty, then sleeps
 * until it is woken or the duty is due again. Whoever hands it tasks bounds their number.
 */
final class DutyLoop implements Executor, AutoCloseable {
  /** A sleep longer than this is cut short by {@link #wakeIfIdle}. */
  static final long SHORT_SLEEP_NANOS = 7_000_000;

  /** So that a flood of tasks cannot keep the duty from running. */
  private static final int TASKS_PER_TURN = 512;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private final LongSupplier duty;
  private volatile boolean nudged;
  private volatile boolean idle;
  private volatile boolean closed;

  /**
   * Makes the loop, without starting it.
   *
   * @param duty does one turn's work, and returns how many nanoseconds may pass before the next
   * @param onFailure gets whatever a task or the duty throws, which ends the loop
   */
  DutyLoop(String name, LongSupplier duty, Consumer<Throwable> onFailure) {
    this.duty = duty;
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
            .unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  /**
   * Brings the next turn forward, unless it is about to come anyway. Waking costs a system call.
   */
  void wakeIfIdle() {
    nudged = true;
    if (idle) {
      wake();
    }
  }

  @Override
  public void close() {
    closed = true;
    wake();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void run() {
    while (!closed) {
      nudged = false;
      Runnable task;
      for (int i = 0; i < TASKS_PER_TURN && (task = tasks.poll()) != null; i++) {
        task.run();
      }
      long sleepNanos = duty.getAsLong();
      idle = sleepNanos > SHORT_SLEEP_NANOS;
      if (sleepNanos > 0 && tasks.isEmpty() && !(idle && nudged)) {
        LockSupport.parkNanos(sleepNanos);
      }
      idle = false;
    }
  }
}
