package io.tidemark.server.front.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharesTest {
  private static int fill(FairBudget.Share share) {
    int taken = 0;
    while (share.tryTake(1)) {
      taken++;
    }
    return taken;
  }

  @Test
  void eachGreedyIdentityLeavesAsMuchAsItTakes() {
    var budget = new FairBudget(1024);

    assertThat(IntStream.range(0, 3).map(_ -> fill(budget.newShare())))
        .containsExactly(512, 256, 128);
    assertThat(budget.newShare().tryTake(10)).isTrue();
  }

  @Test
  void whatIsReleasedCanBeTakenAgain() {
    var budget = new FairBudget(1024);
    FairBudget.Share share = budget.newShare();

    share.release(fill(share));

    assertThat(budget.used()).isZero();
    assertThat(fill(share)).isEqualTo(512);
  }

  @Test
  void moreThreadsAreAllowedOnlyForThoseThatWaitForTheDisk() {
    int limit = 8;
    int cores = 4;

    assertThat(Headcount.next(limit, cores, 1.0, limit)).as("disk").isGreaterThan(limit);
    assertThat(Headcount.next(limit, cores, 7.5, limit)).as("computing").isLessThan(limit);
    assertThat(Headcount.next(limit, cores, 1.0, 1)).as("sequencer").isLessThan(limit);
    assertThat(Headcount.next(cores, cores, 9.0, cores)).as("floor").isEqualTo(cores);
  }

  @Test
  void anIdentityThatHasUsedItsCreditMayForwardOneWriteForEachAnswer() {
    var credit = new Credit();
    IntStream.range(0, Credit.WRITES).forEach(_ -> credit.sent());
    assertThat(credit.room()).isZero();

    IntStream.range(0, 100).forEach(_ -> credit.answered());
    assertThat(credit.room()).isEqualTo(100);
  }

  @Test
  void aBurstPassesThenEventsAreSpacedUpToTheLongestDelay() {
    var pacer = new Pacer(1000, 2, Duration.ofMillis(3));

    assertThat(IntStream.range(0, 7).mapToLong(_ -> pacer.delayNanos(-5) / 1_000_000))
        .containsExactly(0L, 0L, 1L, 2L, 3L, 3L, 3L);
    assertThat(pacer.delayNanos(Duration.ofSeconds(1).toNanos())).isZero();
  }
}
