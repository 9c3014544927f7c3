package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive has commits that the cluster lacks, or may have, and not every node can find out. */
class ArchiveAheadTest {
  private static final ArchiveEvidence DOWN =
      new ArchiveEvidence(State.NOT_REACHED, List.of(), "it is down");
  private static final ArchiveEvidence WAIVED = new ArchiveEvidence(State.WAIVED, List.of(), "");

  private final Scenario s = new Scenario(3);
  private final List<Machine> all = s.cluster.machines();
  private final Machine leader = s.leader();
  private final Machine unaware = s.allBut(leader).getFirst();
  private final Machine third = s.allBut(leader).getLast();
  private final Head last = s.commitAndSign(unaware);
  private final TxId lost = new TxId(last.id().term(), 1_000_000);
  private final ArchiveEvidence ahead =
      holding(new Head(last.epoch(), lost, 1, last.termStart(), last.termHash()));

  @Test
  void aLeaderThatCannotSeeTheArchiveTakesNoWriteOnceItsFollowersFindItAhead() {
    s.allBut(leader).forEach(machine -> machine.setArchive(ahead));
    s.run(ofSeconds(1));

    assertThat(commitsThrough(leader)).isFalse();
    assertThat(s.cluster.nodes())
        .allMatch(node -> node.replicaStatus().applied().equals(last.id()));
  }

