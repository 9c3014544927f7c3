package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Floor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a running cluster makes of the heads that clients show it. */
class ShownHeadsTest {
  private final Scenario s = new Scenario(3);
  private final List<Machine> all = s.cluster.machines();
  private final Machine leader = s.leader();
  private final Machine follower = s.allBut(leader).getFirst();
  private final Machine signer = s.allBut(leader).getLast();
  private final Head last = s.commitAndSign(follower);
  private final Head beyond =
      new Head(
          last.epoch(), new TxId(last.id().term(), 1000), 1, last.termStart(), last.termHash());

  @Test
  void aLeaderThatIsShownAHeadPastItsLogTakesNoMoreWritesAndAllStop() {
    s.show(leader, beyond, signer);
    s.run(ofMillis(10));
    assertThat(s.cluster.leaders()).isEmpty();

    s.run(ofSeconds(10));
    assertThat(s.cluster.leaders()).isEmpty();
    assertThat(all).allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.MISSING);
  }

  /** A second world with the same seed and the same steps is a copy of every machine. */
  @Test
  void aHeadFromCopiesOfTheMachinesStopsTheOriginals() {
    var copy = new Scenario(3);
    assertThat(copy.commitAndSign(copy.allBut(copy.leader()).getFirst())).isEqualTo(last);
    Head rehearsed = copy.commitAndSign(copy.leader());

    s.show(leader, rehearsed, copy.leader());
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).as("the real cluster's leaders").isEmpty();
  }

  /** The steps of the case above, which also tell of a cluster that was resumed with its memory. */
  @Test
  void aClusterThatWentBackAndHasTheSameInputsMustStop() {
    var earlier = new Scenario(3);
    assertThat(earlier.commitAndSign(earlier.allBut(earlier.leader()).getFirst())).isEqualTo(last);
    Head lost = earlier.commitAndSign(earlier.leader());

    s.show(leader, lost, earlier.leader());
    s.run(ofSeconds(10));

    assertThat(all).allMatch(machine -> s.stopOf(machine).kind() == Stop.Kind.MISSING);
  }

  /** A real node makes its replica, takes a while to open its client port, and only then steps. */
  @Test
  void aSlowStartDoesNotUseUpTheTimeThatClientsGetToShowTheirHeads() {
    var lone = new Scenario(1);
    Machine machine = lone.leader();
    machine.powerOff();
    machine.start();
    machine.running().pause();
    lone.run(ofSeconds(3));

    machine.running().resume();

    assertThat(lone.await("a leader", () -> Scenario.inOffice(machine)))
        .isGreaterThan(ofMillis(1950));
  }

  @Test
  void aLaggingFollowerKeepsTheHeadOnDiskOnlyUntilItHasCaughtUp() {
    s.cluster.setTap((_, to, message) -> !(to.equals(follower) && message instanceof Message.Bulk));
    Head head = s.commitAndSign(leader);
    var verdict = s.show(follower, head, leader);
    s.run(ofMillis(500));
    assertThat(savedFloors(follower)).isEmpty();

    assertThat(s.verdict(verdict)).isEqualTo(HeadVerdict.AHEAD);
    assertThat(savedFloors(follower)).extracting(Floor::head).contains(head);
    assertThat(all).allMatch(machine -> machine.running().replicaStatus().serving());

    s.cluster.setTap((_, _, _) -> true);
    assertThat(s.verdict(s.show(follower, head, leader))).isEqualTo(HeadVerdict.CONTAINED);
    s.await("a vote file without floors", () -> savedFloors(follower).isEmpty());
  }

  @Test
  void aHeadOfALaterTermEndsTheLeaseOfALeaderWhoseClockHasStopped() {
    s.allowForks(); // Until the head comes, nothing can tell that leader that it is deposed.
    leader.setClockRate(0.001);
    s.isolate(leader);
    Machine successor = s.leaderAmong(s.allBut(leader));
    Head head = s.commitAndSign(successor);

    s.show(leader, head, successor);
    s.run(ofMillis(10));

    assertThat(leader.running().replicaStatus().leading()).isFalse();
    assertThat(leader.running().replicaStatus().hasLease(leader.clock())).isFalse();
    assertThat(s.stopOf(leader)).isNull();
  }

  @Test
  void aHeadOfAnotherHistoryStopsNothingEvenThroughANodeThatWasEmpty() {
    var foreign =
        new Head(
            new Epoch(new HistoryId("ab".repeat(HistoryId.BYTES)), 0),
            new TxId(Node.EPOCH.toEpochMilli(), 9),
            1);
    assertThat(s.verdict(s.show(leader, foreign, signer))).isEqualTo(HeadVerdict.FOREIGN);
    all.forEach(Machine::powerOff);
    follower.wipe();
    s.run(ofSeconds(1));
    follower.start();
    assertThat(s.verdict(s.show(follower, foreign, signer))).isEqualTo(HeadVerdict.AHEAD);

    s.healAndSettle();

    assertThat(s.term()).isLessThan(foreign.id().term());
  }

  @Test
  void aNodeWithAnEmptyDiskKeepsAHeadThroughARestart() {
    all.forEach(Machine::powerOff);
    follower.wipe();
    s.run(ofSeconds(1));
    follower.start();
    s.verdict(s.show(follower, last, signer));

    follower.powerOff();
    s.run(ofSeconds(1));
    follower.start();
    s.run(ofSeconds(3));

    assertThat(savedFloors(follower)).extracting(Floor::head).contains(last);
  }

  @Test
  void aHeadOfARevokedKeyStopsNothingThoughACutOffNodeBelievedIt() {
    s.isolate(follower);
    s.allBut(follower).forEach(machine -> machine.revoked().add(signer.serial()));
    s.show(follower, new Head(last.epoch(), last.id(), last.logHash() + 1), signer);
    s.show(follower, beyond, signer);
    s.show(leader, beyond, signer);
    s.run(ofSeconds(3));
    assertThat(s.stopOf(follower)).isNotNull();

    s.healAndSettle();

    assertThat(s.term()).isEqualTo(last.id().term());
  }

  @Test
  void aNodeKeepsABoundedNumberOfFloorsWithTheFirstAndTheLast() {
    s.show(follower, beyond, signer);
    for (int term = 100; term <= 300; term++) {
      s.show(follower, new Head(last.epoch(), new TxId(term, 1000 + term), 1), signer);
    }
    s.run(ofSeconds(3));

    for (Machine machine : all) {
      assertThat(savedFloors(machine))
          .hasSize(Floor.MAX_KEPT)
          .extracting(Floor::id)
          .contains(beyond.id(), new TxId(300, 1300));
    }
  }

  private static List<Floor> savedFloors(Machine machine) {
    return machine.running().storage().log().durableVote().floors();
  }
}
