package io.tidemark.server.front.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads that serve one lane for each identity, in turn.
 *
 * <p>A turn is a batch from one lane, sized to take about the same time whatever its items cost, so
 * that one identity's slow work never sits in front of another's. Waking a thread costs more than
 * most items do, so another is woken only when a backlog forms or the running ones are stuck.
 *
 * @param <T> an item of work
 */
public final class FairPool<T> implements AutoCloseable {
  private static final long TURN_NANOS = 250_000;
  private static final int MAX_BATCH = 64;

  /** The work that may wait for each thread that is awake before another is woken. */
  private static final long BACKLOG_NANOS = 750_000;

  /** A turn that takes this long is slow. The watcher looks for them as often. */
  private static final long SLOW_NANOS = 4_000_000;

  private static final int SLOW_TURNS_PER_LANE = 2;

  /** With this many items, or one this old, a lane holds its senders back. */
  private static final int PLENTY_ITEMS = 2048;

  private static final long PLENTY_NANOS = 100_000_000;

  /** Somewhat less than one message of a sender with a backlog brings. */
  private static final int ITEMS_PER_SENDER = 256;

  private static final int WATCHES_BEFORE_SLEEP = 25;

  private final Consumer<List<T>> work;
  private final long maxWaitNanos;
  private final List<Worker> workers = new ArrayList<>();
  private final Headcount headcount;
  private final int niceness;
  private final Thread watcher;
  private final Object lock = new Object();
  private volatile boolean closed;

  @GuardedBy("lock")
  private final ArrayDeque<Lane> waitingLanes = new ArrayDeque<>();

  /** A stack, so that the thread with the warmest cache is woken first. */
  @GuardedBy("lock")
  private final ArrayDeque<Worker> idle = new ArrayDeque<>();

  @GuardedBy("lock")
  private int queued;

  /** How long the queued items are expected to take. */
  @GuardedBy("lock")
  private long queuedNanos;

  @GuardedBy("lock")
  private int running;

  @GuardedBy("lock")
  private int slowTurns;

  @GuardedBy("lock")
  private long turns;

  @GuardedBy("lock")
  private boolean wakeDue;

  @GuardedBy("lock")
  private boolean watcherAsleep;

  /**
   * Starts the threads.
   *
   * @param cores how many cores they may keep busy
   * @param niceness how far the threads yield to those that a write passes through
   * @param maxWait a lane whose oldest item has waited this long takes no more
   * @param work runs a batch
   */
  FairPool(
      String name, int threads, int cores, int niceness, Duration maxWait, Consumer<List<T>> work) {
    this.work = work;
    this.niceness = niceness;
    this.maxWaitNanos = maxWait.toNanos();
    for (int i = 0; i < threads; i++) {
      workers.add(new Worker(name + "-" + i));
    }
    this.headcount = new Headcount(workers.stream().map(worker -> worker.thread).toList(), cores);
    this.watcher = Thread.ofPlatform().daemon().name(name + "-watch").unstarted(this::watch);
    workers.forEach(worker -> worker.thread.start());
    watcher.start();
  }

  Lane newLane() {
    return newLane(() -> MAX_BATCH);
  }

  /** A lane that is served only while {@code room} is above zero. */
  Lane newLane(IntSupplier room) {
    return new Lane(room);
  }

  public int queued() {
    synchronized (lock) {
      return queued;
    }
  }

  /** Drops what is queued, and waits briefly for what is running. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(watcher);
    workers.forEach(worker -> LockSupport.unpark(worker.thread));
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    try {
      for (Worker worker : workers) {
        worker.thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private record Waiting<T>(T item, long sinceNanos, long expectedNanos) {}

  /** One identity's queue. Its length is bounded by time here, and by memory in the budgets. */
  public final class Lane {
    private final ArrayDeque<Waiting<T>> items = new ArrayDeque<>();
    private final ArrayDeque<Runnable> heldSenders = new ArrayDeque<>();
    private final IntSupplier room;
    private volatile boolean behind;
    private int threads;
    private int slowTurns;
    private int takenSinceResume;
    private long itemNanos = TURN_NANOS;

    private Lane(IntSupplier room) {
      this.room = room;
    }

