package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.store.os.Scheduler;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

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

  /** Tells Netty not to wait for input. */
  private static final long NO_WAIT = -1;

  /** The most of a turn that goes to tasks from other threads. */
  private static final long TASKS_NANOS = 2_000_000;

  /** A new leader's first samples of its load are from before the backlog has reached it. */
  private static final int SAMPLES_OF_AN_ELECTION = 3;

  private final Thread thread;
  private final Thread relief;
  private final Supplier<OptionalInt> load;
  private final ManualIoEventLoop sockets;
  private final Object turnLock = new Object();
  private volatile Duty duty = Duty.NONE;
  private volatile boolean woken;

  /** Guarded by the turn's lock. */
  private int samplesToSkip;

  private volatile boolean leading;
  private volatile Staffing staffing = Staffing.ALONE;

  PeerLoop(IoHandlerFactory transport) {
    this(transport, new ThreadLoad()::sample);
  }

  PeerLoop(IoHandlerFactory transport, Supplier<OptionalInt> load) {
    thread = new DefaultThreadFactory("core", true).newThread(this::run);
    thread.setName("core");
    relief = new DefaultThreadFactory("core", true).newThread(this::relieve);
    relief.setName("core-relief");
    this.load = load;
    sockets =
        new ManualIoEventLoop(thread, transport) {
          @Override
          protected boolean canBlock() {
            return staffing == Staffing.RELIEVED || !woken;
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

  /** Only the duty calls this. A new leader has a backlog, and takes all help at once. */
  public void setLeading(boolean leads) {
    if (leads && !leading) {
      samplesToSkip = SAMPLES_OF_AN_ELECTION;
      staff(Staffing.RELIEVED);
    }
    leading = leads;
  }

  /** Has another turn begin at once. It makes a system call only if the thread sleeps. */
  public void wake() {
    woken = true;
    if (isRelieved()) {
      LockSupport.unpark(relief);
    } else if (!sockets.inEventLoop()) {
      sockets.wakeup();
    }
  }

  boolean isRelieved() {
    return staffing == Staffing.RELIEVED;
  }

  IoEventLoop eventLoop() {
    return sockets;
  }

  /**
   * Whether the calling thread has the duty, and is too busy to compress or expand messages too.
   */
  boolean needsPacker() {
    return staffing != Staffing.ALONE && Thread.currentThread().equals(dutyThread());
  }

  /** Closes the connections and ends the threads. */
  void close() {
    var _ = sockets.shutdownGracefully(0, 1, SECONDS);
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
  }

  private Thread dutyThread() {
    return isRelieved() ? relief : thread;
  }

  private void run() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    while (!sockets.isTerminated()) {
      long pauseNanos = takeTurn();
      sockets.run(pauseNanos > 0 ? pauseNanos : NO_WAIT, TASKS_NANOS);
    }
    LockSupport.unpark(relief);
  }

  private void relieve() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    while (!sockets.isTerminated()) {
      long pauseNanos = takeTurn();
      if (!isRelieved() || !woken) {
        LockSupport.parkNanos(pauseNanos);
      }
    }
  }

  /**
   * Does the duty if the calling thread has it, and returns how long that thread may then sleep.
   */
  private long takeTurn() {
    if (!Thread.currentThread().equals(dutyThread())) {
      return Duty.NONE.turn();
    }
    synchronized (turnLock) {
      woken = false;
      long pauseNanos = duty.turn();
      load.get().ifPresent(this::restaff);
      return pauseNanos;
    }
  }

  private void restaff(int busyPercent) {
    if (samplesToSkip > 0) {
      samplesToSkip--;
    } else {
      staff(staffing.next(busyPercent, leading));
    }
  }

  /** Only the thread that has the duty gives it away. The other then begins with a turn. */
  private void staff(Staffing next) {
    if (next != staffing) {
      staffing = next;
      wake();
    }
  }
}
