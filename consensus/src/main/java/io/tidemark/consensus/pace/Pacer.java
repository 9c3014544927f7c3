package io.tidemark.consensus.pace;

import java.time.Duration;

/**
 * A rate limiter, of events or of bytes. It lets a burst pass freely, and then says how long to
 * hold each use to keep to the rate. Any thread may call it.
 */
public final class Pacer {
  private final double nanosPerUnit;
  private final long burstNanos;
  private final long maxDelayNanos;
  private boolean started;
  private long nextNanos;

  /** Debt beyond {@code maxDelay} is forgiven. */
  public Pacer(double perSecond, long burst, Duration maxDelay) {
    this.nanosPerUnit = Duration.ofSeconds(1).toNanos() / perSecond;
    this.burstNanos = Math.round(burst * nanosPerUnit);
    this.maxDelayNanos = maxDelay.toNanos();
  }

  /** Counts one event, and returns how long to hold it. */
  public long delayNanos(long nowNanos) {
    return delayNanos(1, nowNanos);
  }

  /** Counts so many units, and returns how long to hold them. Fewer than none are a refund. */
  public synchronized long delayNanos(long units, long nowNanos) {
    long aheadNanos = started ? Math.max(nextNanos - nowNanos, -burstNanos) : -burstNanos;
    aheadNanos =
        Math.clamp(aheadNanos + Math.round(units * nanosPerUnit), -burstNanos, maxDelayNanos);
    started = true;
    nextNanos = nowNanos + aheadNanos;
    return Math.max(aheadNanos, 0);
  }
}
