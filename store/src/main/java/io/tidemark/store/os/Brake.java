package io.tidemark.store.os;

import com.google.common.collect.MapMaker;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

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

  /** The threads that have ever had a run. A jar's code reaches any other only by itself. */
  private static final Set<Thread> RUNNERS =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  /** Most of their IDs, each in its {@linkplain #slotOf slot}, which is far cheaper to ask. */
  private static final long[] RUNNER_IDS = new long[4096];

  private static volatile @Nullable Runnable orderToOthers;

  private final Thread thread = Thread.currentThread();
  private boolean isOver;
  private boolean wasApplied;

  /** Make it on the thread of the run. */
  public Brake() {
    if (RUNNER_IDS[slotOf(thread)] != thread.threadId()) {
      RUNNERS.add(thread);
      RUNNER_IDS[slotOf(thread)] = thread.threadId();
    }
  }

  public static boolean hasRuns(Thread thread) {
    return RUNNERS.contains(thread);
  }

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

  /**
   * Gives an order to every thread that has no runs, or withdraws it. A few that have get it too.
   */
  public static void orderOtherThreads(@Nullable Runnable action) {
    orderToOthers = action;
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

  /** Costs a run a few reads, unless it has an order. */
  public static void obey() {
    Thread thread = Thread.currentThread();
    if ((ordered & bitOf(thread)) != 0) {
      carryOut(ORDERS.get(thread));
    }
    if (RUNNER_IDS[slotOf(thread)] != thread.threadId()) {
      carryOut(orderToOthers);
    }
  }

  /** For a task that is none of a jar's code, such as a method of the JDK that it refers to. */
  public static Runnable obeying(Runnable task) {
    return () -> {
      obey();
      task.run();
    };
  }

  private static void carryOut(@Nullable Runnable order) {
    if (order != null && !INITIALISING.containsKey(Thread.currentThread())) {
      order.run();
    }
  }

  /** The ID of a thread that is initialising a jar's class, if any is. */
  static OptionalLong anyInitialiser() {
    return INITIALISING.keySet().stream().mapToLong(Thread::threadId).findAny();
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

  private static int slotOf(Thread thread) {
    return (int) thread.threadId() & (RUNNER_IDS.length - 1);
  }

  private static long bitOf(Thread thread) {
    return 1L << (thread.threadId() % Long.SIZE);
  }
}
