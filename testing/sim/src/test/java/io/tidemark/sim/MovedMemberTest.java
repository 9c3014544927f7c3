package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.message.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine comes back with an old disk, and with a witness that vouches for it. */
class MovedMemberTest {
  @ParameterizedTest
  @CsvSource({"3, false, false", "3, true, false", "3, false, true", "7, true, true"})
  void aMemberThatRanOnASpareDoesNotVoteWithItsFirstMachinesDisk(
      int voters, boolean withDisk, boolean byRollCall) {
    var s = new Scenario(voters);
    Machine moved = s.allBut(s.leader()).getFirst();
    Machine.Image first = moved.moveToSpare(withDisk);
    if (byRollCall) {
      s.cluster.machines().forEach(Machine::powerOff);
    }
    s.healAndSettle();
    Machine leader = leaderOtherThan(s, moved);
    List<Machine> behind = s.allBut(leader, moved).subList(0, voters / 2);
    behind.forEach(Machine::kill);
    TxId id = s.commit(leader);

    moved.goBackTo(first);

    assertNoneLeads(s, moved, behind);
    assertThat(s.limitedBy(moved)).contains("roll call from");
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aPeerThatRestartsKnowsOfTheSpareFromItsOwnDisk() {
    var s = new Scenario(3);
    Machine moved = s.allBut(s.leader()).getFirst();
    Machine.Image first = moved.moveToSpare(true);
    s.healAndSettle();
    Machine leader = leaderOtherThan(s, moved);
    Machine behind = s.allBut(leader, moved).getFirst();
    behind.kill();
    TxId id = s.commit(leader);

    leader.kill();
    moved.goBackTo(first);
    s.run(ofSeconds(1)); // A message that is still on its way would give the spare away.

    assertNoneLeads(s, moved, List.of(behind));
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aSpareThatWasNeverConfirmedDoesNotMakeTheFirstDiskCountAsLost() {
    var s = new Scenario(3);
    Machine moved = s.allBut(s.leader()).getFirst();
    Machine.Image first = moved.moveToSpare(true);
    s.cluster.setTap((_, to, _) -> !to.equals(moved));
    s.run(ofSeconds(1));
    moved.start();
    s.run(ofSeconds(1));

    moved.goBackTo(first);
    s.cluster.setTap((_, _, _) -> true);
    moved.start();

    s.await(
        "a new boot is confirmed",
        () -> {
          assertThat(moved.running().storage().log().vote().intact()).isTrue();
          return !moved.forgetful();
        });
  }

  @Test
  void aCandidateThatNeverHeardOfTheSpareLearnsOfItFromAVoter() {
    var s = new Scenario(5);
    Machine leader = s.leader();
    Machine moved = s.allBut(leader).get(0);
    Machine candidate = s.allBut(leader).get(1);
    Machine informed = s.allBut(leader).get(2);
    Machine.Image first = moved.moveToSpare(false);
    candidate.kill();
    // The informed voter hears of the spare, and gets no entry that would keep it from voting.
    s.cluster.setTap((_, to, message) -> !(to.equals(informed) && message instanceof Message.Bulk));
    moved.start();
    s.run(ofSeconds(2));
    informed.kill();

    moved.goBackTo(first);
    s.cluster.setTap(
        (from, to, message) ->
            message instanceof Message.VoteGranted
                || (message instanceof Message.VoteRequest && from.equals(candidate)));

    assertNoneLeads(s, moved, List.of(candidate, informed));
  }

  @Test
  void aReplacedMachineThatIsGivenItsSuccessorsCertificateDoesNotResumeAsIt() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine old = s.allBut(leader).getFirst();
    Machine behind = s.allBut(leader).getLast();
    for (int reboots = 0; reboots < 3; reboots++) {
      old.powerOff();
      s.healAndSettle();
    }
    var _ = Operator.ask(leader.running(), MemberChange.Kind.REPLACE, old.name());
    s.run(ofSeconds(3));
    Machine successor = s.machine(old.name());
    old.kill();
    behind.kill();
    s.commit(leader);

    successor.goBackTo(old.image());

    assertNoneLeads(s, successor, List.of(behind));
  }

  @Test
  void aRollCallConfirmsNoSpareThatItsPeersWouldForget() {
    var s = new Scenario(3);
    Machine stalled = s.allBut(s.leader()).getFirst();
    Machine moved = s.allBut(s.leader()).getLast();
    stalled.stallDisk(true);
    moved.moveToSpare(true);
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Heartbeat));

    moved.start();
    s.run(ofSeconds(5));

    assertThat(s.limitedBy(moved)).contains("the disk of " + stalled);
    s.healAndSettle();
  }

  @Test
  void aResumedSnapshotDoesNotVoteIfAPeerHasSinceHeardWhatItHeld() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine resumed = s.allBut(leader).getFirst();
    Machine behind = s.allBut(leader).getLast();
    Machine.Image snapshot = resumed.image();
    s.cluster.setTap((_, to, message) -> !(to.equals(behind) && message instanceof Message.Bulk));
    TxId id = s.commit(leader);
    s.run(ofSeconds(1));

    resumed.goBackTo(snapshot);

    assertNoneLeads(s, resumed, List.of(behind));
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void aResumedSnapshotDoesNotVoteIfAPeerHasOnlyJustHeardOfTheCommit() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine resumed = s.allBut(leader).getFirst();
    Machine behind = s.allBut(leader).getLast();
    Machine.Image snapshot = resumed.image();
    s.cluster.setTap(
        (from, to, message) ->
            from.equals(resumed)
                ? message instanceof Message.Ack
                : !(to.equals(behind) && message instanceof Message.Bulk));
    s.commit(leader);
    s.run(ofMillis(150));

    resumed.goBackTo(snapshot);
    s.cluster.setTap((_, _, _) -> true);

    assertNoneLeads(s, resumed, List.of(behind));
  }

  @Test
  void aClientsHeadKeepsAResumedSnapshotFromElectingThoughNoPeerHasHeardFromIt() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine resumed = s.allBut(leader).getFirst();
    Machine behind = s.allBut(leader).getLast();
    Machine.Image snapshot = resumed.image();
    behind.kill();
    Head head = s.commitAndSign(leader);
    s.cluster.machines().forEach(Machine::kill);
    s.run(ofSeconds(1));

    resumed.goBackTo(snapshot);
    s.reconnect(behind, head, leader);

    assertNoneLeads(s, resumed, List.of(behind));
  }

  /** Those two are in the same state as in that story, so only a head can stop one pair alone. */
  @Test
  void twoNodesThatWereNeverSetBackMustElect() {
    var s = new Scenario(3);
    List<Machine> others = s.allBut(s.leader());
    s.cluster.machines().forEach(Machine::kill);
    s.run(ofSeconds(1));

    s.cluster.heal(others);

    s.commit(s.leaderAmong(others));
  }

  private static Machine leaderOtherThan(Scenario s, Machine machine) {
    Machine other = s.allBut(machine).getFirst();
    var _ = s.leader().running().service().transferLeadership(other.name());
    return s.leaderAmong(List.of(other));
  }

  /** Lets the old disk meet just enough others to make a majority. */
  private static void assertNoneLeads(Scenario s, Machine old, List<Machine> others) {
    var side = new ArrayList<>(others);
    side.add(old);
    s.cluster.isolate(side);
    s.cluster.heal(side);
    assertThat(
            s.world.runUntil(
                () ->
                    side.stream()
                        .anyMatch(m -> m.running().replica().report().role().equals("leader")),
                ofSeconds(10)))
        .as("a leader among %s", side)
        .isFalse();
  }
}
