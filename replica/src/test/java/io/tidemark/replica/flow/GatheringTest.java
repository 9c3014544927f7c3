package io.tidemark.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How long writes may wait for each other. */
class GatheringTest {
  private static final long MS = 1_000_000;

  @Test
  void aNodeWithCoresToSpareAddsNothing() {
    assertThat(Gathering.of(20 * MS, 0)).isEqualTo(new Gathering(MS, 0));
    assertThat(Gathering.of(20 * MS, 70)).isEqualTo(new Gathering(MS, 0));
  }

  @Test
  void theStretchGrowsWithTheLoadToAQuarterOfACommit() {
    assertThat(Gathering.of(20 * MS, 80).stretchNanos()).isEqualTo(5 * MS / 2);
    assertThat(Gathering.of(20 * MS, 100).stretchNanos()).isEqualTo(5 * MS);
    assertThat(Gathering.of(200 * MS, 100).nanos()).isEqualTo(7 * MS);
  }

  @Test
  void writesThatCommitQuicklyWaitForNothingAtAnyLoad() {
    assertThat(Gathering.of(0, 100)).isEqualTo(Gathering.NONE);
    assertThat(Gathering.of(7 * MS, 100)).isEqualTo(Gathering.NONE);
  }
}
