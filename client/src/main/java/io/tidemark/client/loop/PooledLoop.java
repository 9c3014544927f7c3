package io.tidemark.client.loop;

import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One client's event loop. Its tasks, timers and socket events run in order and one at a time, but
 * each turn may be on another of the pool's threads. It ends with its pool.
 */
public final class PooledLoop extends AbstractScheduledEventExecutor {
  /** When its first timer is due, as of its last turn. */
  volatile long timerNanos = LoopTimers.NEVER;

  /** Whether {@link LoopTimers} has it on its list. */
  final AtomicBoolean timed = new AtomicBoolean();

  /** When it last joined the pool's queue. */
  volatile long queuedAtNanos;

  private final LoopPool pool;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** The tasks that no turn has finished with. Whoever raises it from zero queues the loop. */
  private final AtomicInteger unfinished = new AtomicInteger();

  /** A thread finds itself here only during its own turn, so this need not be volatile. */
  private @Nullable Thread runner;

  private long lastTurnNanos;

  PooledLoop(LoopPool pool) {
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      pool.enqueue(this);
    }
    if (pool.isStopped() && tasks.remove(task)) {
      throw new RejectedExecutionException("the transport is closed");
    }
  }

  /** Runs what is due now. Tasks that this adds wait until the sockets have been polled again. */
  void takeTurn(long nowNanos) {
    runner = Thread.currentThread();
    int count = unfinished.get();
    Runnable task;
    for (int i = 0; i < count && (task = tasks.poll()) != null; i++) {
      safeExecute(task);
    }
    while ((task = pollScheduledTask(nowNanos)) != null) {
      safeExecute(task);
    }
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    timerNanos = deadlineNanos == -1 ? LoopTimers.NEVER : deadlineNanos;
    pool.watchTimer(this);
    lastTurnNanos = LoopPool.now() - nowNanos;
    runner = null;
    if (unfinished.addAndGet(-count) > 0) {
      pool.enqueue(this);
    }
  }

  long lastTurnNanos() {
    return lastTurnNanos;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean inEventLoop(Thread thread) {
    return thread == runner;
  }

  /** Adds a socket that does not block. It reports nothing until events are wanted. */
  public SocketRegistration register(SocketChannel socket, SocketRegistration.Handler handler)
      throws IOException {
    return pool.register(socket, handler, this);
  }

  @Override
  public boolean isShuttingDown() {
    return pool.isClosing();
  }

  @Override
  public boolean isShutdown() {
    return pool.isStopped();
  }

  @Override
  public boolean isTerminated() {
    return pool.isStopped();
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    throw endsWithItsPool();
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    throw endsWithItsPool();
  }

  @Override
  public Future<?> terminationFuture() {
    throw endsWithItsPool();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    throw endsWithItsPool();
  }

  private static UnsupportedOperationException endsWithItsPool() {
    return new UnsupportedOperationException("a loop ends with its pool");
  }
}
