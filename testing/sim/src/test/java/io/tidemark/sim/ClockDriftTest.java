package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens past the drift that leases allow for. */
class ClockDriftTest {
  private static final long PROMISE_NANOS = 410_000_000;

  @ParameterizedTest
  @ValueSource(doubles = {0.4, 0.75})
  void theLeaseOfALeaderWhoseClockIsSteadilySlowEndsBeforeAnyoneMayVote(double rate) {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.cluster.machines().forEach(machine -> machine.setClockRate(1));
    old.setClockRate(rate);
    s.run(ofSeconds(25));
    s.isolate(old);
    long cutAt = s.world.now();
    TxId doomed = s.write(old).id();

    assertThat(old.trueTimeAt(old.running().replicaStatus().leaseEndNanos()) - cutAt)
        .isBetween(1L, PROMISE_NANOS);
    assertThat(s.status(s.leaderAmong(s.allBut(old)), doomed).answer()).isEqualTo(TxStatus.INVALID);
    assertThat(old.running().replicaStatus().mayShow(doomed, old.clock())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 0.8})
  void theFirstLeaseOfASlowClocksTermEndsBeforeAnyoneMayVote(double rate) {
    var s = new Scenario(3);
    Machine old = s.leader();
    Machine slow = s.allBut(old).getFirst();
    var _ = old.running().service().transferLeadership(old.name());
    s.cluster.machines().forEach(machine -> machine.setClockRate(1));
    slow.setClockRate(rate);
    s.run(ofSeconds(15));

    var _ = old.running().service().transferLeadership(slow.name());
    s.leaderAmong(List.of(slow));

    assertThat(slow.trueTimeAt(slow.running().replicaStatus().leaseEndNanos()) - s.world.now())
        .isBetween(1L, PROMISE_NANOS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaseThatRestsOnAFollowerThatHasJustRebootedEndsBeforeAnyoneMayVote(
      boolean theyNeverRanTogether) {
    var s = new Scenario(3);
    Machine slow = s.leader();
    Machine rebooted = s.allBut(slow).getFirst();
    s.cluster.machines().forEach(machine -> machine.setClockRate(1));
    if (theyNeverRanTogether) {
      rebooted.powerOff();
      slow.kill();
      slow.start();
    }
    var _ = s.leader().running().service().transferLeadership(slow.name());
    s.leaderAmong(List.of(slow));
    slow.setClockRate(0.6);
    s.run(ofSeconds(25));

    rebooted.powerOff();
    rebooted.start();

    for (int step = 0; step < 300; step++) {
      s.run(ofMillis(10));
      assertThat(slow.trueTimeAt(slow.running().replicaStatus().leaseEndNanos()) - s.world.now())
          .isBetween(1L, PROMISE_NANOS);
    }
  }

  @Test
  void leasesAreWholeAgainIfTheRebootHasMendedAFollowersClock() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine fast = s.allBut(leader).getFirst();
    s.cluster.machines().forEach(machine -> machine.setClockRate(1));
    fast.setClockRate(2);
    s.run(ofSeconds(15));

    fast.powerOff();
    fast.setClockRate(1);
    fast.start();
    s.run(ofSeconds(3));
    s.allBut(leader, fast).forEach(Machine::kill);
    s.run(ofSeconds(1));

    assertThat(leader.running().replicaStatus().leaseEndNanos() - leader.clock())
        .isGreaterThan(PROMISE_NANOS * 3 / 4);
  }

  @Test
  void aFollowerWhoseClockIsSteadilySlowIsGrantedLess() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine slow = s.allBut(leader).getFirst();
    // Its round trips will seem short, which would draw the lead to it.
    var _ = leader.running().service().transferLeadership(leader.name());
    slow.setClockRate(0.5);
    s.run(ofSeconds(10));

    assertThat(slow.trueTimeAt(slow.running().replicaStatus().leaseEndNanos()))
        .isBetween(
            s.world.now(), leader.trueTimeAt(leader.running().replicaStatus().leaseEndNanos()));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.5, 0.8})
  void theLeaseOfALeaderWhoseClockTurnsSlowWithTheCutEndsInTimeToo(double rate) {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.isolate(old);
    old.setClockRate(rate);

    s.run(ofNanos(PROMISE_NANOS));

    assertThat(old.running().replicaStatus().hasLease(old.clock())).isFalse();
  }

  @Test
  void aLeaderWhoseMonotonicClockHasStoppedNeverShowsAnInvalidWrite() {
    var s = new Scenario(3);
    Machine old = s.leader();
    s.isolate(old);
    TxId doomed = s.write(old).id();
    // With no message and no tick, this is all that it would ever answer from.
    ReplicaStatus replicaStatus = old.running().replicaStatus();
    long stoppedAt = old.clock();

    assertThat(s.status(s.leaderAmong(s.allBut(old)), doomed).answer()).isEqualTo(TxStatus.INVALID);

    assertThat(replicaStatus.mayShow(doomed, stoppedAt)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-3600, 1, 3600})
  void aStepOfTheWallClocksCostsNoElectionAndNoMoreThanAHeartbeatOfLease(int seconds) {
    var s = new Scenario(3);
    Machine leader = s.leader();
    s.run(ofSeconds(1));
    long term = s.term();

    s.cluster.machines().forEach(machine -> machine.setWallClockError(ofSeconds(seconds)));

    assertThat(s.await("it has its lease", () -> Scenario.inOffice(leader)))
        .isLessThan(ofMillis(seconds < 0 ? 1 : 150));
    s.commit(leader);
    assertThat(s.term()).isEqualTo(term);
  }
}
