package io.tidemark.server.front.loop;

import com.google.common.collect.Streams;
import com.linecorp.armeria.common.util.ThreadFactories;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.tidemark.store.os.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of the client port. While there is a {@link Beat}, the first loop's thread
 * borrows the others. It then reads their sockets at intervals, and is woken in between only for
 * tasks, such as replies. A read is answered as soon as it is read, and writes wait for the beat.
 */
public final class Loops extends MultiThreadIoEventLoopGroup {
  /** Enough for a node whose clients send every request in a call of its own. */
  public static final int COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 4);

  /** The first loop looks at the traffic this often even if it has none of its own. */
  private static final long IDLE_REVIEW_MILLIS = 500;

  private final List<LendableLoop> all;
  private final LendableLoop first;
  private final Beat beat;
  private final Consumer<Boolean> onBeat;

  /** The first loop's thread, while it rests between two turns on the beat. */
  private volatile @Nullable Thread resting;

  // The first loop's thread owns these.
  private boolean borrowing;
  private long polledNanos;
  private long beatNanos;
  private long earliestBeatNanos = System.nanoTime();
  private final Queue<Runnable> gathered = new ArrayDeque<>();

  /** {@code onBeat} is told whenever the beat begins or ends. */
  public Loops(int count, Beat beat, Consumer<Boolean> onBeat) {
    super(
        count,
        ThreadFactories.newEventLoopThreadFactory("front", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    this.beat = beat;
    this.onBeat = onBeat;
    all = Streams.stream(this).map(LendableLoop.class::cast).toList();
    first = all.getFirst();
    all.forEach(loop -> loop.execute(Scheduler::takeShortTurns));
    var _ = first.scheduleWithFixedDelay(() -> {}, 0, IDLE_REVIEW_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected IoEventLoop newChild(Executor threads, IoHandlerFactory io, Object... unused) {
    return new LendableLoop(this, threads, io);
  }

  /** Any thread calls this after it has given a loop a task. */
  void endRest() {
    Thread thread = resting;
    if (thread != null) {
      resting = null;
      LockSupport.unpark(thread);
    }
  }

  /** Keeps a task for the next beat. Returns false if the calling thread keeps no beat. */
  boolean gather(Runnable task) {
    return first.inEventLoop() && borrowing && gathered.add(task);
  }

  /** Does one turn of all loops, or returns false if the calling loop is to do just its own. */
  boolean turnOnTheBeat(LendableLoop caller) {
    if (!caller.equals(first)) {
      return false;
    }
    long periodNanos = first.isShuttingDown() ? 0 : beat.periodNanos(System.nanoTime());
    setBorrowing(periodNanos > 0);
    if (borrowing) {
      turn(periodNanos);
    }
    return borrowing;
  }

  /** A loop's own thread calls this after its last turn. Each loop must stop on its own thread. */
  void stopped(LendableLoop caller) {
    if (caller.equals(first)) {
      setBorrowing(false);
    }
  }

  private void setBorrowing(boolean borrows) {
    if (borrowing != borrows) {
      borrowing = borrows;
      runGathered();
      all.subList(1, all.size()).forEach(borrows ? LendableLoop::borrow : LendableLoop::giveBack);
      polledNanos = System.nanoTime();
      beatNanos = polledNanos;
      onBeat.accept(borrows);
    }
  }

  /**
   * A wake-up for replies serves for reading too, and for the beat if that is nearly due. So the
   * beat falls in step with the leader's watermarks.
   */
  private void turn(long periodNanos) {
    restUntil(Math.min(polledNanos + beat.pollNanos(), beatNanos + periodNanos));
    forEachHeld(LendableLoop::runTasks);
    polledNanos = System.nanoTime();
    forEachHeld(LendableLoop::pollSockets);
    if (polledNanos - earliestBeatNanos >= 0) {
      earliestBeatNanos = polledNanos + periodNanos * 2 / 3;
      beatNanos = polledNanos;
      runGathered();
    }
    forEachHeld(LendableLoop::runTasks);
  }

  private void runGathered() {
    for (Runnable task = gathered.poll(); task != null; task = gathered.poll()) {
      task.run();
    }
  }

  private void restUntil(long deadlineNanos) {
    long startNanos = System.nanoTime();
    resting = Thread.currentThread();
    boolean hasTasks = false;
    for (LendableLoop loop : all) {
      hasTasks |= loop.inEventLoop() && loop.hasTasks();
    }
    if (!hasTasks) {
      LockSupport.parkNanos(this, deadlineNanos - startNanos);
      beat.rested(System.nanoTime() - startNanos);
    }
    resting = null;
  }

  /** A loop that has been asked for goes on by itself until its thread has given it up. */
  private void forEachHeld(Consumer<LendableLoop> action) {
    for (LendableLoop loop : all) {
      if (loop.inEventLoop()) {
        action.accept(loop);
      }
    }
  }
}
