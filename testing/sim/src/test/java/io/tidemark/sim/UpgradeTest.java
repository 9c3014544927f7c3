package io.tidemark.sim;

import static io.tidemark.log.Membership.FIRST_PROTOCOL;
import static io.tidemark.log.Membership.HEADS_PROTOCOL;
import static io.tidemark.log.Membership.NEWEST_PROTOCOL;
import static io.tidemark.log.Membership.OLDEST_PROTOCOL;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades to this release, and to a later one that speaks one more version of the protocol. */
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

  @ParameterizedTest
  @ValueSource(ints = {FIRST_PROTOCOL, HEADS_PROTOCOL})
  void aStoppedOldClusterShutsItsReleaseOutBeforeAnyWriteThoughAMemberStaysAway(int protocol) {
    var old = new Scenario(Profile.reference(3), 1, protocol);
    TxId before = old.commit(old.leader());
    List<Machine> returning = old.allBut(old.leader());
    old.cluster.machines().forEach(Machine::kill);

    returning.forEach(machine -> machine.install(NEWEST_PROTOCOL));
    Machine first = returning.getFirst();
    old.await(
        "a leader that would take a write",
        () ->
            returning.stream().anyMatch(each -> each.running().replica().consensus().canPropose()));

    assertThat(old.leader().running().replica().membership().protocol()).isEqualTo(OLDEST_PROTOCOL);
    old.commit(old.leader());
    assertThat(old.status(first, before).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aNodeDoesNotServeWhileItsClusterMayStillHaveAnOlderReleaseThanTheLast() {
    var old = new Scenario(Profile.reference(3), 1, HEADS_PROTOCOL);
    Machine follower = old.allBut(old.leader()).getLast();

    follower.install(NEWEST_PROTOCOL);
    old.run(ofSeconds(2));
    assertThat(follower.running().replicaStatus().serving()).isFalse();
    assertThat(follower.running().replicaStatus().head()).isNull();

    old.allBut(follower).forEach(machine -> machine.install(OLDEST_PROTOCOL));
    old.await("it serves", () -> follower.running().replicaStatus().serving());
    old.healAndSettle();
  }

  @Test
  void afterTheMarkAnEarlierReleaseStopsAndSaysWhy() {
    install(s.cluster.machines(), NEXT);

    assertThatThrownBy(() -> install(List.of(s.machine("west-1")), NEWEST_PROTOCOL))
        .hasStackTraceContaining("the cluster has moved to protocol " + NEXT);
  }
}
