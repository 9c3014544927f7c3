package io.tidemark.server.front.admission;

import java.util.concurrent.atomic.AtomicLong;

/**
 * An amount shared between identities, each of which may hold no more than is still free. Threads
 * that race may overshoot by one request each.
 */
public final class FairBudget {
  private final long capacity;
  private final AtomicLong used = new AtomicLong();

  FairBudget(long capacity) {
    this.capacity = capacity;
  }

  Share newShare() {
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
      return held.get() + amount <= capacity - used.get() - amount;
    }

    /** Whether it is within its share now. One that holds nothing always is. */
    public boolean isWithinShare() {
      long all = used.get(); // Mostly that settles it, and is in the processor's cache.
      return 2 * all <= capacity || held.get() <= Math.max(0, capacity - all);
    }

    public long held() {
      return held.get();
    }

    /** The most that {@link #tryTake} would grant now. */
    public long room() {
      return Math.max(0, capacity - used.get() - held.get()) / 2;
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
