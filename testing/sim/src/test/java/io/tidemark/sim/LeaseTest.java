package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.read.ReadView;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node that is cut off or paused may still say. */
class LeaseTest {
  @Test
  void aCutOffLeaderAndItsFollowerStopShowingAWriteBeforeItTurnsInvalid() {
    var s = new Scenario(5);
    Machine old = s.leader();
    Machine follower = s.machine(old.name().equals("east-1") ? "east-2" : "east-1");
    s.isolate(old, follower);
    TxId doomed = s.write(old).id();
    s.await(
        "both show it", () -> follower.running().replicaStatus().mayShow(doomed, follower.clock()));

    Machine next = s.leaderAmong(s.allBut(old, follower));

    assertThat(s.status(next, doomed).answer()).isEqualTo(TxStatus.INVALID);
    for (Machine cutOff : List.of(old, follower)) {
      assertThat(s.read(cutOff, ReadView.CURRENT, null).error()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(s.status(cutOff, doomed).error()).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(s.read(cutOff, ReadView.COMMITTED, null).version()).isLessThan(doomed);
    }
  }

  @Test
  void aClientWhoseWriteWasLostIsToldSoRatherThanSteppingBack() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.isolate(old);
    TxId lost = s.write(old).id();
    s.leaderAmong(s.allBut(old));
    s.healAndSettle();

    for (Machine machine : s.cluster.machines()) {
      assertThat(s.read(machine, ReadView.CURRENT, lost).error()).isEqualTo(ErrorCode.ROLLED_BACK);
    }
  }

  @Test
  void aLeaderPausedPastAnElectionGivesNoStaleAnswer() {
    var s = new Scenario(3);
    Machine old = s.leader();
    old.running().pause();
    TxId later = s.commit(s.leaderAmong(s.allBut(old)));
    s.isolate(old);
    Question read = Question.read(s.cluster, old.running(), ReadView.LINEARIZABLE, null);
    Question status = Question.status(s.cluster, old.running(), later);

    old.running().resume();
    s.await("answers", () -> read.answered() && status.answered());

    assertThat(read.error()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(status.error()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aLeaderPausedAtAnyPointOfAStepCallsNoLateWritePending() {
    for (long seed = 1; seed <= 60; seed++) {
      var s = new Scenario(Profile.reference(3), seed);
      Node old = s.leader().running();
      long term = s.term();
      var late = new ArrayList<Attempt>();

      old.pauseMidStep(ofSeconds(1), () -> late.add(s.clients.write(old)));
      s.await("a final answer", () -> !late.isEmpty() && late.getFirst().over());

      // It keeps the write for its successor, and gives it no ID of its own.
      assertThat(late.getFirst().status()).isEqualTo(TxStatus.COMMITTED);
      assertThat(late.getFirst().id().term()).isGreaterThan(term);
    }
  }

  @Test
  void aFarFollowerNeverSaysPendingAfterTheLeaderSaidCommitted() {
    var s = new Scenario(7);
    TxId id = s.commit(s.leader());
    Machine far = s.machine("west-1");
    assertThat(far.running().replicaStatus().finalStatus(id)).isNull();

    assertThat(s.status(far, id).answer()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void anIdOfATermThatHasNotBegunIsNotIssuedRatherThanInvalid() {
    var s = new Scenario(3);
    s.commit(s.leader());

    for (Machine machine : s.cluster.machines()) {
      assertThat(s.status(machine, new TxId(99, 1)).error()).isEqualTo(ErrorCode.NOT_FOUND);
      assertThat(s.status(machine, new TxId(1, 0)).error()).isEqualTo(ErrorCode.NOT_FOUND);
    }
  }

  @Test
  void everyNodeHoldsItsLeaseWithoutABreakWhileAllIsWell() {
    var s = new Scenario(7);

    boolean lapsed =
        s.world.runUntil(
            () ->
                s.cluster.nodes().stream()
                    .anyMatch(n -> !n.replicaStatus().hasLease(n.machine().clock())),
            ofSeconds(5));

    assertThat(lapsed).isFalse();
  }

  @Test
  void withoutAMajorityNothingCommitsAndLaterEveryIdIsFinal() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    s.cluster.allBut(s.region("east")).forEach(Machine::kill);
    Attempt pending = s.write(leader);
    s.run(ofSeconds(3));

    assertThat(pending.status()).isEqualTo(TxStatus.PENDING);
    assertThat(s.write(leader).refused()).isTrue();
    assertThat(s.limitedBy(leader)).contains("a majority", "west-2 is unreachable");
    s.healAndSettle();
    assertThat(pending.over()).isTrue();
  }
}
