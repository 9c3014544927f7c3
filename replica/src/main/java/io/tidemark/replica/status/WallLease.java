package io.tidemark.replica.status;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Ends a lease by the wall clock too, so that the faster of the two counts. The monotonic clock may
 * begin to run slow, or stand still, as it can while a virtual machine is paused.
 *
 * <p>A wall clock that is stepped forward looks the same. So the time that only the wall clock
 * shows is charged only to leases that began before it, and the next heartbeat's lease is whole
 * again.
 */
public final class WallLease {
  private static final long ROUNDING_MILLIS = 2;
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

  /** By how much the wall clock was ahead of the monotonic one, and when that was last seen. */
  private record Lead(long millis, long seenNanos) {}

  /** Those of the last lease's length that no later one undercuts, at most one a millisecond. */
  private final Deque<Lead> leads = new ArrayDeque<>();

  public WallLease(InstantSource wall, Duration lease, long nowNanos) {
    this.wall = wall;
    this.leaseNanos = lease.toNanos();
    note(wall.millis(), nowNanos);
  }

  /** Call it at each step of the core. */
  public End endOf(long leaseStartNanos, long leaseEndNanos, long nowNanos) {
    long nowMillis = wall.millis();
    note(nowMillis, nowNanos);
    if (leaseEndNanos <= nowNanos) {
      return new End(wall, nowMillis);
    }
    long leastMillis = leads.getLast().millis();
    for (Lead lead : leads) {
      if (lead.seenNanos() >= leaseStartNanos) {
        leastMillis = lead.millis();
        break;
      }
    }
    return new End(wall, Math.floorDiv(leaseEndNanos, MILLI) + leastMillis + ROUNDING_MILLIS);
  }

  private void note(long nowMillis, long nowNanos) {
    long millis = nowMillis - Math.floorDiv(nowNanos, MILLI);
    if (!leads.isEmpty() && leads.getLast().seenNanos() / MILLI == nowNanos / MILLI) {
      millis = Math.min(millis, leads.getLast().millis());
    }
    while (!leads.isEmpty() && leads.getLast().millis() >= millis) {
      leads.removeLast();
    }
    leads.addLast(new Lead(millis, nowNanos));
    while (nowNanos - leads.getFirst().seenNanos() > leaseNanos) {
      leads.removeFirst();
    }
  }
}
