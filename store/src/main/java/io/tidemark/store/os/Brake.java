package io.tidemark.store.os;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets another thread act on one run of an application's code. Java cannot stop a thread, so a node
 * has each jar's methods and loops call {@link #obey}.
 *
 * <p>Java never initialises a class twice, so one that failed halfway would stay unusable. Neither
 * an order nor an interrupt therefore reaches a thread while it initialises a jar's class.
 */
public final class Brake {
  /**
   * A run that is only slow should end by itself, since a stop may leave its objects half changed.
   */
  public static final int TIME_LIMITS_BEFORE_A_STOP = 10;

  private record Initialising(int depth, boolean owesInterrupt) {}

  private static final Object LOCK = new Object();
  private static final Map<Thread, Runnable> ORDERS = new ConcurrentHashMap<>();
  private static final Map<Thread, Initialising> INITIALISING = new ConcurrentHashMap<>();

  /** A bit for each thread ID with an order, modulo 64, so that a stuck run slows few others. */
  private static volatile long ordered;

  private final Thread thread = Thread.currentThread();
  private boolean isOver;
  private boolean wasApplied;

  /** Make it on the thread of the run. */
  public Brake() {}

  public long threadId() {
    return thread.threadId();
  }

  /** Interrupts the run, unless it has ended. */
  public synchronized void interrupt() {
    if (!isOver) {
      wasApplied = true;
      interrupt(thread);
    }
  }

  /** Interrupts a thread, at once or when it has left its initialisers. */
  public static void interrupt(Thread thread) {
    synchronized (LOCK) {
      if (INITIALISING.computeIfPresent(thread, (_, now) -> new Initialising(now.depth, true))
          == null) {
        thread.interrupt();
      }
    }
  }

  /** Makes each of the run's further calls and loops throw. */
  public void stop() {
    order(
        () -> {
          throw new IllegalStateException("this run is long past its time limit");
        });
  }

  /** Has the run do this at each call and loop, until the order is replaced or withdrawn. */
  public synchronized void order(Runnable action) {
    if (!isOver) {
      wasApplied = true;
      synchronized (LOCK) {
        ORDERS.put(thread, action);
        noteOrders();
      }
    }
  }

  /** For the thread of the run. */
  public void withdrawOrder() {
    synchronized (LOCK) {
      ORDERS.remove(thread);
      noteOrders();
    }
  }

  /** For the thread of the run, which is then free for other work. */
  public synchronized void end() {
    isOver = true;
    if (wasApplied) {
      withdrawOrder();
      var _ = Thread.interrupted();
    }
  }

  /** Costs one read while no run has an order. */
  public static void obey() {
    if (ordered != 0 && (ordered & bitOf(Thread.currentThread())) != 0) {
      Runnable order = ORDERS.get(Thread.currentThread());
      if (order != null && !INITIALISING.containsKey(Thread.currentThread())) {
        order.run();
      }
    }
  }

  public static void enterInitialiser() {
    synchronized (LOCK) {
      INITIALISING.merge(
          Thread.currentThread(),
          new Initialising(1, Thread.interrupted()),
          (outer, inner) ->
              new Initialising(outer.depth + 1, outer.owesInterrupt || inner.owesInterrupt));
    }
  }

  public static void leaveInitialiser() {
    Thread thread = Thread.currentThread();
    synchronized (LOCK) {
      Initialising left = Objects.requireNonNull(INITIALISING.remove(thread));
      if (left.depth > 1) {
        INITIALISING.put(thread, new Initialising(left.depth - 1, left.owesInterrupt));
      } else if (left.owesInterrupt) {
        thread.interrupt();
      }
    }
  }

  private static void noteOrders() {
    ordered = ORDERS.keySet().stream().mapToLong(Brake::bitOf).reduce(0, (all, bit) -> all | bit);
  }

  private static long bitOf(Thread thread) {
    return 1L << (thread.threadId() % Long.SIZE);
  }
}
