package io.tidemark.replica.flow;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where one write spent its time on the node that took it. Nothing is decided from it.
 *
 * @param queueNanos until its last run began
 * @param leaderNanos from then until the leader answered
 * @param commitNanos from then until it was final
 * @param gate what held it in the queue, or refused it
 */
public record Delay(long queueNanos, long leaderNanos, long commitNanos, @Nullable Gate gate) {
  /** A write that takes this long is slow, even across a continent. */
  public static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
}
