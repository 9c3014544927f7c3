package io.tidemark.store.engine.rocks;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts who uses a resource, beginning with its maker, and frees it when the last lets go. */
final class Holders {
  private final AtomicInteger count = new AtomicInteger(1);
  private final Runnable free;

  Holders(Runnable free) {
    this.free = free;
  }

  /** Adds a holder, unless the resource is gone. */
  boolean tryRetain() {
    return count.getAndUpdate(held -> held == 0 ? 0 : held + 1) > 0;
  }

  void release() {
    if (count.decrementAndGet() == 0) {
      free.run();
    }
  }
}
