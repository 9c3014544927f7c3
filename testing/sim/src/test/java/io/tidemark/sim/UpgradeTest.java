package io.tidemark.sim;

import static io.tidemark.log.Membership.NEWEST_PROTOCOL;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of this release and a later one, which speaks one more version of the protocol. */
class UpgradeTest {
  private static final int NEXT = NEWEST_PROTOCOL + 1;

  private final Scenario s = new Scenario(5);

  private int mark() {
    return s.cluster.history().members().protocol();
  }

  private void install(List<Machine> machines, int protocol) {
    for (Machine machine : machines) {
      machine.install(protocol);
      s.run(ofSeconds(2));
      s.commit(s.leader());
    }
  }

  @Test
  void theMarkWaitsForTheLastMemberEvenWhileItIsAway() {
    Machine last = s.machine("west-1");
    install(s.allBut(last), NEXT);
    last.kill();
    s.run(ofSeconds(3));
    assertThat(mark()).isEqualTo(NEWEST_PROTOCOL);

    install(List.of(last), NEXT);
    assertThat(mark()).isEqualTo(NEXT);
    s.healAndSettle();
  }

  @Test
  void anUpgradeCanBeRolledBackUntilTheMark() {
    List<Machine> some = s.allBut(s.machine("west-1"));
    install(some, NEXT);
    install(some, NEWEST_PROTOCOL);

    assertThat(mark()).isEqualTo(NEWEST_PROTOCOL);
    s.healAndSettle();
  }

  @Test
  void afterTheMarkAnEarlierReleaseStopsAndSaysWhy() {
    install(s.cluster.machines(), NEXT);

    assertThatThrownBy(() -> install(List.of(s.machine("west-1")), NEWEST_PROTOCOL))
        .hasStackTraceContaining("the cluster has moved to protocol " + NEXT);
  }
}
