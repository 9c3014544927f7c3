package io.tidemark.consensus.contact;

import io.tidemark.consensus.host.Timing;
import org.jspecify.annotations.Nullable;

/**
 * How fast another member's clock runs against this one's, where that is beyond a lease's margin.
 * It stamps each answer to a hello or a round between the sending and the answer's arrival, so two
 * of them bound the ratio from both sides. No delay or pause can pass for drift.
 */
public final class Drift {
  /** {@code stamp} was read on the follower between the two other times on the leader. */
  private record Sample(long sentAt, long stamp, long heardAt) {}

  private final Timing timing;
  private final double margin;
  private @Nullable Sample older;
  private @Nullable Sample newer;

  /** The ratio is taken to lie between these. Both are one until it is proved to be far off. */
  private double least = 1;

  private double most = 1;

  public Drift(Timing timing) {
    this.timing = timing;
    margin = (double) timing.promise() / timing.lease();
  }

  /** Starts out no more trusting than {@code other}, until its own measurements say better. */
  void presume(Drift other) {
    least = Math.min(least, other.least);
    most = Math.max(most, other.most);
  }

  public void measure(long sentAt, long stamp, long heardAt) {
    if (newer == null || heardAt - newer.heardAt() >= timing.driftSpan()) {
      older = newer;
      newer = new Sample(sentAt, stamp, heardAt);
    }
    Sample from = older == null ? newer : older;
    if (sentAt - from.heardAt() < timing.lease()) {
      return;
    }
    double elapsed = (double) (stamp - from.stamp());
    double low = Math.max(0, elapsed / (heardAt - from.sentAt()));
    double high = elapsed / (sentAt - from.heardAt());
    // A slow answer proves little, and so undoes nothing.
    most = low > margin ? high : Math.clamp(high, 1, most);
    least = high < 1 / margin ? low : Math.clamp(low, least, 1);
  }

  /** How long the follower's promise lasts on the leader's clock: a lease at most. */
  public long backing() {
    return most <= margin ? timing.lease() : (long) (timing.promise() / most);
  }

  /** What may be granted of a span on the leader's clock, before the follower's own discount. */
  public long grantOf(long nanos) {
    return least * margin >= 1 ? nanos : (long) (nanos * least * margin);
  }
}
