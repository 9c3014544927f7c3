package io.tidemark.replica.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaceWindowTest {
  private static final int UNANSWERED = 500;
  private static final long LONG_HOLD_NANOS = 100_000_000;

  private final RaceWindow window = new RaceWindow();

  /** As many as the window admits, of an identity that would like to have 500 unanswered. */
  private int unanswered() {
    return (int) IntStream.range(0, UNANSWERED).takeWhile(window::admits).count();
  }

  /** Gives many answers from a leader nearby, which ran one in so many of the writes. */
  private void answer(int oneIn, int busyPercent, long heldNanos) {
    for (int i = 1; i <= 10_000; i++) {
      if (i % oneIn == 0) {
        window.onRunByLeader(unanswered(), busyPercent, heldNanos, 0, 0);
      } else {
        window.onPassed();
      }
    }
  }

  @Test
  void anIdentityThatCausesNoRunIsNotHeldBack() {
    assertThat(window.admits(1_000_000)).isTrue();
  }

  @Test
  void runsOnACalmLeaderOnlyBoundABurst() {
    answer(1, 50, 0);

    assertThat(window.admits(4 * UNANSWERED - 1)).isTrue();
    assertThat(window.admits(4 * UNANSWERED)).isFalse();
  }

  @Test
  void aFullLeaderDoesNotHoldBackAnIdentityThatSeldomLoses() {
    answer(50, 100, LONG_HOLD_NANOS);

    assertThat(window.admits(1_000_000)).isTrue();
  }

  @Test
  void aBusyLeaderHoldsBackOneThatOftenLosesBeforeAnyQueueForms() {
    answer(4, 90, 0);

    assertThat(window.admits(3)).isTrue();
    assertThat(window.admits(4)).isFalse();
  }

  @Test
  void aWideWindowClosesWithinAFewDozenRuns() {
    IntStream.range(0, 60).forEach(_ -> window.onRunByLeader(unanswered(), 100, 0, 0, 0));

    assertThat(window.admits(10)).isFalse();
  }

  /** A round trip's writes all started before the first of their answers narrowed the window. */
  @Test
  void onAFullLeaderAWideWindowHalvesInEachRoundTrip() {
    for (int roundTrip = 0; roundTrip < 6; roundTrip++) {
      int sent = unanswered();
      IntStream.range(0, sent).forEach(_ -> window.onRunByLeader(sent, 100, 0, 0, 0));

      assertThat(unanswered()).isLessThanOrEqualTo(sent / 2);
    }
    assertThat(window.admits(10)).isFalse();
  }

  @Test
  void writesThatDidNotQueueEarnStartsBeyondAClosedWindowOnlyOnce() {
    IntStream.range(0, 100).forEach(_ -> window.onStart(0, false, 0));
    answer(4, 100, LONG_HOLD_NANOS);

    for (int i = 0; i < 100; i++) {
      assertThat(window.admits(UNANSWERED)).isTrue();
      window.onStart(UNANSWERED, true, 0);
    }
    IntStream.range(0, 100).forEach(_ -> window.onStart(0, true, 0));

    assertThat(window.admits(UNANSWERED)).isFalse();
  }

  @Test
  void aLineAtTheLeaderClosesItAndOtherWritesOpenItAgain() {
    answer(4, 10, LONG_HOLD_NANOS);
    assertThat(window.admits(4)).isFalse();

    IntStream.range(0, 1000).forEach(_ -> window.onPassed());
    assertThat(window.admits(1000)).isTrue();
  }
}
