package io.tidemark.server.front.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replica.flow.Gathering;
import org.junit.jupiter.api.Test;

/** When the client port reads on a beat. Each call of {@link #pass} stands for 50 ms. */
class BeatTest {
  private static final long PERIOD_NANOS = 1_000_000;

  private long nowNanos;
  private long writes;
  private long requests;
  private Gathering allowed = new Gathering(PERIOD_NANOS, 0, 0);
  private final Beat beat = new Beat(() -> writes, () -> requests, () -> allowed, nowNanos);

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
    assertThat(tempo().pollNanos()).isEqualTo(PERIOD_NANOS);

    var _ = pass(500, 50, 50);
    assertThat(tempo().pollNanos()).isEqualTo(PERIOD_NANOS / 2);
  }

  @Test
  void thereIsNoBeatIfTheProposerAllowsNoWait() {
    allowed = Gathering.NONE;
    assertThat(pass(500, 0, 0)).isZero();
  }

  @Test
  void aShortBeatNeedsNoSecondLookForReads() {
    allowed = new Gathering(400_000, 0, 0);
    assertThat(pass(1000, 100, 50)).isEqualTo(400_000);
    assertThat(tempo().pollNanos()).isEqualTo(400_000);
  }

  @Test
  void aDenseStreamHasNoBeatWhileTheNodeHasCoresToSpare() {
    assertThat(passAtLoad(600, 50)).isPositive();
    assertThat(passAtLoad(1250, 65)).isPositive();
    assertThat(passAtLoad(1250, 55)).isZero();
    // Neither the load that this adds nor a lull brings the beat back.
    assertThat(passAtLoad(1250, 70)).isZero();
    assertThat(passAtLoad(800, 55)).isZero();

    assertThat(passAtLoad(1250, 75)).isPositive();
    assertThat(passAtLoad(1250, 55)).isZero();
    assertThat(passAtLoad(600, 55)).isPositive();
  }

  @Test
  void aThreadThatHardlyRestsGivesTheBeatUpAndTriesAgainLater() {
    assertThat(pass(5000, 0, 0)).isPositive();
    for (long left = Beat.RETRY_NANOS; left > 0; left -= Beat.REVIEW_NANOS) {
      assertThat(pass(5000, 0, 2)).isZero();
    }
    assertThat(pass(5000, 0, 0)).isPositive();
  }

  @Test
  void onANodeThatIsShortOfCoresEachLoopThenKeepsABeatOfItsOwn() {
    allowed = new Gathering(PERIOD_NANOS, 4_000_000, 0);
    var _ = pass(5000, 0, 0);
    assertThat(tempo().isShared()).isTrue();

    assertThat(pass(5000, 0, 2)).isEqualTo(5_000_000);
    assertThat(tempo().isShared()).isFalse();
  }

  @Test
  void aStretchHoldsWritesReadsAndRepliesUntilTheProposerTakesItBack() {
    allowed = new Gathering(PERIOD_NANOS, 4_000_000, 0);
    var _ = pass(5000, 500, 50);
    assertThat(tempo()).isEqualTo(new Tempo(5_000_000, 4_500_000, 4_000_000, true));

    allowed = new Gathering(PERIOD_NANOS, 0, 0);
    var _ = pass(5000, 500, 50);
    assertThat(tempo()).isEqualTo(new Tempo(PERIOD_NANOS, PERIOD_NANOS / 2, 0, true));
  }

  @Test
  void aTrickleOfWritesGetsNoBeatHoweverBusyTheCoresAre() {
    allowed = new Gathering(PERIOD_NANOS, 5_000_000, 0);
    assertThat(pass(50, 0, 0)).isZero();
  }

  private long passAtLoad(int newWrites, int loadPercent) {
    allowed = Gathering.of(20 * PERIOD_NANOS, loadPercent);
    return pass(newWrites, 0, 50);
  }

  private Tempo tempo() {
    return beat.tempo(nowNanos);
  }

  /** Returns the period that follows this traffic. */
  private long pass(int newWrites, int newReads, int restPercent) {
    writes += newWrites;
    requests += newWrites + newReads;
    beat.rested(Beat.REVIEW_NANOS * restPercent / 100);
    nowNanos += Beat.REVIEW_NANOS;
    return tempo().periodNanos();
  }
}
