package io.tidemark.client.loop;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Runs any number of event loops on as few threads as keep up with them. Thread-safe.
 *
 * <p>A thread polls the sockets of all loops, gives a turn to each loop that has work, and polls
 * again. If that round takes too long, another thread joins in. A thread that finds no work, while
 * another is polling, leaves.
 */
public final class LoopPool implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(LoopPool.class.getName());
  private static final ThreadLocal<LoopPool> OWNER = new ThreadLocal<>();

  /** Another thread joins in if the sockets would go unpolled for longer than this. */
  private static final long LONGEST_ROUND_NANOS = 1_000_000;

  /** Lets channels that are closing deliver their last callbacks. */
  private static final long CLOSING_NANOS = 50_000_000;

  private final ThreadPoolExecutor threads;
  private final Selector selector;
  private final Queue<PooledLoop> queued = new ConcurrentLinkedQueue<>();
  private final LoopTimers timers = new LoopTimers();
  private final Pacing pacing = new Pacing();
  private final Runnable work = this::work;
  private final Consumer<SelectionKey> selected = this::selected;

  /** Held by the one thread that is in {@link #poll}. */
  private final AtomicBoolean polling = new AtomicBoolean();

  /** Whether that thread sleeps until it is woken, and nobody has woken it yet. */
  private final AtomicBoolean asleep = new AtomicBoolean();

  private volatile long polledAtNanos = now();
  private volatile long stopAtNanos = LoopTimers.NEVER;
  private volatile boolean stopped;

  /** Whether the last poll met a socket that a busy loop has yet to read. */
  private boolean metUnread;

  public LoopPool(String name, int mostThreads) {
    this(new DefaultThreadFactory(name, /* daemon= */ true), mostThreads);
  }

  LoopPool(ThreadFactory factory, int mostThreads) {
    threads =
        new ThreadPoolExecutor(
            0,
            mostThreads,
            60,
            SECONDS,
            new SynchronousQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    threads.execute(work);
  }

  /** A loop that is no longer used needs no closing. */
  public PooledLoop newLoop() {
    return new PooledLoop(this);
  }

  /** Whether the caller is one of the pool's threads, which must not wait for any of its loops. */
  public boolean isOwnThread() {
    return equals(OWNER.get());
  }

  /** Tells the pool how long a write took, by which it {@linkplain Pacing paces} itself. */
  public void writeAnswered(long waitNanos) {
    pacing.writeAnswered(waitNanos);
  }

  /** Tells the pool that a read is under way, so that it does not rest. */
  public void readSent() {
    pacing.readSent();
  }

  /** Closes the sockets that are still open, and ends the threads a moment later. */
  @Override
  public synchronized void close() {
    if (!isClosing()) {
      selector.keys().forEach(key -> ((SocketRegistration) key.attachment()).fail(closed()));
      stopAtNanos = now() + CLOSING_NANOS;
      wake();
    }
  }

  static long now() {
    return Ticker.systemTicker().nanoTime();
  }

  boolean isClosing() {
    return stopAtNanos != LoopTimers.NEVER;
  }

  boolean isStopped() {
    return stopped;
  }

  synchronized SocketRegistration register(
      SocketChannel socket, SocketRegistration.Handler handler, PooledLoop loop)
      throws IOException {
    if (isClosing()) {
      throw closed();
    }
    return new SocketRegistration(socket, handler, loop, selector, this::wake);
  }

  /** Takes a loop that has work, and is neither queued nor having its turn. */
  void enqueue(PooledLoop loop) {
    long nowNanos = now();
    loop.queuedAtNanos = nowNanos;
    queued.add(loop);
    wake();
    addThreadIfUnpolledBy(nowNanos);
  }

  void watchTimer(PooledLoop loop) {
    if (timers.watch(loop)) {
      wake();
    }
  }

  private static IOException closed() {
    return new IOException("the transport is closed");
  }

  private void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  private void addThreadIfUnpolledBy(long atNanos) {
    if (atNanos - polledAtNanos > LONGEST_ROUND_NANOS
        && !polling.get()
        && threads.getMaximumPoolSize() > 1) {
      try {
        threads.execute(work);
      } catch (OutOfMemoryError e) {
        // The system gives no further thread, so those that run must do.
      }
    }
  }

  private void work() {
    OWNER.set(this);
    for (boolean needed = true; needed; ) {
      try {
        needed = step();
      } catch (IOException | RuntimeException | Error e) {
        LOG.log(System.Logger.Level.WARNING, "The client's network thread goes on after this", e);
        LockSupport.parkNanos(SECONDS.toNanos(1));
      }
    }
  }

  /** Polls if the round is over, and gives one loop a turn. False if this thread is not needed. */
  private boolean step() throws IOException {
    PooledLoop first = queued.peek();
    boolean roundIsOver = first == null || first.queuedAtNanos > polledAtNanos;
    boolean polled = roundIsOver && pollUnlessAnotherDoes();
    PooledLoop loop = queued.poll();
    if (loop == null) {
      return polled || !roundIsOver;
    }
    long nowNanos = now();
    addThreadIfUnpolledBy(nowNanos + loop.lastTurnNanos());
    loop.takeTurn(nowNanos);
    return true;
  }

  private boolean pollUnlessAnotherDoes() throws IOException {
    if (!polling.compareAndSet(false, true)) {
      return false;
    }
    try {
      if (isClosing() && now() >= stopAtNanos) {
        stopped = true;
        threads.shutdown();
        selector.close();
        return false;
      }
      poll();
      return true;
    } finally {
      polling.set(false);
    }
  }

  /** Queues the loops whose sockets or timers need them, and sleeps while there are none. */
  private void poll() throws IOException {
    boolean unusedInterrupt = Thread.interrupted(); // A callback's interrupt would end each sleep.
    long nowNanos = now();
    // An unread socket would be reported again at once, and again.
    if (pacing.isStreaming(nowNanos) || (metUnread && queued.isEmpty())) {
      LockSupport.parkNanos(polledAtNanos + Pacing.SPACING_NANOS - nowNanos);
    }
    metUnread = false;
    asleep.set(queued.isEmpty());
    long sleepNanos = Math.min(timers.searchAtNanos(), stopAtNanos) - nowNanos;
    if (asleep.get() && queued.isEmpty() && sleepNanos > 0) {
      selector.select(selected, NANOSECONDS.toMillis(sleepNanos) + 1);
    } else {
      selector.selectNow(selected);
    }
    asleep.set(false);
    timers.ring(now());
    polledAtNanos = now();
  }

  private void selected(SelectionKey key) {
    asleep.set(false);
    metUnread |= !((SocketRegistration) key.attachment()).selected(key);
  }
}
