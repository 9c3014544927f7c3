package io.tidemark.server.front.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadGaugeTest {
  private final LoadGauge gauge = new LoadGauge(8);
  private long cpuNanos;
  private long nowNanos;
  private int sequencerPercent;

  private int afterUsing(double cores) {
    for (int i = 0; i < 8; i++) {
      nowNanos += 250_000_000;
      cpuNanos += (long) (cores * 250_000_000);
      gauge.sample(cpuNanos, sequencerPercent, nowNanos);
    }
    return gauge.percent();
  }

  @Test
  void aSequencerCountsOnlyOnceItIsNearlyFull() {
    sequencerPercent = 80;
    assertThat(afterUsing(4)).isBetween(45, 50);

    sequencerPercent = 95;
    assertThat(afterUsing(4)).isBetween(90, 95);
  }

  @Test
  void itFollowsTheUseOfTheCoresAndIgnoresSmallChanges() {
    int busy = afterUsing(6);

    assertThat(busy).isBetween(70, 75);
    assertThat(afterUsing(5.9)).isEqualTo(busy);
    assertThat(afterUsing(0)).isLessThan(5);
  }
}
