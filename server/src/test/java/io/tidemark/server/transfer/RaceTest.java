package io.tidemark.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays both ways of catching up on a simulated clock. */
class RaceTest {
  private static final long TICKS_IN_SECOND = 10;

  private record Result(boolean byReplay, long seconds) {}

  private long ticks;
  private boolean isUrgent = true;

  /** A copy of 400 GB is expected to take 1,200 s, and one of a small state 1 s. */
  @ParameterizedTest
  @CsvSource({
    // The copy as expected, the copy, the replay; whether the replay wins, within how long.
    "1200,   1200,     30, true,    30",
    "1200,   1200,   1100, true,  1100",
    "1200,   1200,   9000, false, 1280",
    "1200,   1200, 999999, false, 1270",
    "   1,      2,      3, true,     3",
    "   1,      2,     33, false,    6",
    "   1,      2, 999999, false,    6",
    "   1, 999999,     33, true,    45",
    "1200,  40000,   3000, true,  3500",
  })
  void theQuickerWayWinsAndLittleTimeGoesToTheOther(
      double expectedCopySeconds,
      long copySeconds,
      long replaySeconds,
      boolean byReplay,
      long most) {
    Result result = play(race(0, expectedCopySeconds), copySeconds, replaySeconds);

    assertThat(result.byReplay).isEqualTo(byReplay);
    assertThat(result.seconds).isLessThanOrEqualTo(most);
  }

  @Test
  void aReplayThatIsExpectedToBeSlowerBeginsOnlyWhenTheCopyFallsBehind() {
    assertThat(play(race(60, 10), 10, 60)).isEqualTo(new Result(false, 10));
    assertThat(play(race(60, 10), 999_999, 60).byReplay).isTrue();
  }

  @Test
  void aReplayThatHangsJustBeforeItsEndGivesWayAfterTheCopysTime() {
    Race race = race(0, 1);
    race.noteLeft(1000);
    race.noteLeft(1);

    ticks += 4 * TICKS_IN_SECOND;
    assertThat(race.isLost()).isFalse();
    ticks += TICKS_IN_SECOND;
    assertThat(race.isLost()).isTrue();
  }

  @Test
  void aSlowReplayIsGivenMoreTimeUntilCommitsMayWaitForIt() {
    isUrgent = false;
    Race race = race(0, 1);

    ticks += 20 * TICKS_IN_SECOND;
    assertThat(race.isLost()).isFalse();
    isUrgent = true;
    assertThat(race.isLost()).isTrue();
  }

  @Test
  void aCopyMayTakeAnyTimeIfThereIsNothingToReplay() {
    Race race = race(0, 1);
    race.ruleOutReplay();

    assertThat(play(race, 50_000, 1)).isEqualTo(new Result(false, 50_000));
  }

  private Race race(double replaySeconds, double copySeconds) {
    return new Race(
        replaySeconds, copySeconds, () -> isUrgent, () -> ticks * 1_000_000_000 / TICKS_IN_SECOND);
  }

  /** A copy goes on where it stopped, and a replay begins again. */
  private Result play(Race race, long copySeconds, long replaySeconds) {
    long beganTicks = ticks;
    long copyLeft = copySeconds * TICKS_IN_SECOND;
    long replayLeft = replaySeconds * TICKS_IN_SECOND;
    while (copyLeft > 0 && replayLeft > 0) {
      if (race.isLost()) {
        race.changeWays();
        replayLeft = replaySeconds * TICKS_IN_SECOND;
      }
      race.noteLeft(race.isReplaying() ? replayLeft-- : copyLeft--);
      ticks++;
    }
    return new Result(replayLeft == 0, (ticks - beganTicks) / TICKS_IN_SECOND);
  }
}
