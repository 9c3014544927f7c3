package io.tidemark.replica.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replica.lead.EarlyDates;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityClockTest {
  private static final List<String> VOTERS = List.of("a", "b", "c");
  private static final long DAY = Duration.ofDays(1).toMillis();

  private long trueMillis = 1_800_000_000_000L;
  private long ownError;

  /** What the monotonic clock has gained on the true time. */
  private long gainedNanos;

  private final MajorityClock clock =
      new MajorityClock(
          () -> Instant.ofEpochMilli(trueMillis + ownError),
          () -> trueMillis * 1_000_000 + gainedNanos);

  /** Each round of reports takes 250 ms, and a fraction of one that comes and goes. */
  @ParameterizedTest
  @CsvSource({"-3600000, 0", "-3600000, -2500000", "3600000, 2500000", "-1900, 0"})
  void theTimeKeepsUpBesideOneWrongClockInABareMajority(long peerError, long gainedEachRound) {
    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    for (int round = 0; round < 10_000; round++) {
      trueMillis += 250;
      gainedNanos += gainedEachRound + (round % 2 == 0 ? 600_000 : -600_000);
      clock.hear("b", trueMillis + peerError, clock.stamp());
      clock.update("a", VOTERS);
    }

    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  @Test
  void aFastMonotonicClockTakesNoDateAheadWhileTheNodeIsAway() {
    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.ledger().dateAfter(0)).isEqualTo(trueMillis);

    trueMillis += 3_600_000;
    gainedNanos += Duration.ofSeconds(36).toNanos();

    assertThat(clock.ledger().reading()).hasValue(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "-2, 0", "0, 2", "0, -2"})
  void oneWrongClockChangesNothing(long ownDays, long peerDays) {
    ownError = ownDays * DAY;
    clock.hear("b", trueMillis + peerDays * DAY, clock.stamp());
    clock.hear("c", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    trueMillis += 200;

    assertThat(clock.supportedMillis()).hasValue(trueMillis);
    assertThat(clock.error()).isEqualTo(Duration.ofDays(ownDays));
  }

  @Test
  void untilAMajorityIsHeardItIsNotKnownAndNotBeforeTheLog() {
    ownError = -DAY;
    clock.recall(trueMillis);
    clock.update("a", VOTERS);
    assertThat(clock.isKnown()).isFalse();
    assertThat(clock.millis()).isEqualTo(trueMillis);

    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.isKnown()).isTrue();
  }

  @Test
  void aBareMajorityThatDisagreesSupportsNoTimeAndMovesNone() {
    clock.hear("b", trueMillis + DAY, clock.stamp());
    clock.hear("stranger", trueMillis + DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.supportedMillis()).isEmpty();
    assertThat(clock.millis()).isEqualTo(trueMillis);

    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    clock.hear("b", trueMillis - DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.supportedMillis()).isEmpty();
    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"300, 0", "-300, 0", "0, 300", "0, -300"})
  void oneWrongClockChangesNothingOnceAnotherNodeHasStopped(long ownSeconds, long peerSeconds) {
    ownError = ownSeconds * 1000;
    clock.hear("c", trueMillis, clock.stamp());
    for (int second = 0; second < 20; second++) {
      clock.hear("b", trueMillis + peerSeconds * 1000, clock.stamp());
      clock.update("a", VOTERS);
      trueMillis += 1000;
    }

    assertThat(clock.supportedMillis()).hasValue(trueMillis);
  }

  @Test
  void aNodeThatStartsBesideOneSlowClockTakesTheTimeThatItsNodeHasKept() {
    var slow = new MajorityClock(() -> Instant.ofEpochMilli(trueMillis - DAY), clock::stamp);
    slow.hear("a", trueMillis, slow.stamp());
    slow.hear("c", trueMillis, slow.stamp());
    slow.update("b", VOTERS);

    clock.hear("b", slow.ownMillis(), clock.stamp());
    clock.inherit(slow.settledMillis().orElseThrow(), clock.stamp());
    clock.update("a", VOTERS);

    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  @Test
  void aBareMajorityThatStartsAtOddsDoubtsTheTimeUntilAnotherClockDecides() {
    assertThat(clock.doubt()).isGreaterThan(Duration.ofDays(36_500));

    clock.hear("b", trueMillis - DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.doubt()).isEqualTo(Duration.ofDays(1));

    clock.hear("c", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.doubt()).isZero();
    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, -1"})
  void aClockThatIsBehindTheLogIsTheWrongOneOfABareMajority(long ownDays, long peerDays) {
    ownError = ownDays * DAY;
    clock.recall(trueMillis - 60_000);
    for (int round = 0; round < 3; round++) {
      clock.hear("b", trueMillis + peerDays * DAY, clock.stamp());
      clock.update("a", VOTERS);
      trueMillis += 250;
      assertThat(clock.millis()).isEqualTo(trueMillis);
      assertThat(clock.doubt()).isZero();
    }
  }

  @Test
  void theLogDoesNotSpeakForAFastClockOrAgainstAMajority() {
    clock.recall(trueMillis - 60_000);
    clock.hear("b", trueMillis + DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.millis()).isEqualTo(trueMillis);
    assertThat(clock.doubt()).isEqualTo(Duration.ofDays(1));

    clock.recall(trueMillis + DAY);
    clock.hear("c", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  /** Nothing tells this from a start beside a fast clock, so the time may be wrong at first. */
  @Test
  void aSlowClockThatWinsAStartLeavesDatesInOrderIsReportedAndShortensNoHistory() {
    long logged = trueMillis - 2 * DAY;
    Duration retention = Duration.ofMinutes(15);
    clock.recall(logged);
    clock.hear("b", trueMillis - DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.ledger().dateAfter(logged)).isBetween(logged, trueMillis);
    assertThat(clock.doubt()).isEqualTo(Duration.ofDays(1));

    clock.hear("c", trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.millis()).isEqualTo(trueMillis);
    assertThat(clock.ledger().dateAfter(logged)).isEqualTo(trueMillis);
    trueMillis += retention.toMillis() - 1;
    assertThat(clock.hasRunSteadilyFor(retention)).isFalse();
    trueMillis += 1;
    assertThat(clock.hasRunSteadilyFor(retention)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void besideASlowClockNoPaymentIsDatedUntilThatIsSetOrAnotherIsHeard(String right) {
    long logged = trueMillis - 2 * DAY;
    clock.recall(logged);
    clock.hear("b", trueMillis - DAY, clock.stamp());
    clock.update("a", VOTERS);

    assertThat(objectionAfter(logged)).hasMessageContaining("86400 s apart");

    clock.hear(right, trueMillis, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(objectionAfter(logged)).isNull();
    assertThat(clock.ledger().dateAfter(logged)).isEqualTo(trueMillis);
  }

  @Test
  void afterALongStopNoPaymentIsDatedUntilTheTimeIsAdvanced() {
    long logged = trueMillis - 8 * DAY;
    clock.recall(logged);
    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);

    assertThat(objectionAfter(logged)).hasMessageContaining("advance-time");

    clock.ledger().advanceTo(trueMillis);
    assertThat(objectionAfter(logged)).isNull();
    assertThat(clock.ledger().dateAfter(logged)).isEqualTo(trueMillis);
  }

  @Test
  void theStatusHasTheCauseOfEitherObjectionForAsLongAsItLasts() {
    long logged = trueMillis - 9 * DAY;
    clock.recall(logged);
    clock.hear("b", trueMillis - DAY, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(clock.ledger().refusal().orElseThrow()).contains("86400 s apart");

    clock.hear("b", trueMillis - 30_000, clock.stamp());
    clock.update("a", VOTERS);
    assertThat(objectionAfter(logged)).hasMessageContaining("advance-time");
    assertThat(clock.ledger().refusal().orElseThrow()).contains("advance-time");

    clock.ledger().advanceTo(trueMillis);
    assertThat(clock.ledger().refusal()).isEmpty();
  }

  private Throwable objectionAfter(long loggedMillis) {
    return EarlyDates.objectionTo(
        clock.ledger().dateAfter(loggedMillis), clock.millis(), clock.doubt());
  }

  @Test
  void anAnswerThatWasHeldUpDoesNotSetTheTimeBack() {
    long stamp = clock.stamp();
    long answered = trueMillis;
    trueMillis += 3000;
    clock.hear("b", answered, stamp);
    clock.update("a", VOTERS);

    assertThat(clock.supportedMillis()).isEmpty();
    assertThat(clock.millis()).isEqualTo(trueMillis);
  }

  @Test
  void aNodeThatIsCutOffVouchesForNoTimeAndIgnoresAJumpOfItsOwn() {
    clock.update("a", VOTERS);
    assertThat(clock.supportedMillis()).isEmpty();
    clock.hear("b", trueMillis, clock.stamp());
    clock.update("a", VOTERS);

    trueMillis += 60_000;
    ownError = DAY;
    clock.update("a", VOTERS);
    assertThat(clock.supportedMillis()).isEmpty();
    assertThat(clock.millis()).isEqualTo(trueMillis);
  }
}
