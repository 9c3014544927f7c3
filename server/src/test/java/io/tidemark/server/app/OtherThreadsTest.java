package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OtherThreadsTest {
  private static final int SUSPECT_BYTES = 1 << 20;

  private volatile byte[] garbage = new byte[0];

  @Test
  void whatAVirtualThreadAllocatesWithoutABrakeMakesALongRunAThreat() throws Exception {
    try (var others = new OtherThreads(SUSPECT_BYTES, () -> false)) {
      OtherThreads.Reading atStart = others.reading();

      // A carrier counts from the look that first finds it, and each round may get a new one.
      for (int round = 0; round < 1000 && !others.isThreatSince(atStart); round++) {
        Thread.startVirtualThread(() -> garbage = new byte[SUSPECT_BYTES]).join();
        others.look(/* isAnyRunLong= */ true);
      }

      assertThat(garbage).hasSize(SUSPECT_BYTES);
      assertThat(others.isThreatSince(atStart)).isTrue();
    }
  }
}
