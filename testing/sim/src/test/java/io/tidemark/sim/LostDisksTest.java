package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static java.util.Comparator.naturalOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.store.data.TxBatch;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More disks are lost than the cluster can survive, and it must not go on as if none were. */
class LostDisksTest {
  @ParameterizedTest
  @CsvSource({"3, 2", "3, 3", "7, 4", "7, 7", "1, 1"})
  void withEmptyDisksOnAMajorityItWaitsAndSaysWhy(int voters, int lost) {
    var s = new Scenario(voters);
    s.commit(s.leader());
    List<Machine> wiped = s.cluster.machines().subList(0, lost);
    wiped.forEach(Machine::wipe);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));
    // Nor does it forget why, though its disks now hold a term and a vote.
    s.cluster.machines().forEach(Machine::powerOff);
    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(wiped.getFirst())).contains("empty or damaged", wiped.getLast().name());
  }

  @Test
  void theClusterWaitsWhenTheWitnessesShowThatAMajorityOfDisksIsOld() {
    var s = new Scenario(3);
    List<Machine> restored = s.allBut(s.leader());
    restored.forEach(Machine::backUp);
    s.commit(s.leader());
    s.run(ofSeconds(1));
    s.leader().kill();
    restored.forEach(Machine::restoreBackup);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(restored.getFirst())).contains("empty or damaged");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 2", "3, 3", "7, 4"})
  void theClusterWaitsWhenAMajorityRebootsOntoOldImagesOfItsDataVolumes(int voters, int lost) {
    var s = new Scenario(voters);
    List<Machine> restored = s.cluster.machines().subList(0, lost);
    s.cluster.allBut(restored).forEach(Machine::powerOff);
    restored.forEach(Machine::backUp);
    s.commit(s.leader());
    s.run(ofSeconds(1));
    restored.forEach(Machine::powerOff);
    restored.forEach(machine -> machine.toTheDataOnly(Machine::restoreBackup));

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(restored.getFirst())).contains("or are copies");
  }

  @Test
  void aMajorityOnOldImagesOfWholeMachinesWaitsIfAnotherNodeHasHeardOfALaterCommit() {
    var s = new Scenario(3);
    Machine lagging = s.allBut(s.leader()).getFirst();
    List<Machine> restored = s.allBut(lagging);
    restored.forEach(Machine::backUp);
    s.cluster.setTap((_, to, message) -> !(to.equals(lagging) && message instanceof Message.Bulk));
    TxId id = s.commit(s.leader());
    s.run(ofSeconds(1));
    restored.forEach(Machine::powerOff);
    restored.forEach(Machine::restoreBackup);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(restored.getFirst())).contains("no disk that answers has");
    assertThat(s.recover(restored.getFirst(), List.of(), id).orElseThrow().mayLoseCommits())
        .isTrue();
  }

  @Test
  void aDeposedLeadersLongerTailDoesNotPassForTheCommitThatALogbookNames() {
    var s = new Scenario(3);
    Machine deposed = s.leader();
    List<Machine> others = s.allBut(deposed);
    others.getLast().backUp();
    s.isolate(deposed);
    for (int i = 0; i < 10; i++) {
      s.write(deposed);
    }
    s.commit(s.leaderAmong(others));
    s.run(ofSeconds(1));
    s.cluster.machines().forEach(Machine::powerOff);
    others.getFirst().toTheDataOnly(Machine::wipe);
    others.getLast().restoreBackup();

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(deposed)).contains("no disk that answers has");
  }

  @Test
  void aClientsHeadStopsAClusterThatRebootsOntoOldImagesOfAllItsMachines() {
    var s = new Scenario(3);
    s.cluster.machines().forEach(Machine::backUp);
    Machine signer = s.leader();
    Head head = s.commitAndSign(signer);
    s.cluster.machines().forEach(Machine::powerOff);
    s.run(ofSeconds(1)); // What is on its way would tell them too.
    s.cluster.machines().forEach(Machine::restoreBackup);

    s.cluster.heal(s.cluster.machines());
    s.reconnect(s.allBut(signer).getFirst(), head, signer);
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
  }

  @Test
  void aReplayedOrderFoundsNothingOnEmptiedDisksBesideAWitness() {
    assertThatTheOrderFoundsNothingAfter(Machine::wipe);
  }

  @Test
  void aReplayedOrderFoundsNothingOnEmptiedDisksAfterAReboot() {
    assertThatTheOrderFoundsNothingAfter(
        machine -> {
          machine.powerOff();
          machine.toTheDataOnly(Machine::wipe);
        });
  }

  @Test
  void aReplayedOrderFoundsNothingOnMachinesThatAreAllInstalledAfresh() {
    assertThatTheOrderFoundsNothingAfter(
        machine -> {
          machine.powerOff();
          machine.wipe();
        });
  }

  private static void assertThatTheOrderFoundsNothingAfter(Consumer<Machine> loss) {
    var s = new Scenario(3);
    s.commit(s.leader());
    s.cluster.machines().forEach(loss);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(5));

    assertThat(s.machine("east-1").folder().label().pending()).contains(s.cluster.foundingOrder());

    assertThat(s.limitedBy(s.machine("east-1"))).contains("empty or damaged");
  }

  @Test
  void aLoneNodeWithADamagedLogWaitsAndSaysWhy() {
    var s = new Scenario(1);
    Machine alone = s.leader();
    s.commit(alone);
    alone.powerOff();
    SimulatedDisk disk = alone.folder().disk();
    String newest =
        disk.list().stream()
            .filter(name -> name.endsWith(".seg"))
            .max(naturalOrder())
            .orElseThrow();
    alone.damage(newest);

    alone.start();
    s.run(ofSeconds(5));

    assertThat(s.limitedBy(alone)).contains("empty or damaged");
  }

  @Test
  void noOperatorCanFoundALoneNodeWithADamagedLogAgain() {
    var s = new Scenario(3);
    s.cluster.machines().forEach(Machine::wipe);
    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(2));

    for (Machine machine : s.cluster.machines()) {
      assertThatThrownBy(() -> s.recover(machine, s.cluster.machines()))
          .hasMessageContaining("restore a backup");
    }
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(s.limitedBy(s.machine("east-1"))).contains("restore a backup");
  }

  @Test
  void anOperatorCanAcceptTheLossAndWhatOneDiskKeptSurvives() {
    var s = new Scenario(3);
    Machine survivor = s.leader();
    TxId id = s.commit(survivor);
    s.allBut(survivor).forEach(Machine::wipe);
    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(3));

    var done = s.recover(s.allBut(survivor).getFirst(), List.of()).orElseThrow();

    s.await(
        "all serve", () -> s.cluster.nodes().stream().allMatch(n -> n.replicaStatus().serving()));
    assertThat(done.givenUp()).isEmpty();
    assertThat(done.mayLoseCommits()).isTrue();
    s.assertEverywhere(id, TxStatus.COMMITTED);
    assertThat(
            survivor.running().replicaStatus().terms().isLost(new TxId(id.term(), id.seqno() + 50)))
        .isTrue();
  }

  @Test
  void aNodeThatWasRestoredIntoARunningClusterIsNamedAndNeitherCountsNorIsOverwritten() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine stranger = s.allBut(leader).getFirst();
    stranger.wipe();
    var mark = new TxId(5000, 1);
    Machine.Folder folder = stranger.folder();
    folder.engine().apply(List.of(TxBatch.empty(mark)));
    var terms = TermHistory.EMPTY.afterGap(TermHistory.Gap.RESTORE, mark.term(), mark.seqno());
    stranger.replaceEngine(folder.engine(), new LogPosition(folder.engine().flush(), 0, terms));

    // It is kept out of the contract's sight, which knows of one history only.
    s.cluster.contract().ignore(stranger);
    stranger.start();
    s.run(ofSeconds(3));

    s.commit(leader);
    assertThat(s.term()).isLessThan(mark.term());
    assertThat(leader.running().replica().report().failuresSurvivable()).isZero();
    assertThat(stranger.running().storage().log().last()).isEqualTo(mark);
    assertThat(s.limitedBy(stranger)).contains("another history");
  }
}
