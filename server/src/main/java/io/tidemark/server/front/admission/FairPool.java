package io.tidemark.server.front.admission;

import io.tidemark.replica.flow.FairQueue;
import io.tidemark.server.thread.Workers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fair queue before a fixed pool of threads. Identities take turns, one item each, and none gets
 * more threads than are still free, so one identity's slow work never sits in front of another's.
 * Where items have ranks, every other turn goes to the lowest, and one below zero needs no turn.
 */
public final class FairPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FairPool.class);

  /**
   * A lane this short is never refused. Its items wait because the threads are slow, on a cold disk
   * or a busy machine, and a refusal would only send them to the back.
   */
  static final int ALWAYS_QUEUED = 64;

  /** So many items in a row may go without a turn. */
  private static final int MOST_OUT_OF_TURN = 256;

  private final FairQueue<Lane, Waiting> queue = new FairQueue<>();
  private final ThreadLimit threads;
  private final long maxWaitNanos;
  private final Workers workers;
  private int running;
  private long begun;
  private boolean hasRanks;
  private boolean isLowestsTurn;
  private int outOfTurn;

  /** Whether a thread is on its way to the queue. It wakes the next if it leaves anything there. */
  private boolean waking;

  /** A pool all of whose threads may always work. */
  FairPool(String name, int threads, int niceness, Duration maxWait) {
    this(name, new ThreadLimit(threads, threads), niceness, maxWait);
  }

  /**
   * Starts the threads.
   *
   * @param niceness how far the threads yield to those that a write passes through
   * @param maxWait a lane whose oldest item has waited this long takes no more, unless it is short
   */
  FairPool(String name, ThreadLimit threads, int niceness, Duration maxWait) {
    this.threads = threads;
    this.maxWaitNanos = maxWait.toNanos();
    workers =
        new Workers(
            name,
            threads.most(),
            _ -> niceness,
            _ -> serve(),
            (_, e) -> LOG.error("A thread died", e));
  }

  Lane newLane() {
    return new Lane();
  }

  public synchronized int queued() {
    return queue.size();
  }

  /** How many items stand in lines whose first has waited for longer than this. */
  synchronized int queuedBehind(Duration wait, long nowNanos) {
    var late = new AtomicInteger();
    queue.forEachLine(
        (first, length) ->
            late.addAndGet(nowNanos - first.sinceNanos > wait.toNanos() ? length : 0));
    return late.get();
  }

  /** Whether recent items spent most of their time waiting, and not computing. */
  boolean waitsForDisk() {
    return threads.mostlyWaits();
  }

  /** Drops what is queued, and waits briefly for what is running. */
  @Override
  public void close() {
    workers.close();
  }

  /** One identity's queue. Its length is bounded by time here, and by memory in the budgets. */
  public final class Lane {
    private int running;
    private int queued;

    private Lane() {}

    /** How many items of any lane the pool has begun. */
    public long begunInPool() {
      synchronized (FairPool.this) {
        return begun;
      }
    }

    /** Queues the item, unless this lane is already too far behind. */
    public boolean offer(Runnable item, long nowNanos) {
      return offer(item, nowNanos, null);
    }

    /** The same, for an item with a rank, which may change. It is asked under the pool's lock. */
    public boolean offer(Runnable item, long nowNanos, @Nullable LongSupplier rank) {
      synchronized (FairPool.this) {
        hasRanks |= rank != null;
        Waiting oldest = queue.peek(this);
        if (oldest != null
            && queued >= ALWAYS_QUEUED
            && nowNanos - oldest.sinceNanos > maxWaitNanos) {
          return false;
        }
        queued++;
        queue.addLast(this, new Waiting(this, item, nowNanos, rank));
      }
      wakeIfNeeded();
      return true;
    }
  }

  private record Waiting(
      Lane lane, Runnable item, long sinceNanos, @Nullable LongSupplier ranking) {
    long rank() {
      return ranking == null ? Long.MAX_VALUE : ranking.getAsLong();
    }
  }

  private void serve() {
    for (Waiting next = next(null); next != null; next = next(next)) {
      wakeIfNeeded();
      try {
        threads.run(next.item);
      } catch (RuntimeException e) {
        LOG.error("A task failed unexpectedly", e);
      }
    }
  }

  private synchronized @Nullable Waiting next(@Nullable Waiting done) {
    if (done == null) {
      waking = false;
    } else {
      done.lane.running--;
      running--;
    }
    Waiting next = workers.isClosed() ? null : hasRanks ? pollRanked() : queue.poll(this::mayRun);
    if (next != null) {
      next.lane.queued--;
      next.lane.running++;
      begun++;
      running++;
    }
    return next;
  }

  private @Nullable Waiting pollRanked() {
    Waiting next =
        outOfTurn < MOST_OUT_OF_TURN
            ? queue.pollEarliest(
                Waiting::sinceNanos, (lane, first) -> mayRun(lane, first) && first.rank() < 0)
            : null;
    if (next != null) {
      outOfTurn++;
      return next;
    }
    next = isLowestsTurn ? queue.pollEarliest(Waiting::rank, this::mayRun) : null;
    next = next != null ? next : queue.poll(this::mayRun);
    if (next != null) {
      outOfTurn = 0;
      isLowestsTurn = !isLowestsTurn;
    }
    return next;
  }

  private void wakeIfNeeded() {
    synchronized (this) {
      if (waking || !queue.has(this::mayRun)) {
        return;
      }
      waking = true;
    }
    workers.start();
  }

  private boolean mayRun(Lane lane, Waiting next) {
    return lane.running < threads.current() - running;
  }
}
