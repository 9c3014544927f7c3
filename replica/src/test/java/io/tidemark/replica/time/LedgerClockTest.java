package io.tidemark.replica.time;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LedgerClockTest {
  private static final long START = 1_800_000_000_000L;

  private final Machine machine = new Machine();
  private final LedgerClock clock = new LedgerClock(machine);

  private static final class Machine implements LedgerClock.Sources {
    long wallMillis = START;
    long nanos;
    Duration doubt = Duration.ZERO;

    void pass(Duration time) {
      step(time);
      nanos += time.toNanos();
    }

    void step(Duration step) {
      wallMillis += step.toMillis();
    }

    @Override
    public long millis() {
      return wallMillis;
    }

    @Override
    public Duration doubt() {
      return doubt;
    }

    @Override
    public long ownMillis() {
      return wallMillis;
    }

    @Override
    public long stamp() {
      return nanos;
    }
  }

  /** How far after the log's last date the next transaction is dated. */
  private Duration date(LedgerClock leaders) {
    return Duration.ofMillis(leaders.dateAfter(START) - START);
  }

  @Test
  void aStepOfUpToAMinuteAndAPauseOfAnyLengthAreFollowed() {
    assertThat(date(clock)).isZero();
    machine.step(ofMinutes(1));
    assertThat(date(clock)).isEqualTo(ofMinutes(1));
    machine.pass(ofDays(30));
    assertThat(date(clock)).isEqualTo(ofDays(30).plusMinutes(1));
  }

  @Test
  void afterAStepBackItRunsSlowlyUntilTheClocksHaveCaughtUp() {
    assertThat(date(clock)).isZero();
    machine.step(ofSeconds(-90));
    machine.pass(ofSeconds(50));
    assertThat(date(clock)).isEqualTo(ofSeconds(5));
    machine.pass(ofSeconds(60));
    assertThat(date(clock)).isEqualTo(ofSeconds(20));
  }

  @Test
  void aJumpOfAYearThatIsPutRightLeavesNoTrace() {
    assertThat(date(clock)).isZero();
    machine.step(ofDays(365));
    machine.pass(ofSeconds(100));
    assertThat(date(clock)).isEqualTo(ofSeconds(105));
    machine.step(ofDays(-365));
    machine.pass(ofSeconds(10));
    assertThat(date(clock)).isEqualTo(ofSeconds(110));
  }

  @Test
  void aJumpOfTheMonotonicClockAloneIsNotFollowed() {
    assertThat(date(clock)).isZero();
    machine.nanos += ofDays(365).toNanos();
    assertThat(date(clock)).isLessThan(ofMinutes(1));
  }

  @Test
  void aColdStartStepsUpToAWeek() {
    machine.step(ofDays(7));
    assertThat(date(clock)).isEqualTo(ofDays(7));
    machine.step(ofSeconds(1));
    assertThat(date(new LedgerClock(machine))).isZero();
  }

  @Test
  void aColdStartLastsUntilTheClocksAgree() {
    machine.doubt = ofDays(1);
    assertThat(date(clock)).isZero();
    assertThat(clock.reading()).isEmpty();
    machine.step(ofDays(1));
    machine.doubt = Duration.ZERO;
    assertThat(date(clock)).isEqualTo(ofDays(1));
  }

  @Test
  void aNodeThatRestartsBesideRunningPeersTakesNoLongStep() {
    assertThat(date(clock)).isZero();
    machine.pass(ofHours(5));
    machine.step(ofDays(3));
    var restarted = new LedgerClock(machine);
    restarted.hear(clock.reading().orElseThrow());
    assertThat(date(restarted)).isBetween(ofHours(5), ofHours(6));
  }

  @Test
  void anOperatorsStepGoesNoFurtherThanTheOperatorOrTheClocksSay() {
    machine.step(ofDays(30));
    assertThat(date(clock)).isZero();
    clock.advanceTo(START + ofDays(10).toMillis());
    assertThat(date(clock)).isEqualTo(ofDays(10));
    clock.advanceTo(START);
    assertThat(date(clock)).isEqualTo(ofDays(10));
    clock.advanceTo(Long.MAX_VALUE);
    assertThat(date(clock)).isEqualTo(ofDays(30));
  }
}
