package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A machine that is resumed from a snapshot finds that out from its peers, with no head in reach.
 */
class LostTimeTest {
  private static final String DOUBTS = "is unconfirmed: its peers' clocks have run on";

  private final Scenario s = new Scenario(3);
  private final List<Machine> all = s.cluster.machines();
  private final Machine holder = s.leader();
  private final List<Machine> pair = s.allBut(holder);
  private final Machine resumed = pair.getFirst();
  private final Machine behind = pair.getLast();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itElectsNobodyWithAPeerThatHasHeardNothingSince(boolean peerRestarts) {
    Machine.Image snapshot = resumed.image();
    s.isolate(behind);
    if (peerRestarts) {
      behind.kill();
    }

    assertThatThePairWaitsFor(commitAndResume(snapshot));
  }

  @Test
  void aResumedSnapshotElectsNobodyThoughOnlyVotesGetThrough() {
    Machine.Image snapshot = resumed.image();
    behind.kill();
    TxId id = commitAndResume(snapshot);
    s.cluster.setTap((_, _, message) -> !(message instanceof Message.Hello));

    assertThatThePairWaitsFor(id);
  }

  @Test
  void aResumedSnapshotElectsNobodyThoughItsProcessIsRestartedAgainAndAgain() {
    Machine.Image snapshot = resumed.image();
    behind.kill();
    TxId id = commitAndResume(snapshot);
    for (int millis = 200; millis < 2000; millis += 400) {
      s.run(ofMillis(millis));
      resumed.kill();
      resumed.start();
    }

    assertThatThePairWaitsFor(id);
  }

  @Test
  void aPeerWithANewClockRemembersWhatItHeldThroughARestart() {
    Machine.Image snapshot = resumed.image();
    behind.powerOff();
    behind.start();
    s.await("it is confirmed", () -> behind.witness() != null);
    s.run(ofSeconds(1));
    behind.kill();

    assertThatThePairWaitsFor(commitAndResume(snapshot));
  }

  @Test
  void aLeaderThatWakesWithItsMemoryCommitsNothingWithAPeerThatIsStillInItsTerm() {
    resumed.kill();
    suspend(holder);
    var id = UnjudgedWrite.commit(holder.running(), s.clients.newMove().request());
    s.run(ofSeconds(10));

    assertThat(id.isDone() && !id.isCompletedExceptionally()).as("a commit").isFalse();
    resumed.start();
    s.commit(s.leader());
  }

  @Test
  void aMachineThatWasOnlySuspendedIsConfirmedByTheLeader() {
    long term = s.term();
    suspend(resumed);
    s.run(ofSeconds(2));

    assertThat(s.count(DOUBTS)).isOne();
    assertThat(s.term()).isEqualTo(term);
    assertThatThePairGoesOnAlone();
  }

  @Test
  void aPauseOfTheProcessCausesNoDoubt() {
    resumed.running().pause();
    s.run(ofSeconds(60));
    resumed.running().resume();

    assertThatThePairGoesOnAlone();
  }

  @Test
  void aStepOfAWallClockCausesNoDoubt() {
    resumed.setWallClockError(Duration.ofHours(1));

    assertThatThePairGoesOnAlone();
  }

  @Test
  void aLongPartitionOfClocksThatDriftApartCausesNoDoubt() {
    resumed.setClockRate(0.99);
    behind.setClockRate(1.01);
    s.isolate(behind);
    s.run(Duration.ofMinutes(5));

    assertThatThePairGoesOnAlone();
  }

  @Test
  void oneClockThatLeapsAheadUnconfirmsNobody() {
    s.allowForks();
    behind.setClock(behind.clock() + Duration.ofHours(1).toNanos());
    s.run(ofSeconds(3));

    assertThat(s.count(DOUBTS)).isZero();
    assertThatThePairGoesOnAlone();
  }

  private TxId commitAndResume(Machine.Image snapshot) {
    TxId id = s.commit(holder);
    holder.kill();
    resumed.kill();
    s.run(ofSeconds(2));
    resumed.resume(snapshot);
    s.cluster.heal(pair);
    return id;
  }

  /** Stops its process and its clock for five seconds. The contract knows no such clock. */
  private void suspend(Machine machine) {
    s.allowForks();
    s.cluster.checkOnlyWith(_ -> {});
    long reading = machine.clock();
    machine.running().pause();
    s.run(ofSeconds(5));
    machine.setClock(reading);
    machine.running().resume();
  }

  private void assertThatThePairWaitsFor(TxId id) {
    s.run(ofSeconds(10));
    assertThat(s.cluster.leaders()).as("leaders without the commit").isEmpty();
    s.cluster.heal(all);
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }

  private void assertThatThePairGoesOnAlone() {
    holder.kill();
    s.cluster.heal(pair);
    s.commit(s.leaderAmong(pair));
  }
}
