package io.tidemark.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingAgeTest {
  private final PendingAge age = new PendingAge();

  @Test
  void theAgeIsThatOfTheFirstVersionAfterTheWatermark() {
    age.note(100, 10, 5);
    age.note(200, 20, 5);
    age.note(300, 20, 9);
    assertThat(age.at(350)).hasNanos(250);
    age.note(400, 20, 10);
    assertThat(age.at(450)).hasNanos(250);
    age.note(500, 20, 20);
    assertThat(age.at(550)).isZero();
  }

  @Test
  void whatARollbackUndidIsNoLongerPending() {
    age.note(100, 50, 5);
    age.note(200, 6, 6);
    age.note(300, 7, 6);
    assertThat(age.at(350)).hasNanos(50);
  }
}