  @Test
  void aNodeThatCannotSeeTheArchiveIsNotElectedByThoseThatFindItAhead() {
    s.allBut(unaware).forEach(machine -> machine.setArchive(ahead));
    s.run(ofSeconds(20));

    assertThat(unaware.running().replicaStatus().serving()).isFalse();
    assertThat(unaware.running().replicaStatus().term()).isEqualTo(last.id().term());
    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void oneFollowerThatFindsOtherEntriesInTheArchiveStopsAll() {
    third.setArchive(holding(new Head(last.epoch(), last.id(), last.logHash() + 1)));
    s.run(ofSeconds(1));

    assertThat(commitsThrough(leader)).isFalse();
    assertThat(s.cluster.nodes())
        .allMatch(node -> node.replicaStatus().stop().kind() == Stop.Kind.FORKED);
  }

  @Test
  void theFindingOutlastsItsAuthorAndTheLeadersRetirement() {
    onlyTheThirdFindsItAheadAndStops();
    leader.running().service().retire();
    s.run(ofSeconds(2));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void theFindingOutlastsARestartOfEachOtherNodeInTurn() {
    onlyTheThirdFindsItAheadAndStops();
    List.of(leader, unaware).forEach(this::restart);

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void theFindingOutlastsARestartOfAllOtherNodesAtOnce() {
    onlyTheThirdFindsItAheadAndStops();
    List.of(leader, unaware).forEach(Machine::kill);
    List.of(leader, unaware).forEach(Machine::start);
    s.run(ofSeconds(10));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void aMajorityThatFindsNothingInTheArchiveDoesNotOverruleAnAbsentNode() {
    third.setArchive(ahead);
    s.run(ofSeconds(1));
    third.kill();
    leader.running().service().retire();
    s.run(ofSeconds(10));

    assertThat(commitsThrough(unaware)).isFalse();
  }

  @Test
  void aFollowerThatWasToldServesNothingAndSaysWhatIsMissing() {
    onlyTheThirdFindsItAheadAndStops();

    assertThat(unaware.running().replicaStatus().serving()).isFalse();
    assertThat(s.limitedBy(unaware)).contains(lost + " (held by the archive)");
  }

  @Test
  void aNewArchiveDoesNotEndTheStopButARecoveryThatNamesTheHeadDoes() {
    onlyTheThirdFindsItAheadAndStops();
    for (Machine machine : all) {
      machine.setArchive(ArchiveEvidence.NONE);
      restart(machine);
    }
    assertThat(commitsThrough(unaware)).isFalse();
    assertThatThrownBy(() -> s.recover(unaware, all)).hasMessageContaining("--give-up " + lost);

    s.recover(unaware, all, lost);
    third.setArchive(ahead);
    s.run(ofSeconds(3));

    assertThat(commitsThrough(third)).isTrue();
  }

  @Test
  void anotherClustersArchiveStopsNothing() {
    var other = new Epoch(new HistoryId("ab".repeat(HistoryId.BYTES)), 0);
    third.setArchive(holding(new Head(other, lost, 1)));
    s.run(ofSeconds(3));

    assertThat(commitsThrough(third)).isTrue();
  }

  @Test
  void aDeposedLeaderThatLacksItsSuccessorsCommitsStopsNothing() {
    s.isolate(leader);
    leader.setArchive(holding(s.commitAndSign(s.leaderAmong(s.allBut(leader)))));
    s.run(ofSeconds(10));
    assertThat(leader.running().replicaStatus().stop()).isNull();
    s.cluster.heal(all);
    s.run(ofSeconds(5));

    assertThat(commitsThrough(unaware)).isTrue();
  }

  @Test
  void aFollowerThatOnlyLagsBehindTheArchiveStopsNothing() {
    s.cluster.setTap((_, to, message) -> !(to.equals(third) && message instanceof Message.Bulk));
    third.setArchive(holding(s.commitAndSign(leader)));
    s.run(ofSeconds(1));

    assertThat(commitsThrough(leader)).isTrue();
    assertThat(third.running().replicaStatus().stop()).isNull();
  }

  @Test
  void neitherAnElectionNorARebootedFollowerWaitsForTheArchive() {
    all.forEach(machine -> machine.setArchive(DOWN));
    leader.powerOff();
    s.commit(s.leader());
    leader.start();

    s.await("it serves", () -> leader.running().replicaStatus().serving());
  }

  @Test
  void afterAPowerCutItTakesAMajoritysWaiversToGoOnWithoutTheArchive() {
    powerCutWhileTheArchiveIsDown();
    assertThat(s.limitedBy(unaware)).contains("it is down", "tidemark archive waive");

    unaware.setArchive(WAIVED);
    s.run(ofSeconds(20));
    assertThat(commitsThrough(unaware)).isFalse();

    third.setArchive(WAIVED);
    s.run(ofSeconds(3));
    assertThat(commitsThrough(leader)).isTrue();
  }

  @Test
  void aPowerCutEndsUnattendedOnceTheArchiveIsBack() {
    powerCutWhileTheArchiveIsDown();
    all.forEach(machine -> machine.setArchive(holding(last)));

    s.commit(s.leader());
  }

  @Test
  void aRecoveryIsCalledOffIfTheArchiveThenTurnsOutToHoldMore() {
    s.allBut(unaware).forEach(Machine::wipe);
    powerCutWhileTheArchiveIsDown();
    all.forEach(machine -> s.recover(machine, all));
    s.run(ofSeconds(5));
    all.forEach(machine -> machine.setArchive(ahead));
    s.run(ofSeconds(5));

    assertThat(s.cluster.leaders()).isEmpty();
    assertThatThrownBy(() -> s.recover(unaware, all)).hasMessageContaining("--give-up " + lost);
  }

  @Test
  void aClusterStopsForAsLongAsASuccessorHasItsArchive() {
    var taken = new ArchiveEvidence(State.TAKEN_OVER, List.of(), "a successor has the archive");
    all.forEach(machine -> machine.setArchive(taken));
    s.run(ofMillis(100));
    assertThat(commitsThrough(leader)).isFalse();
    assertThat(s.limitedBy(leader)).contains(taken.detail());

    all.forEach(machine -> machine.setArchive(holding(last)));
    s.commit(s.leader());
  }

  private static ArchiveEvidence holding(Head head) {
    return new ArchiveEvidence(State.REACHED, List.of(head), "");
  }

  private void powerCutWhileTheArchiveIsDown() {
    all.forEach(Machine::powerOff);
    all.forEach(machine -> machine.setArchive(DOWN));
    s.cluster.heal(all);
    s.run(ofSeconds(30));
    assertThat(s.cluster.leaders()).isEmpty();
  }

  private void onlyTheThirdFindsItAheadAndStops() {
    s.allBut(third).forEach(machine -> machine.setArchive(DOWN));
    third.setArchive(ahead);
    s.run(ofSeconds(1));
    third.kill();
    s.run(ofSeconds(1));
  }

  private void restart(Machine machine) {
    machine.kill();
    machine.start();
    s.run(ofSeconds(10));
  }

  private boolean commitsThrough(Machine machine) {
    Attempt attempt = s.clients.write(machine.running(), List.of(s.clients.newMove())).getFirst();
    s.run(ofSeconds(10));
    return attempt.status() == TxStatus.COMMITTED;
  }
}
