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
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.membership.MemberChange;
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
  void aStoppedOldClusterShutsItsReleaseOutThoughAMemberStaysAway(int protocol) {
    var old = new Scenario(Profile.reference(3), 1, protocol);
    TxId before = old.commit(old.leader());
    List<Machine> returning = old.allBut(old.leader());
    old.cluster.machines().forEach(Machine::kill);

    returning.forEach(machine -> machine.install(NEWEST_PROTOCOL));
    old.commit(old.leader());

    assertThat(old.cluster.history().members().protocol()).isEqualTo(OLDEST_PROTOCOL);
    assertThat(old.status(returning.getFirst(), before).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  /** The change of members must end first, so the leader has a lease well before the mark. */
  @Test
  void aLeaderTakesNoWriteWhileAnUnfinishedRemovalHoldsUpShuttingAnOldReleaseOut() {
    var old = new Scenario(Profile.reference(3), 1, HEADS_PROTOCOL);
    Machine leader = old.leader();
    Machine removed = old.allBut(leader).getFirst();
    Machine follower = old.allBut(leader).getLast();
    var removal = new MemberChange(MemberChange.Kind.REMOVE, removed.name());
    assertThat(consensusOf(leader).change(removal)).isTrue();
    old.await("the removal", () -> consensusOf(follower).membership().voters().size() == 2);
    old.cluster.machines().forEach(Machine::kill);

    List<Machine> staying = List.of(leader, follower);
    staying.forEach(machine -> machine.install(NEWEST_PROTOCOL));
    old.await(
        "a write would be taken",
        () -> staying.stream().anyMatch(each -> consensusOf(each).canPropose()));

    assertThat(staying)
        .filteredOn(each -> consensusOf(each).canPropose())
        .singleElement()
        .returns(NEWEST_PROTOCOL, each -> consensusOf(each).membership().protocol());
  }

  private static Consensus consensusOf(Machine machine) {
    return machine.running().replica().consensus();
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
