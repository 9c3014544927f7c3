package io.tidemark.known;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void aFailureIsKeptAsTheCauseOfTheSkip() throws Throwable {
    var failure = new AssertionError("paid twice");

    Throwable skip =
        ExpectedFailure.outcome(
            "a resend pays",
            "twice",
            () -> {
              throw failure;
            });

    assertThat(skip).hasMessage("A known issue showed: a resend pays").hasCause(failure);
  }

  @Test
  void aFailureForAnotherReasonCounts() {
    var brokenSetUp = new IllegalStateException("no leader");

    assertThatThrownBy(
            () ->
                ExpectedFailure.outcome(
                    "a resend pays",
                    "twice",
                    () -> {
                      throw brokenSetUp;
                    }))
        .isSameAs(brokenSetUp);
  }

  @Test
  void aPassIsToldApart() throws Throwable {
    Throwable skip = ExpectedFailure.outcome("a resend pays", "twice", () -> null);

    assertThat(skip).hasMessage("A known issue did not show: a resend pays").hasNoCause();
  }
}
