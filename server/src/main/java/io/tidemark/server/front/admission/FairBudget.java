package io.tidemark.server.front.admission;

import io.tidemark.server.config.HeapBudgets;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An amount shared between identities, each of which may hold no more than is still free. Threads
 * that race may overshoot by one request each.
 *
 * <p>A few greedy identities would halve what is free down to nothing. So an eighth on top of the
 * capacity is kept for those that hold little, and has room for {@link #NEWCOMERS} of them.
 */
public final class FairBudget {
  static final int NEWCOMERS = 256;

  private final long capacity;
  private final long ceiling;

  /** What an identity may hold however much the others do. */
  private final long little;

  private final AtomicLong used = new AtomicLong();

  public FairBudget(long capacity) {
    this.capacity = capacity;
    ceiling = HeapBudgets.withNewcomers(capacity);
    little = (ceiling - capacity) / NEWCOMERS;
  }

  public Share newShare() {
    return new Share();
  }

  public long used() {
    return used.get();
  }

  /** One identity's part of the budget. */
  public final class Share {
    private final AtomicLong held = new AtomicLong();

    private Share() {}

    /** Whether this identity would still be within its share after taking the amount. */
    public boolean hasRoomFor(long amount) {
      long own = held.get() + amount;
      long all = used.get() + amount;
      return own <= capacity - all || (own <= little && all <= ceiling);
    }

    /** Whether this identity holds more than a little, and has no room for the amount. */
    public boolean isTooFullFor(long amount) {
      return held.get() > little && !hasRoomFor(amount);
    }

    public long held() {
      return held.get();
    }

    /** The most that {@link #tryTake} would grant now. */
    public long room() {
      long own = held.get();
      long all = used.get();
      return Math.max(Math.max(0, capacity - all - own) / 2, Math.min(little - own, ceiling - all));
    }

    /** A request's worst case, cut to what a node with a small heap can grant beside others. */
    long fitted(long amount) {
      return Math.min(amount, capacity / 8 * 3);
    }

    public boolean tryTake(long amount) {
      if (!hasRoomFor(amount)) {
        return false;
      }
      take(amount);
      return true;
    }

    /** Counts what has been spent already, within the share or not. */
    public void take(long amount) {
      held.addAndGet(amount);
      used.addAndGet(amount);
    }

    public void release(long amount) {
      take(-amount);
    }
  }
}
