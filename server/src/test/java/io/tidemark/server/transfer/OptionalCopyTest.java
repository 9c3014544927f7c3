package io.tidemark.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Plays a copy that could be done without on a simulated clock. */
class OptionalCopyTest {
  private static final long COPY_BYTES = 12L << 30;

  private long nowNanos;
  private final OptionalCopy optional = new OptionalCopy("e1", () -> nowNanos);

  @Test
  void theLogWaitsOnlyWhileChunksComeOrTheCopyIsInstalled() {
    assertThat(optional.isMoving()).isFalse();
    optional.onChunk();
    assertThat(optional.isMoving()).isTrue();
    pass(2);
    assertThat(optional.isMoving()).isFalse();

    optional.onInstall();
    pass(60);
    assertThat(optional.isMoving()).isTrue();
    assertThat(optional.mayTryAgain()).isFalse();
    assertThat(optional.isMoving()).isFalse();
  }

  @Test
  void aCopyThatIsQuickerThanAReplayGoesOnToItsEnd() {
    assertThat(secondsUntilItLoses(64 << 20)).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void oneThatTricklesIsGivenUp() {
    assertThat(secondsUntilItLoses(5 << 20)).isEqualTo(30);
  }

  private int secondsUntilItLoses(long bytesPerSecond) {
    Race race = optional.raceFor(COPY_BYTES);
    for (int second = 0; second * bytesPerSecond < COPY_BYTES; second++) {
      race.noteLeft(COPY_BYTES - second * bytesPerSecond);
      if (race.isLost()) {
        return second;
      }
      pass(1);
    }
    return Integer.MAX_VALUE;
  }

  private void pass(int seconds) {
    nowNanos += Duration.ofSeconds(seconds).toNanos();
  }
}
