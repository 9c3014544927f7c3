package io.tidemark.store.embedded;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Chooses one of any number of waiters to keep waking, so that the others can sleep. If all woke, a
 * long line would spend its time on that. Not thread-safe.
 */
final class Lookout<W> {
  private final SequencedSet<W> waiters = new LinkedHashSet<>();
  private final Consumer<W> wake;

  /** A sleeper whose turn has come is passed to {@code wake}. */
  Lookout(Consumer<W> wake) {
    this.wake = wake;
  }

  /** Adds the waiter, if it is new, and says whether another keeps watch. */
  boolean maySleep(W waiter) {
    waiters.add(waiter);
    return !waiters.getFirst().equals(waiter);
  }

  /** For one that waits no longer, whether it was added or not. */
  void remove(W waiter) {
    if (waiters.isEmpty()) {
      return;
    }
    boolean keptWatch = waiters.getFirst().equals(waiter);
    waiters.remove(waiter);
    if (keptWatch && !waiters.isEmpty()) {
      wake.accept(waiters.getFirst());
    }
  }
}
