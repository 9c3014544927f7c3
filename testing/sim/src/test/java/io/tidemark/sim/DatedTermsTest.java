package io.tidemark.sim;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.log.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An election after a start takes its term from the date, so old images issue no ID again. */
class DatedTermsTest {
  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "1, false", "3, false"})
  void eachReturnToTheSameImagesGoesOnAboveAllTermsSoFar(int voters, boolean reboots) {
    var s = new Scenario(voters);
    s.allowForks();
    List<Machine> all = s.cluster.machines();
    List<Machine.Image> images = all.stream().map(Machine::image).toList();

    for (int round = 0; round < 3; round++) {
      Machine leader = s.leader();
      leader.kill();
      leader.start();
      TxId lost = s.commit(s.leader());
      all.forEach(machine -> machine.goBackTo(images.get(machine.index())));
      if (reboots) {
        all.forEach(Machine::powerOff);
      }
      s.run(ofSeconds(1));
      s.cluster.heal(all);

      assertThat(s.commit(s.leader()).term()).isGreaterThan(lost.term());
    }
  }

  @Test
  void theTermGoesOnAboveAllSoFarIfOnlyTheCandidatesVoterWentBack() {
    var s = new Scenario(3);
    s.allowForks();
    Machine behind = s.leader();
    List<Machine> others = s.allBut(behind);
    Machine.Image snapshot = others.getFirst().image();
    s.isolate(behind);
    TxId lost = s.commit(s.leaderAmong(others));
    others.forEach(Machine::kill);
    others.getFirst().goBackTo(snapshot);
    s.run(ofSeconds(1));

    s.cluster.setTap(
        (from, _, message) -> from.equals(behind) || !(message instanceof Message.VoteRequest));
    s.cluster.heal(List.of(behind, others.getFirst()));

    assertThat(s.commit(s.leader()).term()).isGreaterThan(lost.term());
  }

  @Test
  void aMajorityThatWakesWithItsMemoryGoesOnInADatedTerm() {
    var s = new Scenario(3);
    s.cluster.nodes().forEach(Node::pause);
    s.run(ofSeconds(5));
    long wokeAt = s.cluster.machines().getFirst().wallClock().getEpochSecond();
    s.cluster.nodes().forEach(Node::resume);

    assertThat(s.term()).isGreaterThanOrEqualTo(wokeAt);
  }

  /** Both starts see the same disk and the same clocks. */
  @Test
  void anImageWhoseWallClockWentBackTooIssuesAnIdAgain() {
    var s = new Scenario(1);
    s.allowForks();
    Machine alone = s.leader();
    Machine.Image snapshot = alone.image();
    long takenAt = s.world.now();
    var ids = new ArrayList<TxId>();
    while (ids.size() < 2) {
      alone.resume(snapshot);
      alone.setWallClockError(ofNanos(takenAt - s.world.now()));
      alone.start();
      ids.add(s.commit(s.leader()));
    }

    assertThat(ids.getLast()).as("the second ID").isEqualTo(ids.getFirst());
  }

  /** Its terms are far above the date. */
  @Test
  void oldImagesOfARecoveredClusterHoldATermAgain() {
    Scenario s = recovered();
    List<Machine> all = s.cluster.machines();
    all.forEach(Machine::backUp);
    var terms = new ArrayList<Long>();
    while (terms.size() < 2) {
      all.forEach(Machine::powerOff);
      s.run(ofSeconds(1));
      all.forEach(Machine::restoreBackup);
      s.cluster.heal(all);
      terms.add(s.term());
    }

    assertThat(terms.getLast()).as("the second term").isEqualTo(terms.getFirst());
  }

  @Test
  void whatSuchAClusterGivesUpIsLostThoughItHasElectedALeaderSince() {
    assertThatWhatIsGivenUpIsLost(recovered());
  }

  @Test
  void whatRecoverGivesUpIsLostOnImagesWhoseTermsAreUndated() {
    var s = new Scenario(Profile.reference(3), 1, Membership.HEADS_PROTOCOL);
    s.allowForks();
    assertThatWhatIsGivenUpIsLost(s);
  }

  private static void assertThatWhatIsGivenUpIsLost(Scenario s) {
    List<Machine> all = s.cluster.machines();
    List<Machine.Image> images = all.stream().map(Machine::image).toList();
    TxId paid = s.commit(s.leader());
    for (int elections = 0; elections < 6; elections++) {
      Machine leader = s.leader();
      leader.kill();
      leader.start();
      s.commit(s.leader());
    }
    Head last = s.commitAndSign(s.leader());
    all.forEach(machine -> machine.goBackTo(images.get(machine.index())));
    s.run(ofSeconds(1));
    s.cluster.heal(all);
    s.commit(s.leader());
    Machine leader = s.leader();
    s.show(leader, last, leader);
    s.await("all have stopped", () -> all.stream().allMatch(machine -> s.stopOf(machine) != null));
    assertThat(s.stopOf(leader).kind()).isEqualTo(Stop.Kind.MISSING);

    all.forEach(machine -> s.recover(machine, all, last.id()));
    s.commit(s.leader());

    var status = s.leader().running().replicaStatus();
    assertThatThrownBy(() -> status.status(paid)).hasMessageContaining("was lost");
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "3, 2", "5, 3"})
  void oneSlowClockDoesNotBringATermBack(int voters, int running) {
    var s = new Scenario(voters);
    s.allowForks();
    s.cluster.machines().forEach(Machine::kill);
    List<Machine> some = s.cluster.machines().subList(0, running);
    List<Machine.Image> images = some.stream().map(Machine::image).toList();
    var terms = new ArrayList<Long>();
    for (Machine slow : some) {
      some.forEach(machine -> machine.goBackTo(images.get(some.indexOf(machine))));
      some.forEach(machine -> machine.setWallClockError(Duration.ZERO));
      slow.setWallClockError(ofNanos(-s.world.now()).minusDays(terms.size()));
      s.run(ofSeconds(1));
      s.cluster.heal(some);
      terms.add(s.commit(s.leader()).term());
    }

    assertThat(terms).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void oneFastClockDoesNotTakeTheTermIntoTheFuture() {
    var s = new Scenario(3);
    Machine fast = s.leader();
    fast.setWallClockError(ofDays(1000));
    s.cluster.machines().forEach(Machine::powerOff);
    s.cluster.heal(s.cluster.machines());

    assertThat(s.term())
        .isBetween(
            Node.EPOCH.getEpochSecond(), s.allBut(fast).getFirst().wallClock().getEpochSecond());
  }

  /** Of two clocks, nothing shows which is wrong, and the later one is the safe one. */
  @Test
  void aFastClockSetsTheTermIfOnlyOneOtherVoterIsInReach() {
    var s = new Scenario(3);
    List<Machine> pair = s.allBut(s.leader());
    pair.getFirst().setWallClockError(ofDays(1));
    s.cluster.machines().forEach(Machine::kill);
    s.cluster.heal(pair);

    assertThat(s.term()).as("the term").isGreaterThan(pair.getLast().wallClock().getEpochSecond());
  }

  @Test
  void aRecoveredClusterStaysBelowALaterRecoveryHoweverLateItRestarts() {
    Scenario s = recovered();
    long recovery = s.term();
    s.cluster.machines().forEach(Machine::powerOff);
    s.cluster.machines().forEach(machine -> machine.setWallClockError(ofDays(1000)));
    s.cluster.heal(s.cluster.machines());

    assertThat(s.term()).isLessThan(recovery + RecoveryOrder.TERM_JUMP);
  }

  private static Scenario recovered() {
    var s = new Scenario(3);
    s.allowForks();
    List<Machine> all = s.cluster.machines();
    s.allBut(s.leader()).forEach(Machine::wipe);
    all.forEach(Machine::powerOff);
    s.cluster.heal(all);
    s.run(ofSeconds(2));
    all.forEach(machine -> s.recover(machine, all));
    s.commit(s.leader());
    s.run(ofSeconds(2));
    return s;
  }

  @Test
  void theJumpIsNotTakenForARecovery() {
    var s = new Scenario(3);
    TxId last = s.commit(s.leader());
    s.cluster.machines().forEach(Machine::powerOff);
    s.healAndSettle();

    var never = new TxId(last.term(), last.seqno() + 1);
    assertThat(s.leader().running().replicaStatus().finalStatus(never)).isEqualTo(TxStatus.INVALID);
  }

  @Test
  void aRecoveryIsStillKnownForOneIfAllRebootBeforeItsBreak() {
    var s = new Scenario(3);
    s.allowForks();
    List<Machine> all = s.cluster.machines();
    Machine left = s.allBut(s.leader()).getFirst();
    left.powerOff();
    TxId lost = s.commit(s.leader());
    s.allBut(left).forEach(Machine::wipe);
    all.forEach(Machine::powerOff);
    s.run(ofSeconds(1));
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.VoteRequest));
    s.cluster.heal(all);
    s.run(ofSeconds(2));
    all.forEach(machine -> s.recover(machine, all));
    s.await("all are confirmed", () -> all.stream().allMatch(m -> m.witness() != null));

    all.forEach(Machine::powerOff);
    s.run(ofSeconds(1));
    s.cluster.setTap((_, _, _) -> true);
    s.cluster.heal(all);

    var status = s.leader().running().replicaStatus();
    assertThatThrownBy(() -> status.status(lost)).hasMessageContaining("was lost");
  }
}
