package io.tidemark.store.os;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts who uses a resource, beginning with its maker, and frees it when the last lets go. */
public final class RefCount {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable free;

  public RefCount(Runnable free) {
    this.free = free;
  }

  /** Adds a holder, unless the resource is gone. */
  public boolean tryRetain() {
    return count.getAndUpdate(held -> held == 0 ? 0 : held + 1) > 0;
  }

  public boolean isFreed() {
    return count.get() == 0;
  }

  public void release() {
    if (count.decrementAndGet() == 0) {
      free.run();
    }
  }
}
