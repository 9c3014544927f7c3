package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message;
import io.tidemark.replica.propose.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, and when that changes. All times are simulated. */
class ElectionTest {
  @Test
  void aSilentLeaderIsReplacedWithin800Ms() {
    for (long seed = 1; seed <= 20; seed++) {
      var s = new Scenario(Profile.reference(7), seed);
      s.clients.start(5 * World.MS);
      s.run(ofMillis(300));
      Machine old = s.leader();
      long lostAt = s.world.now();
      old.kill();

      s.commit(s.leaderAmong(s.allBut(old)));

      assertThat(s.world.now() - lostAt).as("seed %d", seed).isLessThan(800 * World.MS);
    }
  }

  @Test
  void aLostLeaderIsFollowedByANeighbourWheneverItIsLost() {
    for (int millis = 0; millis < 250; millis += 10) {
      var s = new Scenario(Profile.reference(7), 1);
      s.cluster.machines().forEach(Machine::fitQuickDisk);
      s.await("east leads", () -> s.region("east").stream().anyMatch(Scenario::inOffice));
      s.run(ofMillis(500 + millis));
      Machine old = s.leader();

      old.kill();

      assertThat(s.leaderAmong(s.allBut(old))).as("after %d ms", millis).isIn(s.region("east"));
    }
  }

  @Test
  void nobodyWaitsForTheTurnsOfMembersThatAreLostWithTheLeader() {
    var s = new Scenario(Profile.reference(7), 1);
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    s.await("east leads", () -> s.region("east").stream().anyMatch(Scenario::inOffice));
    s.run(ofMillis(500));
    boolean[] asked = {false};
    s.cluster.setTap(
        (_, _, message) -> {
          asked[0] |= message instanceof Message.VoteRequest;
          return true;
        });

    s.region("east").forEach(Machine::kill);

    assertThat(s.await("a member stands", () -> asked[0])).isLessThan(ofMillis(440));
  }

  @Test
  void aNeighbourThatLacksTheLostLeadersLastEntryBorrowsItAndIsElectedAtOnce() {
    var s = new Scenario(Profile.reference(7), 1);
    s.cluster.machines().forEach(Machine::fitQuickDisk);
    var moved = s.leader().running().service().transferLeadership("east-1");
    s.await("east leads", moved::isDone);
    Machine old = s.leader();
    s.commit(old);
    s.cluster.setTap((from, to, _) -> !from.equals(old) || s.region("central").contains(to));
    s.network.between(s.region("central"), s.region("west"), Network.Link::cut);
    var _ = s.write(old);
    TxId last = old.running().replicaStatus().applied();
    s.await(
        "central has the entry",
        () ->
            s.region("central").stream()
                .allMatch(each -> each.running().replicaStatus().applied().equals(last)));
    old.kill();

    Machine next = s.leaderAmong(s.allBut(old));
    s.commit(next);

    assertThat(next).isIn(s.region("east"));
    assertThat(next.running().replicaStatus().finalStatus(last)).isEqualTo(TxStatus.COMMITTED);
  }

  @ParameterizedTest
  @CsvSource({"3, 80", "3, 200", "7, 80", "7, 200"})
  void aBareMajorityWhoseSyncsOutlastAPollElectsALeader(int voters, long syncMillis) {
    for (long seed = 1; seed <= 10; seed++) {
      var s = new Scenario(Profile.reference(voters), seed);
      s.cluster.machines().forEach(machine -> machine.slowSyncs(syncMillis * World.MS));
      Machine old = s.leader();
      s.allBut(old).subList(0, voters / 2 - 1).forEach(Machine::kill);

      old.kill();

      s.commit(s.leader());
    }
  }

  @Test
  void aHandOverOnSlowDisksReachesItsSuccessor() {
    var s = new Scenario(3);
    s.cluster.machines().forEach(machine -> machine.slowSyncs(200 * World.MS));
    Machine successor = s.allBut(s.leader()).getFirst();

    var moved = s.leader().running().service().transferLeadership(successor.name());

    s.await("the handover", moved::isDone);
    assertThat(moved).isCompletedWithValue(successor.name());
  }