    /**
     * If this lane has plenty to do, says so and runs {@code resume} when it needs more. A sender
     * that waits for that keeps its backlog to itself, which costs less than being refused.
     */
    public boolean holds(Runnable resume) {
      if (!behind) {
        return false;
      }
      synchronized (lock) {
        return behind && heldSenders.add(resume);
      }
    }

    /** Whether an item offered now would be this lane's next, with room to run. */
    public boolean isClear() {
      synchronized (lock) {
        return items.isEmpty() && room.getAsInt() > 0;
      }
    }

    /** Senders resume as fast as the lane drains, so that they do not all refill it at once. */
    private void afterTurn(int taken, long nowNanos) {
      takenSinceResume += taken;
      Waiting<T> oldest = items.peekFirst();
      if (oldest == null) {
        behind = false;
        heldSenders.forEach(Runnable::run);
        heldSenders.clear();
      } else if (takenSinceResume >= ITEMS_PER_SENDER && !hasPlenty(oldest, nowNanos)) {
        takenSinceResume = 0;
        Runnable next = heldSenders.pollFirst();
        behind = next != null;
        if (next != null) {
          next.run();
        }
      }
    }

    /** One long turn says little: the thread may have been preempted, or the sequencer full. */
    private void took(long latestNanos) {
      itemNanos += (Math.min(latestNanos, 4 * itemNanos + 4) - itemNanos) / 4;
    }

    private boolean hasPlenty(Waiting<T> oldest, long nowNanos) {
      return items.size() >= PLENTY_ITEMS || nowNanos - oldest.sinceNanos() > PLENTY_NANOS;
    }

    /** Queues the item, unless this lane is already too far behind. */
    public boolean offer(T item, long nowNanos) {
      return offer(item, nowNanos, Runnable::run);
    }

    /**
     * As {@link #offer(Object, long)}, for a caller that has more to come. The thread that it needs
     * is woken through {@code later}, and so finds them all.
     */
    public boolean offer(T item, long nowNanos, Executor later) {
      boolean wakeLater;
      boolean wakeNow;
      synchronized (lock) {
        Waiting<T> oldest = items.peekFirst();
        if (oldest == null) {
          waitingLanes.addLast(this);
        } else if (nowNanos - oldest.sinceNanos() > maxWaitNanos) {
          return false;
        } else if (!behind && hasPlenty(oldest, nowNanos)) {
          behind = true;
        }
        items.addLast(new Waiting<>(item, nowNanos, itemNanos));
        queued++;
        queuedNanos += itemNanos;
        boolean needed = needsThread() && mayRun(this);
        wakeLater = needed && !wakeDue;
        wakeNow = needed && queued % MAX_BATCH == 0;
        wakeDue |= needed;
        if (watcherAsleep) {
          watcherAsleep = false;
          LockSupport.unpark(watcher);
        }
      }
      if (wakeNow) {
        wakeOne();
      } else if (wakeLater) {
        later.execute(FairPool.this::wakeOne);
      }
      return true;
    }
  }

  @GuardedBy("lock")
  private boolean mayRun(Lane lane) {
    return lane.threads < workers.size() - running
        && lane.room.getAsInt() > 0
        && lane.slowTurns < SLOW_TURNS_PER_LANE;
  }

  @GuardedBy("lock")
  private boolean anyMayRun() {
    for (Lane lane : waitingLanes) {
      if (mayRun(lane)) {
        return true;
      }
    }
    return false;
  }

  /** Threads in a slow turn are left out, as they will not come back for other work soon. */
  @GuardedBy("lock")
  private int awake() {
    return workers.size() - idle.size() - slowTurns;
  }

  @GuardedBy("lock")
  private boolean hasBacklog() {
    return queuedNanos > awake() * BACKLOG_NANOS;
  }

  @GuardedBy("lock")
  private boolean needsThread() {
    return hasBacklog() && awake() < headcount.limit();
  }

  private void wakeOne() {
    Thread toWake;
    synchronized (lock) {
      wakeDue = false;
      toWake = needsThread() ? rouse() : null;
    }
    LockSupport.unpark(toWake);
  }

  /** Takes a worker off the idle stack. The caller unparks it after letting go of the lock. */
  @GuardedBy("lock")
  private @Nullable Thread rouse() {
    Worker worker = idle.pollFirst();
    if (worker == null) {
      return null;
    }
    worker.asleep = false;
    return worker.thread;
  }

