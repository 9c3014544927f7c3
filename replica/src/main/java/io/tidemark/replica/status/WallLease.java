package io.tidemark.replica.status;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * Ends a lease by the wall clock too, in case the monotonic clock stands still, as it can while a
 * virtual machine is paused.
 *
 * <p>A wall clock that is stepped forward looks the same. So the time that only the wall clock
 * shows is charged only to leases that began before it, and the next heartbeat's lease is whole
 * again.
 */
public final class WallLease {
  /** A clock that is slow by less than this factor is left to the measuring of drift. */
  private static final int STANDSTILL_FACTOR = 4;

  private static final long ROUNDING_MILLIS = 5;
  private static final long MILLI = 1_000_000;

  /** When a lease ends by a wall clock. */
  public record End(InstantSource wall, long millis) {
    static final End NEVER = new End(InstantSource.fixed(Instant.EPOCH), Long.MAX_VALUE);

    boolean hasPassed() {
      return wall.millis() > millis;
    }
  }

  private final InstantSource wall;
  private final long leaseNanos;
  private long seenNanos;
  private long seenMillis;

  /** What the monotonic clock has missed lately, and when that was last noticed. */
  private long missedMillis;

  private long missedAtNanos;

  public WallLease(InstantSource wall, Duration lease, long nowNanos) {
    this.wall = wall;
    this.leaseNanos = lease.toNanos();
    this.seenNanos = nowNanos;
    this.seenMillis = wall.millis();
    this.missedAtNanos = nowNanos;
  }

  /** Call it at each step of the core. */
  public End endOf(long leaseEndNanos, long nowNanos) {
    long nowMillis = wall.millis();
    long counted = (nowNanos - seenNanos) / MILLI;
    long shown = nowMillis - seenMillis;
    boolean stoodStill = shown > STANDSTILL_FACTOR * counted + ROUNDING_MILLIS;
    if (stoodStill) {
      missedMillis = (nowNanos - missedAtNanos > leaseNanos ? 0 : missedMillis) + shown - counted;
      missedAtNanos = nowNanos;
    }
    if (stoodStill || counted > 0) {
      seenNanos = nowNanos;
      seenMillis = nowMillis;
    }
    if (leaseEndNanos <= nowNanos) {
      return new End(wall, nowMillis);
    }
    boolean beganBefore = leaseEndNanos - leaseNanos <= missedAtNanos;
    long leftMillis = Math.ceilDiv(leaseEndNanos - nowNanos, MILLI);
    return new End(wall, nowMillis + leftMillis - (beganBefore ? missedMillis : 0));
  }
}