  @Test
  void theOtherFourCarryOnWithoutTheEastAndLeadershipReturnsWithIt() {
    var s = new Scenario(7);
    assertThat(s.leader()).isIn(s.region("east"));

    s.region("east").forEach(Machine::powerOff);
    TxId id = s.commit(s.leaderAmong(s.region("central")));
    s.healAndSettle();

    s.leaderAmong(s.region("east"));
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void lossOfOnePercentAndPausesOf200MsCauseNoElection() {
    var s = new Scenario(7);
    long term = s.term();
    s.network.setWeather(new Network.Weather(0.01, 0, 0, World.MS));
    s.clients.start(20 * World.MS);

    for (int second = 0; second < 60; second++) {
      Node node = (second % 2 == 0 ? s.leader() : s.world.pick(s.cluster.machines())).running();
      node.pause();
      s.run(ofMillis(200));
      node.resume();
      s.run(ofMillis(800));
    }

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aBusyLeaderDoesNotTakeItsOwnSlownessForDistance() {
    var s = new Scenario(7);
    Machine busy = s.leader();
    long term = s.term();
    s.cluster.setTap(
        (from, to, message) -> {
          if (to.equals(busy)) {
            s.world.after(15 * World.MS, () -> s.network.send(from, to, message, _ -> {}));
          }
          return !to.equals(busy);
        });

    s.run(Duration.ofMinutes(11));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aFlappingNodeDeposesNobody() {
    var s = new Scenario(7);
    long term = s.term();
    Machine flapper = s.allBut(s.leader()).get(2);

    for (int flap = 1; flap <= 20; flap++) {
      s.isolate(flapper);
      s.run(ofMillis(150L * flap));
      s.cluster.heal(s.cluster.machines());
      s.run(ofMillis(100L * flap));
    }

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aNodeCutOffFromTheLeaderAloneDeposesNobody() {
    var s = new Scenario(5);
    long term = s.term();
    s.network.link(s.leader(), s.machine("west-1")).cut();
    s.network.link(s.machine("west-1"), s.leader()).cut();

    s.run(ofSeconds(10));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aLeaderThatCanSendButNotHearGivesWay() {
    var s = new Scenario(5);
    Machine deaf = s.leader();
    s.network.between(s.allBut(deaf), List.of(deaf), Network.Link::cut);

    s.commit(s.leaderAmong(s.allBut(deaf)));

    assertThat(deaf.running().replicaStatus().leading()).isFalse();
  }

  @Test
  void aLeaderWithAStalledDiskHandsOverAndLosesNoWrite() {
    var s = new Scenario(5);
    Machine stalled = s.leader();
    stalled.stallDisk(true);
    TxId onFollowersOnly = s.commit(stalled);

    s.commit(s.leaderAmong(s.allBut(stalled)));

    s.healAndSettle();
    s.assertEverywhere(onFollowersOnly, TxStatus.COMMITTED);
  }

  @Test
  void aLeaderWhoseEntriesReachNobodyGivesWay() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.cluster.setTap((from, _, message) -> !(from.equals(old) && message instanceof Message.Bulk));
    Attempt stuck = s.write(old);

    s.commit(s.leaderAmong(s.allBut(old)));

    s.await("a final status", stuck::over);
    assertThat(stuck.status()).isEqualTo(TxStatus.INVALID);
  }

  /** The rollback drill asks this too, but has to excuse a machine that starves its nodes. */
  @Test
  void aThrottledLeaderKeepsItsLeaseWhileItRunsThousandsOfVersionsAhead() {
    var s = new Scenario(5);
    List<Machine> east = s.region("east");
    Machine leader = east.getFirst();
    var _ = s.leader().running().service().transferLeadership(leader.name());
    s.leaderAmong(List.of(leader));
    s.network.between(east, s.cluster.allBut(east), link -> link.throttle(10_000));
    s.clients.start(World.MS / 2);

    s.await(
        "a deep tail",
        () -> {
          assertThat(Scenario.inOffice(leader)).as("in office").isTrue();
          var replicaStatus = leader.running().replicaStatus();
          return replicaStatus.applied().seqno() - replicaStatus.committed().seqno() > 3000;
        });
  }

  /** Found by a seed: the successor holds a backlog that takes it over ten seconds to ship. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4})
  void aSuccessorIsNotDeposedWhileItWorksOffTheBacklogThatItInherited(long seed) {
    var s = new Scenario(Profile.reference(3).withInFlightBytes(1), seed);
    Machine old = s.leader();
    Machine heir = s.allBut(old).getFirst();
    Machine third = s.allBut(old).getLast();
    s.network.between(List.of(old), List.of(third), Network.Link::cut);
    s.clients.start(8 * World.MS);
    s.run(ofSeconds(6));
    s.clients.stop();
    old.kill();
    s.await("the heir leads", () -> heir.running().replicaStatus().leading());
    long term = heir.running().replicaStatus().term();

    Duration took = s.await("the heir is in office", () -> Scenario.inOffice(heir));

    assertThat(took).isGreaterThan(ofSeconds(10));
    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void aLeaderWhoseEntriesOnlyTrickleOutToABareMajorityStopsAddingToThem() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.allBut(old).getLast().kill();
    s.network.between(List.of(old), s.allBut(old), link -> link.throttle(300));
    s.clients.start(20 * World.MS);
    s.run(ofSeconds(7));
    TxId applied = old.running().replicaStatus().applied();

    s.run(ofSeconds(5));

    assertThat(old.running().replicaStatus().applied()).isEqualTo(applied);
    assertThat(s.limitedBy(old)).contains("backlog");
  }

  @Test
  void leadershipLeavesARegionWhoseLinksCannotCarryItsBacklog() {
    var s = new Scenario(7);
    List<Machine> east = s.region("east");
    s.network.between(east, s.cluster.allBut(east), link -> link.throttle(300));
    s.clients.start(20 * World.MS);
    s.run(ofSeconds(15));

    Machine successor = s.leaderAmong(s.cluster.allBut(east));
    s.commit(successor);

    // Either region may win the election. The west then hands over once, to the nearer centre.
    long term = s.term() + (s.region("west").contains(successor) ? 1 : 0);
    s.run(ofSeconds(30));
    assertThat(s.term()).isEqualTo(term);
    assertThat(s.leader()).isIn(s.region("central"));
    assertThat(s.count("leads")).isLessThanOrEqualTo(3);
  }

  @Test
  void aMemberWithAStalledDiskLuresNobodyIntoElectionsThatCannotBeWon() {
    var s = new Scenario(3);
    Machine old = s.leader();
    long term = s.term();
    Machine healthy = s.allBut(old).getFirst();
    s.allBut(old).getLast().stallDisk(true);
    old.kill();

    s.run(ofSeconds(10));

    assertThat(healthy.running().replicaStatus().term()).isLessThanOrEqualTo(term + 2);
  }

  @Test
  void aTransferMakesNoWriteInvalidAndStaysWhereTheOperatorPutIt() {
    var s = new Scenario(7);
    s.clients.start(5 * World.MS);
    s.run(ofMillis(200));

    var transfer = s.leader().running().service().transferLeadership("west-2");
    Duration took = s.await("the transfer", transfer::isDone);
    s.clients.stop();
    s.run(ofSeconds(30));

    assertThat(transfer).isCompletedWithValue("west-2");
    assertThat(took).isLessThan(ConsensusSettings.DEFAULT_LEASE);
    assertThat(s.leader()).isEqualTo(s.machine("west-2"));
    assertThat(s.clients.attempts()).noneMatch(attempt -> attempt.status() == TxStatus.INVALID);
  }

  @Test
  void aTransferWaitsUntilAMemberThatMissedHeavyTrafficIsWarm() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine cold = s.allBut(leader).getFirst();
    cold.kill();
    List<Bank.Move> moves =
        Stream.generate(() -> s.clients.newMove().as(false, 0, Bank.Kind.PLAIN))
            .limit(25_000)
            .toList();
    List<Attempt> missed = s.clients.write(leader.running(), moves, Write.Wait.FINAL);
    s.await("the last answer", missed.getLast()::over);
    s.run(ofSeconds(1));
    cold.start();
    TxId last = s.commit(leader);
    s.await("it to catch up", () -> cold.running().replicaStatus().committed().equals(last));

    var transfer = leader.running().service().transferLeadership(cold.name());

    assertThat(s.await("the transfer", transfer::isDone)).isBetween(ofSeconds(2), ofSeconds(4));
    assertThat(transfer).isCompletedWithValue(cold.name());
  }

  @Test
  void aMemberThatIsAboutToStopVotesButDoesNotStand() {
    for (long seed = 1; seed <= 10; seed++) {
      var s = new Scenario(Profile.reference(3), seed);
      Machine old = s.leader();
      s.commit(old);
      s.run(ofSeconds(1));
      s.allBut(old).getFirst().running().service().retire();
      old.kill();

      assertThat(s.leaderAmong(s.allBut(old))).isEqualTo(s.allBut(old).getLast());
    }
  }

  @Test
  void aTransferToAMemberThatDiesIsCalledOff() {
    var s = new Scenario(5);
    Machine leader = s.leader();
    long term = s.term();
    s.machine("west-1").kill();
    s.write(leader);

    var _ = leader.running().service().transferLeadership("west-1");
    s.run(ofMillis(1200));

    assertThat(s.commit(leader).term()).isEqualTo(term);
  }

  @Test
  void aSingleMemberLeadsItself() {
    var s = new Scenario(1);
    TxId id = s.commit(s.leader());

    s.leader().powerOff();
    s.healAndSettle();

    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  @Test
  void twoFollowersThatCannotReachEachOtherAreNoMarginForTheLeadersDeath() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    List<Machine> followers = s.allBut(leader);
    s.network.between(followers.subList(0, 1), followers.subList(1, 2), Network.Link::cut);
    s.run(ofSeconds(2));

    s.commit(leader);
    assertThat(leader.running().replica().report().failuresSurvivable()).isZero();
    s.cluster.heal(followers);
    s.await("both count", () -> leader.running().replica().report().failuresSurvivable() == 1);
  }

  @Test
  void aFollowerThatReachesOnlyTheLeaderCostsOneFailureOfTheMargin() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    Machine lonely = s.allBut(leader).getLast();
    s.network.between(List.of(lonely), s.allBut(leader, lonely), Network.Link::cut);
    s.run(ofSeconds(2));

    assertThat(leader.running().replica().report().failuresSurvivable()).isEqualTo(2);
  }
}
