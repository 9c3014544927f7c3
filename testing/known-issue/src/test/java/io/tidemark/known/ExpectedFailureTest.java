package io.tidemark.known;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  void aFailureIsKeptAsTheCauseOfTheSkip() {
    var failure = new AssertionError("paid twice");

    Throwable skip =
        ExpectedFailure.outcome(
            "a resend pays",
            () -> {
              throw failure;
            });

    assertThat(skip).hasMessage("A known issue showed: a resend pays").hasCause(failure);
  }

  @Test
  void aPassIsToldApart() {
    Throwable skip = ExpectedFailure.outcome("a resend pays", () -> null);

    assertThat(skip).hasMessage("A known issue did not show: a resend pays").hasNoCause();
  }
}