  @GuardedBy("lock")
  private @Nullable Lane takeTurn(List<T> batch) {
    for (int tried = waitingLanes.size(); tried > 0; tried--) {
      Lane lane = waitingLanes.removeFirst();
      if (mayRun(lane)) {
        int size = Math.clamp(TURN_NANOS / lane.itemNanos, 1, MAX_BATCH);
        while (batch.size() < size && !lane.items.isEmpty()) {
          Waiting<T> next = lane.items.removeFirst();
          batch.add(next.item());
          queuedNanos -= next.expectedNanos();
        }
        queued -= batch.size();
        lane.threads++;
        running++;
        turns++;
        if (lane.behind) {
          lane.afterTurn(batch.size(), System.nanoTime());
        }
      }
      if (!lane.items.isEmpty()) {
        waitingLanes.addLast(lane);
      }
      if (!batch.isEmpty()) {
        return lane;
      }
    }
    return null;
  }

  /** Finds the turns that have lasted a whole period, and wakes a thread in their place. */
  private void watch() {
    long turnsSeen = -1;
    int quietWatches = 0;
    while (!closed) {
      Thread toWake;
      boolean pressed;
      boolean sleep;
      synchronized (lock) {
        for (Worker worker : workers) {
          if (worker.turn <= turnsSeen) {
            setSlow(worker, true);
          }
        }
        toWake = needsThread() && anyMayRun() ? rouse() : null;
        pressed = hasBacklog() && awake() >= headcount.limit();
        quietWatches = turns == turnsSeen && queued == 0 ? quietWatches + 1 : 0;
        turnsSeen = turns;
        sleep = quietWatches >= WATCHES_BEFORE_SLEEP;
        watcherAsleep = sleep;
      }
      if (pressed) {
        headcount.pressed(System.nanoTime());
      } else {
        headcount.enough();
      }
      LockSupport.unpark(toWake);
      if (sleep) {
        LockSupport.park(this);
        quietWatches = 0;
      } else {
        LockSupport.parkNanos(this, SLOW_NANOS);
      }
    }
  }

  @GuardedBy("lock")
  private void setSlow(Worker worker, boolean slow) {
    if (worker.lane != null && worker.slow != slow) {
      worker.slow = slow;
      worker.lane.slowTurns += slow ? 1 : -1;
      slowTurns += slow ? 1 : -1;
    }
  }

  /** Ends the worker's turn, if it had one, and gives it the next or puts it to sleep. */
  @GuardedBy("lock")
  private void changeTurn(Worker worker, long itemNanos, List<T> batch) {
    if (worker.lane != null) {
      setSlow(worker, false);
      worker.lane.took(itemNanos);
      worker.lane.threads--;
      running--;
    }
    Lane lane = awake() <= headcount.limit() ? takeTurn(batch) : null;
    worker.lane = lane;
    worker.turn = turns;
    if (lane == null) {
      worker.asleep = true;
      idle.addFirst(worker);
    } else {
      setSlow(worker, lane.itemNanos >= SLOW_NANOS);
    }
  }

  private final class Worker {
    private final Thread thread;
    private volatile boolean asleep;
    private @Nullable Lane lane;
    private long turn;
    private boolean slow;

    Worker(String name) {
      this.thread = Thread.ofPlatform().daemon().name(name).unstarted(this::serve);
    }

    private void serve() {
      headcount.enrol(niceness);
      long itemNanos = 0;
      while (!closed) {
        List<T> batch = new ArrayList<>();
        Thread toWake;
        synchronized (lock) {
          changeTurn(this, itemNanos, batch);
          toWake = !batch.isEmpty() && needsThread() && anyMayRun() ? rouse() : null;
        }
        LockSupport.unpark(toWake);
        if (!batch.isEmpty()) {
          itemNanos = run(batch);
        }
        while (asleep && !closed) {
          LockSupport.park(this);
        }
      }
    }

    /** Returns the time that each item took. */
    private long run(List<T> batch) {
      long startNanos = System.nanoTime();
      work.accept(batch);
      // A procedure may have left the flag set, which would turn parking into spinning.
      var _ = Thread.interrupted();
      return Math.max(1, (System.nanoTime() - startNanos) / batch.size());
    }
  }
}
