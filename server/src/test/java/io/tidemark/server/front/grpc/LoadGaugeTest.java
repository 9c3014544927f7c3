package io.tidemark.server.front.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadGaugeTest {
  private final LoadGauge gauge = new LoadGauge(8);
  private long cpuNanos;
  private long nowNanos;

  private int afterUsing(double cores) {
    for (int i = 0; i < 8; i++) {
      nowNanos += 250_000_000;
      cpuNanos += (long) (cores * 250_000_000);
      gauge.sample(cpuNanos, 0, nowNanos);
    }
    return gauge.percent();
  }

  @Test
  void itFollowsTheUseOfTheCoresAndIgnoresSmallChanges() {
    int busy = afterUsing(6);

    assertThat(busy).isBetween(70, 75);
    assertThat(afterUsing(5.9)).isEqualTo(busy);
    assertThat(afterUsing(0)).isLessThan(5);
  }
}
