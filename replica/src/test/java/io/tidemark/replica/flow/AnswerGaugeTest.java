package io.tidemark.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerGaugeTest {
  private final AnswerGauge gauge = new AnswerGauge();

  /** Samples each lag in turn, and returns those that every session would be told. */
  private List<Integer> announcedMillis(IntStream lagsMillis) {
    return lagsMillis
        .filter(millis -> gauge.sample(CommitWaits.NONE, millis * 1_000_000L))
        .mapToObj(_ -> gauge.lagMicros() / 1000)
        .toList();
  }

  @Test
  void aLongWaitIsForgottenOnceTheNodeGetsNoWrites() {
    var _ = gauge.sample(new CommitWaits(100, 100 * 500_000_000L), 0);
    assertThat(gauge.waitMicros()).isEqualTo(500_000);

    for (int i = 0; i < 20; i++) {
      var _ = gauge.sample(new CommitWaits(101, 101 * 500_000_000L), 0);
    }
    assertThat(gauge.waitMicros()).isZero();
  }

  @Test
  void aBriefLagIsNotAnnounced() {
    assertThat(announcedMillis(IntStream.of(2, 20, 45, 70, 3, 400, 2, 2))).isEmpty();
  }

  @Test
  void aGrowingLagIsAnnouncedAsItDoublesAndSoIsItsEnd() {
    assertThat(announcedMillis(IntStream.rangeClosed(1, 50).map(i -> 20 * i)))
        .hasSizeBetween(3, 5)
        .startsWith(40);

    assertThat(announcedMillis(IntStream.of(0, 0, 0))).containsExactly(0);
  }
}
