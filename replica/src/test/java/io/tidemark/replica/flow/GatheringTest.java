package io.tidemark.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How long writes may wait for each other. */
class GatheringTest {
  private static final long MS = 1_000_000;

  @Test
  void aWriteWaitsOnlyIfOthersAreLikelyToCome() {
    Gathering roomy = Gathering.of(20 * MS, 60);

    assertThat(roomy.stretchNanos()).isZero();
    assertThat(roomy.nanosFor(0, MS)).isZero();
    assertThat(roomy.nanosFor(1, MS)).isZero();
    assertThat(roomy.nanosFor(2, MS)).isEqualTo(MS);
    assertThat(roomy.nanosFor(1000, MS)).isEqualTo(MS);
  }

  @Test
  void aBusyNodeGivesEveryStreamTheWholeWait() {
    assertThat(Gathering.of(20 * MS, 75)).isEqualTo(new Gathering(MS, 0, 0));
  }

  @Test
  void theStretchGrowsWithTheLoadToAThirdOfACommit() {
    assertThat(Gathering.of(21 * MS, 80).stretchNanos()).isEqualTo(7 * MS / 2);
    assertThat(Gathering.of(21 * MS, 85).stretchNanos()).isEqualTo(7 * MS);
    assertThat(Gathering.of(200 * MS, 100)).isEqualTo(new Gathering(MS, 8 * MS, 0));
  }

  @Test
  void writesThatCommitQuicklyWaitForNothingAtAnyLoad() {
    assertThat(Gathering.of(0, 100)).isEqualTo(Gathering.NONE);
    assertThat(Gathering.of(7 * MS, 100)).isEqualTo(Gathering.NONE);
  }
}
