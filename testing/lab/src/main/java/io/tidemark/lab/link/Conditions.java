package io.tidemark.lab.link;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How one direction of a link behaves.
 *
 * @param delay added to every byte
 * @param jitter the most that is added on top, drawn uniformly for each read from the sender
 * @param loss the chance that a 1,460-byte segment is lost. A lost segment arrives one round trip
 *     late, as after a fast retransmit, and holds up everything behind it on its connection; the
 *     resent copy can be lost too. The sender's congestion window does not shrink.
 * @param bytesPerSecond shared equally by the connections that have data waiting, so a quiet one
 *     passes a busy one; {@link #UNLIMITED} for no limit
 * @param cut nothing arrives, not even the news that the other end has closed. What was sent is
 *     held, and arrives if the link heals while its connection is still open.
 */
public record Conditions(
    Duration delay, Duration jitter, double loss, long bytesPerSecond, boolean cut) {

  /** The bandwidth of a link that is not throttled. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  /** A link that adds nothing. */
  public static final Conditions PERFECT =
      new Conditions(Duration.ZERO, Duration.ZERO, 0, UNLIMITED, false);

  static final int SEGMENT_BYTES = 1460;

  /** Even between neighbours, noticing a loss takes a moment. */
  private static final long MIN_RESEND_NANOS = 1_000_000;

  public Conditions {
    if (delay.isNegative() || jitter.isNegative() || bytesPerSecond <= 0) {
      throw new IllegalArgumentException("delays cannot be negative, nor bandwidth zero");
    }
    if (!(loss >= 0 && loss <= 0.5)) {
      throw new IllegalArgumentException("loss must be between 0% and 50%");
    }
  }

  /** One direction of a link with this round trip, and up to this much more on the round trip. */
  public static Conditions ofRoundTrip(Duration roundTrip, Duration jitter) {
    return new Conditions(roundTrip.dividedBy(2), jitter.dividedBy(2), 0, UNLIMITED, false);
  }

  public Conditions withLoss(double chance) {
    return new Conditions(delay, jitter, chance, bytesPerSecond, cut);
  }

  public Conditions withBandwidth(long limit) {
    return new Conditions(delay, jitter, loss, limit, cut);
  }

  public Conditions withCut() {
    return new Conditions(delay, jitter, loss, bytesPerSecond, true);
  }

  public Conditions withoutCut() {
    return new Conditions(delay, jitter, loss, bytesPerSecond, false);
  }

  /** Draws how long it takes until all of {@code bytes}, sent together, have arrived. */
  long transitNanos(int bytes, RandomGenerator random) {
    long nanos = delay.toNanos() + (jitter.isZero() ? 0 : random.nextLong(jitter.toNanos()));
    if (loss > 0) {
      int segments = Math.ceilDiv(bytes, SEGMENT_BYTES);
      double draw = random.nextDouble();
      // The unluckiest segment decides: it is lost k times or more with chance 1 - (1 - loss^k)^n.
      for (double again = loss; draw < 1 - Math.pow(1 - again, segments); again *= loss) {
        nanos += Math.max(2 * delay.toNanos(), MIN_RESEND_NANOS);
      }
    }
    return nanos;
  }
}
