package io.tidemark.server.front.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuditPacingTest {
  private static final int PAGE_BYTES = 2 << 20;

  private final AuditPacing pacing = new AuditPacing(0, 0);
  private double seconds;

  /** Sends a page after a pause, and returns its limit in bytes a second. */
  private int sendAfter(double pauseSeconds, int commitsPerSecond) {
    seconds += pauseSeconds;
    return pacing.limitFor(PAGE_BYTES, (long) (seconds * commitsPerSecond), (long) (seconds * 1e9));
  }

  @Test
  void aQuietClusterSendsPagesAtFullSpeed() {
    assertThat(sendAfter(0.1, 100)).isEqualTo(AuditPacing.UNLIMITED);
  }

  @Test
  void aSteadyAuditorsPagesLeaveAtAboutTwiceItsRate() {
    int limit = 0;
    for (int page = 0; page < 100; page++) {
      limit = sendAfter(PAGE_BYTES / 50e6, 40_000);
    }

    assertThat(limit).isBetween(100_000_000, 120_000_000);
  }

  @Test
  void anAuditorWhoTakesAllThatComesIsAllowedAGigabyteASecondWithinASecond() {
    for (int limit = sendAfter(0.1, 40_000); limit < 1e9 && seconds < 10; ) {
      assertThat(limit).isPositive();
      limit = sendAfter((double) PAGE_BYTES / limit, 40_000);
    }

    assertThat(seconds).isLessThan(1.1);
  }
}
