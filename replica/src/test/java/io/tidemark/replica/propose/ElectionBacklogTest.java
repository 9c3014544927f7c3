package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionBacklogTest {
  private static final long MILLI = 1_000_000;

  private final ElectionBacklog backlog = new ElectionBacklog();

  @Test
  void aNodesFirstLeaderLeavesItAllOfItsCredit() {
    backlog.onNewLeader(0);

    assertThat(backlog.usable(8000, MILLI)).isEqualTo(8000);
  }

  @Test
  void afterAnElectionANodeWithoutOldWritesHoldsBackToTheSameRateAtAnyDistance() {
    backlog.onNewLeader(0);
    backlog.onNewLeader(MILLI);

    assertThat(backlog.usable(8000, 20 * MILLI)).isEqualTo(1000);
    assertThat(backlog.usable(8000, 60 * MILLI)).isEqualTo(3000);
    assertThat(backlog.usable(8000, 300 * MILLI)).isEqualTo(8000);
  }
}
