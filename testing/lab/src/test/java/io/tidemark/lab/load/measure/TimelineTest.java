package io.tidemark.lab.load.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long MS = 1_000_000;

  /** A commit every millisecond, none from 2.0 s to 2.8 s, and late ones until 4.0 s. */
  private static Timeline failover(int from, int every) {
    var timeline = new Timeline();
    for (int millis = from; millis < 10_000; millis += every) {
      if (millis < 2000 || millis >= 2800) {
        timeline.record(millis * MS, (millis >= 2800 && millis < 4000 ? 900 : 25) * MS, 20 * MS);
      }
    }
    return timeline;
  }

  @Test
  void findsTheGapAndTheEndOfTheBacklog() {
    Timeline timeline = failover(0, 1);
    assertThat(timeline.longestGap(0, 10_000 * MS)).isEqualTo(new Timeline.Gap(2000 * MS, 800));
    assertThat(timeline.secondsUntilCalm(2000 * MS)).contains(2.0);
  }

  @Test
  void twoDriversTogetherSeeWhatOneWould() {
    Timeline timeline = failover(0, 2);
    timeline.add(failover(1, 2));
    assertThat(timeline.longestGap(0, 10_000 * MS).millis()).isEqualTo(800);
    assertThat(timeline.commitsPerSecond(0, 10_000 * MS)).isEqualTo(920);
  }

  @Test
  void aClusterThatNeverReturnsHasNoRecovery() {
    var timeline = new Timeline();
    timeline.record(0, MS, 0);
    assertThat(timeline.longestGap(0, 5000 * MS).millis()).isEqualTo(4999);
    assertThat(timeline.secondsUntilCalm(0)).isEmpty();
  }
}
