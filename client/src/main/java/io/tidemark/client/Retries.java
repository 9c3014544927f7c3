package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.api.TidemarkException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Operations that failed, and wait before they join the backlog again. */
final class Retries {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(4);
  private static final long LONGEST_NANOS = SECONDS.toNanos(1);

  /** Waits are rounded up to this, so that operations refused together come back together. */
  private static final long GRAIN_NANOS = MILLISECONDS.toNanos(2);

  private final PriorityQueue<Operation<?>> waiting =
      new PriorityQueue<>(Comparator.comparingLong(operation -> operation.retryAtNanos));
  private final Alarm alarm;
  private final RandomGenerator random;

  Retries(Alarm alarm, RandomGenerator random) {
    this.alarm = alarm;
    this.random = random;
  }

  /**
   * The node's advice or a wait that doubles, whichever is longer, and up to half as much again.
   */
  static long waitNanos(int earlierFailures, TidemarkException error, RandomGenerator random) {
    long doubledNanos = Math.min(FIRST_NANOS << Math.min(earlierFailures, 16), LONGEST_NANOS);
    long nanos = Math.max(error.retryAfter().toNanos(), doubledNanos);
    return nanos + random.nextLong(nanos / 2);
  }

  void add(Operation<?> operation, TidemarkException error) {
    long dueNanos = alarm.now() + waitNanos(operation.failures++, error, random);
    operation.retryAtNanos = (dueNanos / GRAIN_NANOS + 1) * GRAIN_NANOS;
    waiting.add(operation);
  }

  void releaseDue(Consumer<Operation<?>> to) {
    while (!waiting.isEmpty() && alarm.isDue(waiting.element().retryAtNanos)) {
      to.accept(waiting.remove());
    }
  }

  void releaseAll(Consumer<Operation<?>> to) {
    waiting.forEach(to);
    waiting.clear();
  }

  void forEach(Consumer<Operation<?>> action) {
    waiting.forEach(action);
  }
}
