package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.node.RoomWish.Need;
import org.junit.jupiter.api.Test;

class RoomWishTest {
  private static final Need BEHIND = new Need(false, 100, 500);

  private final RoomWish wish = new RoomWish();

  @Test
  void aNodeThatStaysBehindGivesUpItsStateOnlyOnceItHasCheckedACopy() {
    assertThat(wish.holds(BEHIND)).isFalse();
    wish.make(BEHIND);
    assertThat(wish.holds(BEHIND)).isTrue();
    assertThat(wish.holds(new Need(false, 100, 900))).isTrue();
  }

  @Test
  void aNodeThatGetsTheLogFromAnotherPeerKeepsItsStateEvenIfItFallsBehindAgain() {
    wish.make(BEHIND);
    assertThat(wish.holds(new Need(false, 101, 500))).isFalse();
    assertThat(wish.holds(BEHIND)).isFalse();
  }

  @Test
  void aNodeThatCaughtUpWhileItCheckedTheCopyKeepsItsState() {
    var caughtUp = new Need(false, 600, 500);
    wish.make(caughtUp);
    assertThat(wish.holds(caughtUp)).isFalse();
  }

  @Test
  void aDamagedStateIsGivenUpOnlyWhileItIsDamaged() {
    wish.make(new Need(true, 100, 0));
    assertThat(wish.holds(new Need(true, 200, 0))).isTrue();
    assertThat(wish.holds(new Need(false, 100, 0))).isFalse();
  }
}
