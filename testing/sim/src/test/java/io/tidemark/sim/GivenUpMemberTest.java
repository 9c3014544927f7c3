package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A member that a recovery left out returns, and knows more of another's boots than the rest do.
 */
class GivenUpMemberTest {
  private final Scenario s = new Scenario(3);
  private final Machine givenUp = s.leader();
  private final List<Machine> pair = s.allBut(givenUp);
  private final Machine emptied = pair.getFirst();
  private final Machine behind = pair.getLast();

  @Test
  void itsReturnStopsNobodyElse() {
    s.commit(givenUp);
    s.run(ofSeconds(1));
    behind.kill();
    s.run(ofSeconds(3));
    for (int reboots = 0; reboots < 2; reboots++) {
      emptied.running().service().retire();
      s.run(ofSeconds(2));
      emptied.stopCleanly();
      emptied.powerOff();
      emptied.start();
      s.commit(s.leader());
    }
    s.allowForks();
    for (int i = 0; i < 30; i++) {
      s.commit(s.leader());
    }
    TxId lost = s.commit(s.leader());
    s.run(ofSeconds(1));
    s.isolate(givenUp);
    emptied.wipe();
    s.run(ofSeconds(1));
    pair.forEach(Machine::start);
    s.run(ofSeconds(5));
    var _ = s.recover(behind, pair, lost);
    var _ = s.recover(emptied, pair, lost);
    s.await("the pair serves", this::pairServes);

    s.cluster.heal(s.cluster.machines());
    s.run(ofSeconds(20));

    assertThat(pairServes()).as("whether the pair still serves").isTrue();
  }

  private boolean pairServes() {
    return pair.stream().allMatch(machine -> machine.running().replicaStatus().serving());
  }
}
