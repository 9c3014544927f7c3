package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.known.KnownIssue;
import org.junit.jupiter.api.Test;

class OtherThreadsTest {
  private static final int SUSPECT_BYTES = 1 << 20;

  private volatile byte[] garbage = new byte[0];

  @Test
  void whatAVirtualThreadAllocatesWithoutABrakeMakesALongRunAThreat() throws Exception {
    assertThat(isSeenAsAThreat(/* isAnyRunLong= */ true)).isTrue();
  }

  @Test
  @KnownIssue(value = "Other threads count only while a run lasts", failsWith = "is a threat")
  void whatAThreadAllocatesAfterItsRunHasEndedIsAThreatToo() throws Exception {
    assertThat(isSeenAsAThreat(/* isAnyRunLong= */ false)).as("is a threat").isTrue();
  }

  /** Allocates only garbage, so that the test's own heap stays free. */
  private boolean isSeenAsAThreat(boolean isAnyRunLong) throws InterruptedException {
    try (var others = new OtherThreads(SUSPECT_BYTES, () -> false)) {
      OtherThreads.Reading atStart = others.reading();

      // A carrier counts from the look that first finds it, and each round may get a new one.
      for (int round = 0; round < 1000 && !others.isThreatSince(atStart); round++) {
        Thread.startVirtualThread(() -> garbage = new byte[SUSPECT_BYTES]).join();
        others.look(isAnyRunLong);
      }

      assertThat(garbage).hasSize(SUSPECT_BYTES);
      return others.isThreatSince(atStart);
    }
  }
}
