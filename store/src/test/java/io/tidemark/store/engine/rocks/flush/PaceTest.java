package io.tidemark.store.engine.rocks.flush;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  @Test
  void aFlushThatHasLostTimeStillRestsOftenAndEndsOnTime() {
    long allowedNanos = Duration.ofSeconds(4).toNanos();
    long startNanos = 7;
    var pace = new Pace(1000L * Pace.STEP_BYTES, allowedNanos, startNanos);
    long nowNanos = startNanos + Duration.ofSeconds(1).toNanos();
    int longestTurn = 0;

    for (int step = 0, turn = 0; step < 1000; step++) {
      nowNanos += STEP_NANOS;
      long restNanos = pace.restAfter(Pace.STEP_BYTES, nowNanos);
      nowNanos += restNanos;
      turn = restNanos > 0 ? 0 : turn + 1;
      longestTurn = Math.max(longestTurn, turn);
    }

    assertThat(longestTurn).isLessThan(15);
    assertThat(Duration.ofNanos(nowNanos - startNanos))
        .isCloseTo(Duration.ofNanos(allowedNanos), Duration.ofMillis(500));
  }
}
