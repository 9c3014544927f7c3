package io.tidemark.lab.link;

import java.time.Duration;
import java.util.SplittableRandom;

/**
 * One direction of a machine's network, which runs only at random instants, as a tunnel in user
 * space does on a busy host. All that has come meanwhile then passes together, so sending fewer
 * packets gains nothing.
 *
 * @param seed decides the instants
 * @param meanWait how long a packet waits for the next one
 */
public record Tunnel(long seed, Duration meanWait) {
  /** It holds nothing up. */
  public static final Tunnel OPEN = new Tunnel(0, Duration.ZERO);

  private static final long SLOT_NANOS = 250_000;

  /** When something that comes at this time passes. */
  long passesAt(long nanos) {
    if (meanWait.isZero()) {
      return nanos;
    }
    long slot = Math.ceilDiv(nanos, SLOT_NANOS);
    while (new SplittableRandom(seed + slot).nextLong(meanWait.toNanos()) >= SLOT_NANOS) {
      slot++;
    }
    return slot * SLOT_NANOS;
  }
}
