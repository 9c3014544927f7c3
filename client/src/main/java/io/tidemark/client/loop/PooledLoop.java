package io.tidemark.client.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandle;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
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
final class PooledLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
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

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    try {
      return newSucceededFuture(pool.register((NioIoHandle) handle, this));
    } catch (IOException | RuntimeException e) {
      return newFailedFuture(e);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's Bootstrap still calls it.
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return NioIoHandle.class.isAssignableFrom(handleType);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> handlerType) {
    return false;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public EventLoopGroup parent() {
    return this;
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
