package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.replica.propose.Write;
import io.tidemark.sim.Bank.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned change of leader fails no write, on any node, with or without a request ID. */
class HandOverTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void everyWriteIsCommittedWhileTheLeadGoesRound(int voters) {
    var s = new Scenario(voters);
    var attempts = new ArrayList<Attempt>();

    for (Machine next : s.allBut(s.leader()).reversed()) {
      writeEverywhere(s, attempts, 100);
      var transfer = s.leader().running().service().transferLeadership(next.name());
      while (!transfer.isDone()) {
        writeEverywhere(s, attempts, 1);
      }
      assertThat(transfer).isCompletedWithValue(next.name());
    }
    writeEverywhere(s, attempts, 100);
    s.await("all answers", () -> attempts.stream().allMatch(Attempt::over));

    assertThat(attempts).extracting(Attempt::refusal).containsOnlyNulls();
    assertThat(attempts).extracting(Attempt::status).containsOnly(TxStatus.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatHearsOfTheNewLeaderFirstWaitsForTheOldOnesAnswers(boolean answersAreLate) {
    var s = new Scenario(3);
    Machine old = s.leader();
    Machine next = s.allBut(old).getFirst();
    Machine third = s.allBut(old).getLast();
    Network.Link slow = answersAreLate ? s.network.link(old, third) : s.network.link(third, old);
    var attempts = new ArrayList<Attempt>();

    slow.hold();
    writeEverywhere(s, attempts, 5);
    var _ = old.running().service().transferLeadership(next.name());
    long term = third.running().replicaStatus().term();
    s.await("the new term", () -> third.running().replicaStatus().committed().term() > term);
    s.run(ofMillis(500));
    slow.heal();
    s.await("all answers", () -> attempts.stream().allMatch(Attempt::over));

    assertThat(attempts).extracting(Attempt::status).containsOnly(TxStatus.COMMITTED);
  }

  @Test
  void noMoveToABetterPlaceOvertakesATransferWhoseSuccessorIsCatchingUp() {
    var s = new Scenario(3);
    Machine far = s.region("west").getFirst();
    Machine wanted = s.region("east").getFirst();
    var _ = s.leader().running().service().transferLeadership(far.name());
    s.leaderAmong(List.of(far));
    s.run(ofSeconds(298)); // That transfer holds the lead there for 300.
    s.cluster.setTap((_, to, message) -> !(to.equals(wanted) && message instanceof Message.Bulk));
    s.commit(far);
    s.run(ofSeconds(1));

    var transfer = far.running().service().transferLeadership(wanted.name());
    s.run(ofSeconds(4));
    s.cluster.setTap((_, _, _) -> true);
    s.await("an answer", transfer::isDone);

    assertThat(transfer).isCompletedWithValue(wanted.name());
  }

  @Test
  void aTransferThatEndsTheLeadersTermAndThenFailsIsNotCalledRefused() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.run(ofSeconds(2));
    Machine next = s.allBut(old).getFirst();

    var transfer = old.running().service().transferLeadership(next.name());
    s.await("it steps down", () -> !old.running().replicaStatus().leading());
    next.kill();
    s.await("the answer", transfer::isDone);

    assertThat(transfer.exceptionNow())
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN));
  }

  /** The leader runs calls that scan, and runs plain ones again if they have lost a race. */
  @ParameterizedTest
  @EnumSource(names = {"SCANS", "PLAIN"})
  void callsThatTheOldLeaderIsStillRunningGoToTheNewOne(Kind kind) {
    var s = new Scenario(3);
    Machine old = s.leader();
    var attempts = new ArrayList<Attempt>();
    old.slowRuns(3000 * World.MS);
    for (Machine at : s.allBut(old)) {
      for (int i = 0; i < 5; i++) {
        var move = new Bank.Move(s.clients.newMove().number(), 0, 1, 1, true, kind);
        attempts.addAll(s.clients.write(at.running(), List.of(move), Write.Wait.FINAL));
      }
    }
    s.run(ofMillis(600));
    // Without a later write in this term, the log would prove them absent.
    s.write(s.allBut(old).getLast(), s.clients.newMove().as(false, 0, Kind.PLAIN));
    assertThat(attempts).anyMatch(attempt -> attempt.id() == null);

    var _ = old.running().service().transferLeadership(s.allBut(old).getFirst().name());
    s.await("all answers", () -> attempts.stream().allMatch(Attempt::over));

    assertThat(attempts).extracting(Attempt::status).containsOnly(TxStatus.COMMITTED);
    s.run(ofSeconds(6)); // The old runs end, and must come to nothing.
    s.healAndSettle();
  }

  @Test
  void theLeadGoesToNoNodeThatIsStopping() {
    var s = new Scenario(5);
    Machine old = s.leader();
    Machine neighbour = neighbourOf(s, old);
    neighbour.running().service().retire();
    s.run(ofMillis(100));

    var named = old.running().service().transferLeadership(neighbour.name());
    s.await("a refusal", named::isDone);
    assertThat(named).isCompletedExceptionally();
    old.running().service().retire();
    var transfer = old.running().service().transferLeadership(null);
    s.await("a successor", transfer::isDone);
    assertThat(transfer.join()).isNotEqualTo(neighbour.name());
  }

  @Test
  void aNodeThatGetsTheLeadJustAsItBeginsToStopPassesItOn() {
    var s = new Scenario(5);
    Machine old = s.leader();
    Machine neighbour = neighbourOf(s, old);
    var attempts = new ArrayList<Attempt>();
    old.running().service().retire();
    var _ = old.running().service().transferLeadership(neighbour.name());
    s.await("the hand-over", () -> !old.running().replicaStatus().leading());
    neighbour.running().service().retire();

    writeEverywhere(s, attempts, 200);

    assertThat(s.leader()).isNotIn(old, neighbour);
    s.await("all answers", () -> attempts.stream().allMatch(Attempt::over));
    assertThat(attempts).extracting(Attempt::status).containsOnly(TxStatus.COMMITTED);
  }

  /** For one lease after its start, a node neither stands for election nor votes. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void anOperatorCanHandOverToANodeThatHasJustRestarted(int voters) {
    var s = new Scenario(voters);
    s.run(ofSeconds(5));
    Machine old = s.leader();
    Machine next = voters == 3 ? s.allBut(old).getFirst() : neighbourOf(s, old);
    long term = s.term();
    next.stopCleanly();
    next.start();
    s.await("its lease", () -> next.running().service().hasLease());

    var transfer = old.running().service().transferLeadership(next.name());
    s.await("an answer", transfer::isDone);

    assertThat(transfer).as("the hand-over").isCompletedWithValue(next.name());
    assertThat(s.term()).isEqualTo(term + 1);
  }

  private static Machine neighbourOf(Scenario s, Machine machine) {
    return s.region(Profile.regionOf(machine.name())).stream()
        .filter(other -> !other.equals(machine))
        .findFirst()
        .orElseThrow();
  }

  private static void writeEverywhere(Scenario s, List<Attempt> attempts, int rounds) {
    for (int round = 0; round < rounds; round++) {
      for (Machine at : s.cluster.machines()) {
        Kind kind = s.world.chance(0.2) ? Kind.SCANS : Kind.PLAIN;
        Bank.Move move = s.clients.newMove().as(s.world.chance(0.5), 0, kind);
        attempts.addAll(s.clients.write(at.running(), List.of(move), Write.Wait.FINAL));
      }
      s.run(ofMillis(5));
    }
  }
}
