package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.history.ArchiveEvidence;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter is stopped on purpose and rebooted, while the others have no majority without it. */
class PlannedRebootTest {
  private static void stopCleanly(Scenario s, Machine machine) {
    machine.running().service().retire();
    s.run(ofSeconds(2));
    machine.stopCleanly();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachSurvivorOfALostRegionCanBeStoppedInTurn(boolean reboots) {
    var s = new Scenario(7);
    s.region("east").forEach(Machine::powerOff);
    List<Machine> survivors = s.cluster.allBut(s.region("east"));
    TxId first = s.commit(s.leaderAmong(survivors));

    for (Machine machine : survivors) {
      stopCleanly(s, machine);
      if (reboots) {
        machine.powerOff();
      }
      s.run(ofSeconds(2));
      machine.start();
      s.commit(s.leaderAmong(survivors));
    }

    s.healAndSettle();
    s.assertEverywhere(first, TxStatus.COMMITTED);
  }

  @Test
  void theAbsentMembersReturnDoesNotMakeItWaitForTheArchive() {
    var s = new Scenario(3);
    Machine rebooted = s.machine("central-1");
    Machine nearerThanTheKeeper = s.machine("east-1");
    nearerThanTheKeeper.powerOff();
    s.commit(s.leaderAmong(s.allBut(nearerThanTheKeeper)));
    var down = new ArchiveEvidence(ArchiveEvidence.State.NOT_REACHED, List.of(), "it is down");
    s.cluster.machines().forEach(machine -> machine.setArchive(down));
    stopCleanly(s, rebooted);
    rebooted.powerOff();

    nearerThanTheKeeper.start();
    s.run(ofSeconds(1));
    rebooted.start();

    s.await("it serves", () -> rebooted.running().replicaStatus().serving());
    s.commit(s.leader());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anImageOfTheStopIsNotConfirmedAgain(boolean meetsItsKeeper) {
    var s = new Scenario(3);
    Machine rebooted = s.machine("central-1");
    Machine keeper = s.machine("east-1");
    Machine away = s.machine("west-1");
    away.kill();
    stopCleanly(s, rebooted);
    rebooted.powerOff();
    rebooted.backUp();
    rebooted.start();
    s.await("it serves", () -> rebooted.running().replicaStatus().serving());
    Machine holder = meetsItsKeeper ? away : keeper;
    Machine ignorant = meetsItsKeeper ? keeper : away;
    ignorant.kill();
    holder.start();
    s.run(ofSeconds(4));
    TxId id = s.commit(s.leader());

    holder.kill();
    rebooted.powerOff();
    rebooted.restoreBackup();
    s.run(ofSeconds(1)); // A message that is still on its way would give the commit away.
    rebooted.start();
    ignorant.start();
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).isEmpty();
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void anImageOfTheStopIsNotConfirmedByAKeeperThatKnowsOnlyThatItStartedInBetween() {
    var s = new Scenario(3);
    Machine rebooted = s.machine("central-1");
    Machine keeper = s.machine("east-1");
    Machine holder = s.machine("west-1");
    holder.kill();
    stopCleanly(s, rebooted);
    rebooted.powerOff();
    rebooted.backUp();
    s.run(ofSeconds(3)); // The keeper stops leading, and so has no entry to add.
    rebooted.start();
    s.await("it is confirmed", () -> rebooted.witness() != null);
    s.isolate(keeper);
    holder.start();
    TxId id = s.commit(s.leaderAmong(List.of(rebooted, holder)));

    holder.kill();
    rebooted.powerOff();
    rebooted.restoreBackup();
    s.run(ofSeconds(1));
    s.cluster.heal(List.of(rebooted, keeper));
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).isEmpty();
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void theStoppedMachineCannotResumeOnceItsCloneIsConfirmed() {
    var s = new Scenario(3);
    Machine moved = s.machine("central-1");
    s.machine("west-1").kill();
    stopCleanly(s, moved);
    Machine.Image original = moved.moveToSpare(true);
    moved.start();
    s.run(ofSeconds(4));
    TxId id = s.commit(s.leader());

    s.machine("east-1").kill();
    moved.goBackTo(original);
    s.run(ofSeconds(1)); // A message that is still on its way would give the clone away.
    moved.start();
    s.machine("west-1").start();
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).isEmpty();
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void anyMajorityOfAClusterThatWasStoppedNodeByNodeStartsAgain() {
    var s = new Scenario(3);
    s.cluster.machines().forEach(machine -> stopCleanly(s, machine));

    s.cluster.machines().subList(0, 2).forEach(Machine::start);

    assertThat(s.commit(s.leader()).term()).isGreaterThan(1);
  }
}
