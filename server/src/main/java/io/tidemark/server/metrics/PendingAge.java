package io.tidemark.server.metrics;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How long the oldest uncommitted version has been on this node. It is told the positions now and
 * then, so the write path does nothing for it, and the age is short by one period at most.
 */
public final class PendingAge {
  public static final Duration PERIOD = Duration.ofMillis(100);

  /**
   * Ten minutes of them. Beyond that the newest stands for more versions, which then seem older.
   */
  private static final int MOST_SAMPLES = 6000;

  private record Sample(long nanos, long applied) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  public synchronized void note(long nowNanos, long applied, long committed) {
    long since = nowNanos;
    // After a rollback, what is left of these versions is as old as the first of these samples.
    while (!samples.isEmpty()
        && (samples.getLast().applied >= applied || samples.size() >= MOST_SAMPLES)) {
      since = samples.removeLast().nanos;
    }
    samples.addLast(new Sample(since, applied));
    while (!samples.isEmpty() && samples.getFirst().applied <= committed) {
      samples.removeFirst();
    }
  }

  /** Zero if nothing was pending when it was last told. */
  public synchronized Duration at(long nowNanos) {
    return samples.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(Math.max(0, nowNanos - samples.getFirst().nanos));
  }
}
