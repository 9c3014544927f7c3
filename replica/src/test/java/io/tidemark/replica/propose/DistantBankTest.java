package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bank whose calls contend gets the same from the leader, however far away it is. */
class DistantBankTest {
  /** 12,000 a second, which takes a third of the reruns that the leader can make. */
  private static final int USUAL_PER_MILLI = 12;

  @ParameterizedTest
  @CsvSource({"2, true", "130, true", "130, false"})
  void aShortStallOfTheLeaderDelaysNoWriteForMuchLonger(int roundTripMillis, boolean runsEarly) {
    ModelLeader leader = warm(roundTripMillis, runsEarly);

    leader.stall(USUAL_PER_MILLI, 30);
    leader.offer(USUAL_PER_MILLI, 2000);

    assertThat(leader.takeLongestExcessMillis()).isLessThan(60);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "130, true", "130, false"})
  void aPulseAfterAQuietSpellIsNotHeldBack(int roundTripMillis, boolean runsEarly) {
    ModelLeader leader = warm(roundTripMillis, runsEarly);

    for (int pulse = 0; pulse < 2; pulse++) {
      leader.offer(USUAL_PER_MILLI * 2 / 3, 1500);
      leader.offer(USUAL_PER_MILLI * 2, 500);
    }
    leader.offer(USUAL_PER_MILLI, 1000);

    assertThat(leader.takeLongestExcessMillis()).isLessThan(60);
  }

  /** In each pulse the leader falls 100 ms behind. The gates must add little to that. */
  @ParameterizedTest
  @CsvSource({"2", "20", "80", "130", "160"})
  void pulsesBeyondWhatTheLeaderCanRerunDelayANearAndAFarBankAlike(int roundTripMillis) {
    var leader = new ModelLeader(roundTripMillis, true);
    leader.offer(22, 4000);
    var _ = leader.takeLongestExcessMillis();

    for (int pulse = 0; pulse < 3; pulse++) {
      leader.offer(15, 1500);
      leader.offer(43, 500);
    }
    leader.offer(15, 1500);

    assertThat(leader.takeLongestExcessMillis()).isLessThan(170);
  }

  /** A leader that never paused would need 2.7 s. It keeps a fifth of its time free for others. */
  @ParameterizedTest
  @CsvSource({"2, true", "130, true", "130, false"})
  void theBacklogOfFiveSecondsIsGoneInFiveMore(int roundTripMillis, boolean runsEarly) {
    ModelLeader leader = warm(roundTripMillis, runsEarly);

    leader.stall(USUAL_PER_MILLI, 5000);
    leader.offer(USUAL_PER_MILLI, 1000);
    var _ = leader.takeLongestLine();
    leader.offer(USUAL_PER_MILLI, 4000);

    assertThat(leader.backlog()).isLessThan(50);
    assertThat(leader.takeLongestLine()).isLessThan(1000);
  }

  private static ModelLeader warm(int roundTripMillis, boolean runsEarly) {
    var leader = new ModelLeader(roundTripMillis, runsEarly);
    leader.offer(USUAL_PER_MILLI, 4000);
    var _ = leader.takeLongestExcessMillis();
    return leader;
  }
}
