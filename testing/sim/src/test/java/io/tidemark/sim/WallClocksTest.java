package io.tidemark.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader whose time no majority of wall clocks bears out. */
class WallClocksTest {
  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();

  @Test
  void itDatesNothingUntilItHasHeardThem() {
    leader.setClockDoubt(ChronoUnit.FOREVER.getDuration());
    s.run(ofSeconds(1));
    Machine follower = s.allBut(leader).getFirst();
    Attempt write = s.clients.write(follower.running(), List.of(s.clients.newMove())).getFirst();
    s.run(ofSeconds(1));

    assertThat(write.id()).isNull();
    assertThat(leader.running().replicaStatus().serving()).isFalse();
    assertThat(s.limitedBy(leader)).contains("wall clocks");

    leader.setClockDoubt(Duration.ZERO);
    s.commit(s.leader());
  }

  @Test
  void itsStatusSaysHowFarApartTheyAre() {
    leader.setClockDoubt(ofMinutes(5));
    s.commit(leader);

    assertThat(s.limitedBy(leader)).contains("wall clocks are 300 s apart");
  }
}
