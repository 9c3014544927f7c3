package io.tidemark.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * The margins are a few milliseconds, less than an election takes, so only arithmetic shows them.
 */
class TimingTest {
  private static final double SLOWEST_CLOCK = 0.99;
  private static final double FASTEST_CLOCK = 1.01;

  private final Timing timing = new Timing(ConsensusSettings.DEFAULT_LEASE.toNanos());

  @Test
  void aPromiseOnTheFastestClockOutlastsALeaseOnTheSlowest() {
    assertThat(timing.promise() / FASTEST_CLOCK).isGreaterThan(timing.lease() / SLOWEST_CLOCK);
  }

  @Test
  void aSlowFollowersLeaseEndsBeforeItsFastLeaders() {
    assertThat(Timing.discount(timing.lease()) / SLOWEST_CLOCK)
        .isLessThan(timing.lease() / FASTEST_CLOCK);
  }
}
