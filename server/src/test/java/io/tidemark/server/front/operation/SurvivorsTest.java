package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.wire.v1.Survivor;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The date from which a recovery takes its term, and whom it shuts out. */
class SurvivorsTest {
  private static final Instant NOW = Instant.parse("2027-01-07T12:00:00Z");

  @Test
  void oneWrongClockOfThreeDoesNotMoveIt() {
    assertThat(offBySeconds(-300, 0, 0).date()).isEqualTo(NOW);
    assertThat(offBySeconds(0, 86_400, 0).date()).isEqualTo(NOW);
  }

  @Test
  void twoClocksMustAgree() {
    assertThat(offBySeconds(-3, 0).date()).isEqualTo(NOW);
    assertThatThrownBy(() -> offBySeconds(-300, 0).date())
        .hasMessageEndingWith("n0 2027-01-07T11:55:00Z, n1 2027-01-07T12:00:00Z");
  }

  @Test
  void theNameOfANodeIsRevokedUnlessThatGoesOn() {
    Set<String> asked = Set.of("name/n0", "name/n1");
    assertThat(offBySeconds(0).revoked(asked)).containsExactly("name/n1");
    assertThat(offBySeconds(0).using(asked)).containsExactly("n0");
  }

  private static Survivors offBySeconds(long... errors) {
    var answers = new HashMap<String, Survivor>();
    for (long error : errors) {
      long millis = NOW.plusSeconds(error).toEpochMilli();
      answers.put("n" + answers.size(), Survivor.newBuilder().setEpochMillis(millis).build());
    }
    return new Survivors(answers, Duration.ZERO);
  }
}
