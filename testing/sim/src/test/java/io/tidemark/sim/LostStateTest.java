package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.LogOptions;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.start.ReadyCheck;
import org.junit.jupiter.api.Test;

class LostStateTest {
  @Test
  void aNodeWithoutItsStateCompletesAMajorityButServesOnlyOnceItHasACopy() {
    var s = new Scenario(Profile.reference(3).withLog(new LogOptions(500, 0, 0)), 1);
    Machine leader = s.leader();
    Machine stateless = s.allBut(leader).getFirst();
    for (int i = 0; i < 1000 && stateless.running().storage().reader().base().seqno() == 0; i++) {
      s.commit(leader);
      s.run(ofMillis(20));
    }
    s.allBut(leader).getLast().kill();

    stateless.loseState();
    stateless.stallEngine(true);
    stateless.start();
    TxId id = s.commit(leader);

    Readiness readiness = stateless.running().replica().report().readiness();
    assertThat(readiness.passes(ReadyCheck.REJOINED)).isTrue();
    assertThat(readiness.passes(ReadyCheck.STATE)).isFalse();
    assertThat(stateless.running().replicaStatus().serving()).isFalse();

    stateless.stallEngine(false);
    s.healAndSettle();
    s.assertEverywhere(id, TxStatus.COMMITTED);
  }
}
