package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.Stop;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member holds the one commit of a fork's losing side, and never heard that it committed. */
class LosingSideTest {
  private final Scenario s = new Scenario(5);
  private final List<Machine> all = s.cluster.machines();
  private final Machine leader = s.leader();
  private final Machine unaware = s.allBut(leader).getFirst();
  private final List<Machine> setBack = s.allBut(leader, unaware);

  @Test
  void itAsksForAnEmptyFolderAsThoseDoThatHaveCommittedIt() {
    TxId givenUp = fork();

    all.forEach(machine -> s.recover(machine, all, givenUp));
    s.commit(s.leaderAmong(setBack));
    s.run(ofSeconds(2));

    assertThat(unaware.running().replicaStatus().committed()).isLessThan(givenUp);
    assertThat(unaware.running().storage().log().last()).isEqualTo(givenUp);
    assertThat(s.stopOf(unaware)).as("its stop").isNotNull();
    assertThat(s.stopOf(unaware).kind()).isEqualTo(Stop.Kind.GIVEN_UP);
    unaware.toTheDataOnly(Machine::wipe);
    unaware.start();
    s.await("it serves", () -> unaware.running().replicaStatus().serving());
  }

  private TxId fork() {
    s.allowForks();
    List<Machine.Image> snapshots = setBack.stream().map(Machine::image).toList();
    TxId before = unaware.running().storage().log().last();
    s.cluster.setTap(
        (_, to, _) ->
            !to.equals(unaware) || leader.running().replicaStatus().committed().equals(before));
    TxId id = s.commitAndSign(leader).id();
    s.await("its sync", () -> unaware.running().storage().log().durable().equals(id));
    all.forEach(Machine::kill);
    s.cluster.setTap((_, _, _) -> true);
    s.run(ofSeconds(1));
    setBack.forEach(machine -> machine.goBackTo(snapshots.get(setBack.indexOf(machine))));
    s.cluster.heal(setBack);
    s.commitAndSign(s.leaderAmong(setBack));
    s.cluster.heal(s.allBut(unaware));
    s.run(ofSeconds(1));
    s.cluster.heal(all);
    s.run(ofSeconds(3));
    return id;
  }
}
