package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.store.os.Scheduler;
import java.time.Duration;

/**
 * The {@code core} thread. Each turn reads the sockets of the write path and then does the {@link
 * Duty}, which steps the replica. A message is so read, acted on and answered with one wake-up.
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

  /** The most of a turn that goes to sending what other threads have queued. */
  private static final long SENDING_NANOS = 2_000_000;

  private final Thread thread;
  private final ManualIoEventLoop sockets;
  private final Object turnLock = new Object();
  private volatile Duty duty = Duty.NONE;
  private volatile boolean woken;

  PeerLoop(IoHandlerFactory transport) {
    thread = new DefaultThreadFactory("core", true).newThread(this::run);
    thread.setName("core");
    sockets =
        new ManualIoEventLoop(thread, transport) {
          @Override
          protected boolean canBlock() {
            return !woken;
          }
        };
    thread.start();
  }

  /** Replaces the duty. When this returns, the earlier one has had its last turn. */
  public void assign(Duty next) {
    duty = next;
    synchronized (turnLock) {
      wake();
    }
  }

  /** Has another turn begin at once. It makes a system call only if the thread sleeps. */
  public void wake() {
    woken = true;
    if (!sockets.inEventLoop()) {
      sockets.wakeup();
    }
  }

  EventLoop eventLoop() {
    return sockets;
  }

  /** Closes the connections and ends the thread. */
  void close() {
    var _ = sockets.shutdownGracefully(0, 1, SECONDS);
    Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(5));
  }

  private void run() {
    Scheduler.takeShortTurns();
    Scheduler.wakeOnTime();
    while (!sockets.isTerminated()) {
      woken = false;
      long pauseNanos;
      synchronized (turnLock) {
        pauseNanos = duty.turn();
      }
      sockets.run(pauseNanos > 0 ? pauseNanos : NO_WAIT, SENDING_NANOS);
    }
  }
}
