package io.tidemark.server.front.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.known.KnownIssue;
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
  void aNewcomerFindsRoomAfterAllOtherBanksHaveTakenWhatTheyCan() {
    var budget = new FairBudget(256 << 20);
    for (int bank = 1; bank < FairBudget.NEWCOMERS; bank++) {
      FairBudget.Share share = budget.newShare();
      assertThat(share.tryTake(share.room())).isTrue();
    }

    assertThat(budget.newShare().tryTake(128 << 10)).isTrue();
    assertThat(budget.used()).isLessThanOrEqualTo(288 << 20);
  }

  @Test
  @KnownIssue(
      value = "Stopped readers can leave no room for the reply to another bank's long list",
      failsWith = "room for a list")
  void stoppedReadersLeaveRoomForTheReplyToAThousandCalls() {
    var replies = new FairBudget(256 << 20);
    for (int reader = 0; reader < 180; reader++) {
      FairBudget.Share share = replies.newShare();
      share.take(share.room());
    }

    assertThat(replies.newShare().tryTake(1000 * 256)).as("room for a list").isTrue();
  }

  @Test
  void whatIsReleasedCanBeTakenAgain() {
    var budget = new FairBudget(1024);
    FairBudget.Share share = budget.newShare();

    share.release(fill(share));

    assertThat(budget.used()).isZero();
    assertThat(fill(share)).isEqualTo(512);
  }
}
