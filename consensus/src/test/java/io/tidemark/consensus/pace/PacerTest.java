package io.tidemark.consensus.pace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long MILLI = 1_000_000;

  @Test
  void aBurstPassesThenEventsAreSpacedUpToTheLongestDelay() {
    var pacer = new Pacer(1000, 2, Duration.ofMillis(3));

    assertThat(IntStream.range(0, 7).mapToLong(_ -> pacer.delayNanos(-5) / MILLI))
        .containsExactly(0L, 0L, 1L, 2L, 3L, 3L, 3L);
    assertThat(pacer.delayNanos(Duration.ofSeconds(1).toNanos())).isZero();
  }

  @Test
  void aRefundPaysOffDebtButAddsNothingToTheBurst() {
    var pacer = new Pacer(1_000_000, 1000, Duration.ofSeconds(1));

    assertThat(pacer.delayNanos(5000, 0)).isEqualTo(4 * MILLI);
    assertThat(pacer.delayNanos(-1_000_000, 0)).isZero();
    assertThat(pacer.delayNanos(2000, 0)).isEqualTo(MILLI);
  }
}
