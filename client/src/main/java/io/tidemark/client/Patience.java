package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How long this client's writes usually take, and so when one is overdue. As TCP reckons it. */
final class Patience {
  private static final long FIRST_NANOS = MILLISECONDS.toNanos(250);
  private static final long LEAST_MARGIN_NANOS = MILLISECONDS.toNanos(12);

  private long meanNanos;
  private long deviationNanos;

  long nanos() {
    return meanNanos == 0
        ? FIRST_NANOS
        : meanNanos + Math.max(LEAST_MARGIN_NANOS, 4 * deviationNanos);
  }

  /** A stall counts as no more than overdue, so that it is soon forgotten. */
  void learn(long waitNanos) {
    if (meanNanos == 0) {
      meanNanos = Math.clamp(waitNanos, 1, FIRST_NANOS);
    }
    long errorNanos = Math.min(waitNanos, nanos()) - meanNanos;
    meanNanos += errorNanos / 16;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 16;
  }
}
