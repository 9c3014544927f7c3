package io.tidemark.server.front.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** When the client port reads on a beat. Each call of {@link #pass} stands for 50 ms. */
class BeatTest {
  private static final long PERIOD_NANOS = 1_000_000;

  private long nowNanos;
  private long writes;
  private long requests;
  private long allowedNanos = PERIOD_NANOS;
  private final Beat beat = new Beat(() -> writes, () -> requests, () -> allowedNanos, nowNanos);

  @Test
  void thereIsABeatOnlyWhileSeveralWritesComeInEachPeriod() {
    assertThat(pass(50, 0, 0)).isZero();
    assertThat(pass(500, 50, 0)).isEqualTo(PERIOD_NANOS);
    assertThat(pass(500, 50, 60)).isEqualTo(PERIOD_NANOS);
    assertThat(pass(50, 0, 95)).isZero();
  }

  @Test
  void trafficThatMostlyReadsWaitsForNoBeat() {
    assertThat(pass(500, 600, 0)).isZero();
  }

  @Test
  void socketsAreReadTwiceInAPeriodOnlyIfReadsComeWithTheWrites() {
    var _ = pass(500, 1, 50);
    assertThat(beat.pollNanos()).isEqualTo(PERIOD_NANOS);

    var _ = pass(500, 50, 50);
    assertThat(beat.pollNanos()).isEqualTo(PERIOD_NANOS / 2);
  }

  @Test
  void thereIsNoBeatIfTheProposerAllowsNoWait() {
    allowedNanos = 0;
    assertThat(pass(500, 0, 0)).isZero();
  }

  @Test
  void aThreadThatHardlyRestsGivesTheBeatUpAndTriesAgainLater() {
    assertThat(pass(5000, 0, 0)).isPositive();
    for (long left = Beat.RETRY_NANOS; left > 0; left -= Beat.REVIEW_NANOS) {
      assertThat(pass(5000, 0, 2)).isZero();
    }
    assertThat(pass(5000, 0, 0)).isPositive();
  }

  /** Returns the period that follows this traffic. */
  private long pass(int newWrites, int newReads, int restPercent) {
    writes += newWrites;
    requests += newWrites + newReads;
    beat.rested(Beat.REVIEW_NANOS * restPercent / 100);
    nowNanos += Beat.REVIEW_NANOS;
    return beat.periodNanos(nowNanos);
  }
}
