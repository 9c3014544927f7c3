package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running node is resumed from a snapshot, and the hypervisor moves its clock to the present. */
class StandstillTest {
  private static final String DOUBTS = "is unconfirmed: its machine has stood still";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itElectsNobodyWithAPeerThatLacksItsLastCommit(boolean thenRestarts) {
    var s = new Scenario(3);
    Machine holder = s.leader();
    List<Machine> pair = s.allBut(holder);
    Machine resumed = pair.getFirst();
    s.isolate(pair.getLast());
    Runnable goBack = resumed.snapshotWithMemory();
    TxId lost = s.commit(holder);
    holder.kill();
    s.run(ofSeconds(4));

    goBack.run();
    if (thenRestarts) {
      s.await("it notices", () -> s.count(DOUBTS) > 0);
      resumed.kill();
    }
    s.cluster.heal(pair);
    s.run(ofSeconds(10));

    assertThat(s.cluster.leaders()).as("leaders without the commit").isEmpty();
    s.healAndSettle();
    s.assertEverywhere(lost, TxStatus.COMMITTED);
  }

  @Test
  void aLoneLeaderDoesNotGoOnInItsTerm() {
    var s = new Scenario(1);
    s.allowForks();
    Machine alone = s.leader();
    Runnable goBack = alone.snapshotWithMemory();
    TxId lost = s.commit(s.leader());
    s.run(ofSeconds(4));

    goBack.run();
    s.run(ofSeconds(1));

    assertThat(s.commit(s.leader()).term()).isGreaterThan(lost.term());
  }

  @Test
  void aProcessKeepsItsVoteWhereverItIsPaused() {
    var s = new Scenario(3);
    Machine paused = s.allBut(s.leader()).getFirst();
    for (int pause = 0; pause < 200; pause++) {
      paused.running().pauseMidStep(ofSeconds(5), () -> {});
      s.run(ofSeconds(1));
    }

    assertThat(s.count(DOUBTS)).isZero();
  }
}
