package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.store.os.Scheduler;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * The {@code core} thread. Each turn reads the sockets of the write path and then does the {@link
 * Duty}, which steps the replica. A message is so read, acted on and answered with one wake-up.
 *
 * <p>When that takes most of the thread, the duty moves to {@code core-relief}, which costs
 * wake-ups and raises the highest rate. So nothing that a socket's handler calls may touch the
 * duty's state.
 *
 * <p>It serves the sockets from the start, since nodes compare clocks before consensus begins.
 */
public final class PeerLoop {
  /** The work of each turn, once the sockets have been read. It must neither block nor throw. */
  public interface Duty {
    /** The duty of a loop that only serves its sockets. */
    Duty NONE = () -> Duration.ofSeconds(1).toNanos();

    /** Returns the most nanoseconds until the next turn. Input or {@link #wake} cuts them short. */
    long turn();
  }

  /** The work of the loop and its helpers, in percent of one processor. */
  interface Load {
    /** Only the socket thread asks. Waits are those of a ready thread for a processor. */
    int percent(boolean countsWaits);

    /** Adds the calling thread to those that are measured. */
    default void countCaller() {}
  }

  /** Tells Netty not to wait for input. */
  private static final long NO_WAIT = -1;

  /** The most of a turn that goes to tasks from other threads. */
  private static final long TASKS_NANOS = 2_000_000;

  /** Once all of the work takes more of one processor than this, the {@link Packer} helps. */
  private static final int PACKING_PERCENT = 85;

  /**
   * Above this, a follower's sockets and duty have a thread each, so that it acknowledges sooner.
   */
  private static final int RELIEF_PERCENT = 55;

  /** The same for a leader, of whose work the packer has a quarter by then. */
  private static final int LEADERS_RELIEF_PERCENT = 100;

  private final Thread thread;
  private final Thread relief;
  private final Load load;
  private final ManualIoEventLoop sockets;
  private final Object turnLock = new Object();
  private volatile Duty duty = Duty.NONE;
  private volatile boolean woken;
  private volatile boolean relieved;
  private volatile boolean leading;
  private volatile boolean needsPacker;

  PeerLoop(IoHandlerFactory transport) {
    this(transport, new ThreadLoad());
  }

  PeerLoop(IoHandlerFactory transport, Load load) {
    thread = new DefaultThreadFactory("core", true).newThread(this::run);
    thread.setName("core");
    relief = new DefaultThreadFactory("core", true).newThread(this::relieve);
    relief.setName("core-relief");
    this.load = load;
    sockets =
        new ManualIoEventLoop(thread, transport) {
          @Override
          protected boolean canBlock() {
            return relieved || !woken;
          }
        };
    relief.start();
    thread.start();
  }

  /** Replaces the duty. When this returns, the earlier one has had its last turn. */
  public void assign(Duty next) {
    duty = next;
    synchronized (turnLock) {
      wake();
    }
  }

  public void setLeading(boolean leads) {
    leading = leads;
  }

  /** Has another turn begin at once. It makes a system call only if the thread sleeps. */
  public void wake() {
    woken = true;
    if (relieved) {
      LockSupport.unpark(relief);
    } else if (!sockets.inEventLoop()) {
      sockets.wakeup();
    }
  }

  IoEventLoop eventLoop() {
    return sockets;
  }

  /** Counts the calling thread's time as part of this loop's load, as it does some of the work. */
  void countCallersLoad() {
    load.countCaller();
  }

  /**
   * Whether the calling thread has the duty, and is too busy to compress or expand messages too.
   */
  boolean needsPacker() {
    return needsPacker && !(relieved && sockets.inEventLoop());
  }

  /** Closes the connections and ends the threads. */
  void close() {
    var _ = sockets.shutdownGracefully(0, 1, SECONDS);
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
  }

  private void run() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    load.countCaller();
    while (!sockets.isTerminated()) {
      // A leader that waits for a processor holds up every node, and more threads get it more time.
      int percent = load.percent(leading);
      needsPacker = percent > PACKING_PERCENT;
      boolean needsRelief = percent > (leading ? LEADERS_RELIEF_PERCENT : RELIEF_PERCENT);
      if (needsRelief != relieved) {
        setRelieved(!relieved);
      }
      long pauseNanos = relieved ? Duty.NONE.turn() : takeTurn();
      sockets.run(pauseNanos > 0 ? pauseNanos : NO_WAIT, TASKS_NANOS);
    }
    LockSupport.unpark(relief);
  }

  /** Whoever gets the duty begins with a turn, which serves any wake-up that went to the other. */
  private void setRelieved(boolean isRelieved) {
    synchronized (turnLock) {
      relieved = isRelieved;
    }
    LockSupport.unpark(relief);
  }

  private void relieve() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    load.countCaller();
    while (!sockets.isTerminated()) {
      long pauseNanos;
      synchronized (turnLock) {
        pauseNanos = relieved ? takeTurn() : Long.MAX_VALUE;
      }
      if (!relieved || !woken) {
        LockSupport.parkNanos(pauseNanos);
      }
    }
  }

  private long takeTurn() {
    synchronized (turnLock) {
      woken = false;
      return duty.turn();
    }
  }
}
