package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenessTest {
  @Test
  void anOverloadsWaitsAreNotTakenForTheWayToANewLeader() {
    var lateness = new Lateness();
    for (int i = 0; i < 1000; i++) {
      lateness.answered(SECONDS.toNanos(2L * i), SECONDS.toNanos(2L * i + 2));
    }

    lateness.forgetLeast();
    lateness.answered(SECONDS.toNanos(2000), SECONDS.toNanos(2002));

    assertThat(lateness.leastNanos()).isLessThan(MILLISECONDS.toNanos(300));
  }
}
