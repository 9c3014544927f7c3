package io.tidemark.server.front.loop;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that another thread can borrow. Its own thread gives it up between two turns, and
 * sleeps until it is given back. Meanwhile the borrower counts as being in the loop.
 */
final class LendableLoop extends SingleThreadIoEventLoop implements Gatherer {
  /** Keeps a flood of tasks on one loop from starving the others. */
  private static final long TASKS_NANOS = 1_000_000;

  private enum State {
    KEPT,
    ASKED_FOR,
    LENT
  }

  /** Those of the loop's own thread. */
  final Turns turns = new Turns();

  private final Loops group;
  private final AtomicReference<State> state = new AtomicReference<>(State.KEPT);
  private volatile @Nullable Thread owner;
  private volatile @Nullable Thread borrower;
  private boolean polling;

  LendableLoop(Loops group, Executor threads, IoHandlerFactory io) {
    super(group, threads, io);
    this.group = group;
  }

  /** Asks for the loop on behalf of the calling thread, which has it once it is in the loop. */
  void borrow() {
    borrower = Thread.currentThread();
    state.set(State.ASKED_FOR);
    wakeup(false);
    turns.endRest();
  }

  /** Only the borrower may call this, whether or not it has got the loop yet. */
  void giveBack() {
    if (state.getAndSet(State.KEPT) == State.LENT) {
      LockSupport.unpark(owner);
    }
  }

  /** Serves the sockets that are ready, and waits for none. */
  void pollSockets() {
    polling = true;
    try {
      var _ = super.runIo();
    } finally {
      polling = false;
    }
  }

  /** Leaves tasks for the next turn only once that may begin, so that no rest holds them up. */
  void runTasks(Tempo tempo) {
    var _ = runAllTasks(Math.max(TASKS_NANOS, tempo.leastNanos()));
  }

  @Override
  public boolean gather(Runnable task) {
    return turnsOfHolder().gather(() -> safeExecute(task));
  }

  @Override
  public boolean isStretched() {
    return group.tempo().isStretched();
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return state.get() == State.LENT ? thread.equals(borrower) : super.inEventLoop(thread);
  }

  @Override
  public void execute(Runnable task) {
    super.execute(task);
    turnsOfHolder().endRest();
  }

  /** Netty waits for its sockets only if this is false. */
  @Override
  protected boolean hasTasks() {
    return polling || state.get() == State.ASKED_FOR || super.hasTasks();
  }

  /** Netty calls this on the loop's own thread at the start of each turn, and then runs tasks. */
  @Override
  protected int runIo() {
    if (state.get() == State.ASKED_FOR) {
      lend();
    }
    return group.turnOnTheBeat(this) ? 0 : super.runIo();
  }

  @Override
  protected void run() {
    try {
      super.run();
    } finally {
      group.stopped(this);
    }
  }

  private Turns turnsOfHolder() {
    return state.get() == State.LENT ? group.sharedTurns() : turns;
  }

  private void lend() {
    turns.stop();
    owner = Thread.currentThread();
    // It may have been given back and asked for again before this thread wakes.
    while (state.compareAndSet(State.ASKED_FOR, State.LENT) || state.get() == State.LENT) {
      LockSupport.park(this);
    }
  }
}
