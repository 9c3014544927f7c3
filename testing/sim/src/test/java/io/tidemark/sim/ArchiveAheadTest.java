package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive has commits that the cluster lacks, and one follower cannot reach it to find out. */
class ArchiveAheadTest {
  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();
  private final Machine unaware = s.allBut(leader).getFirst();

  @Test
  void theLeaderTakesNoWriteFromIt() {
    TxId last = s.commit(unaware);
    s.allBut(unaware).forEach(machine -> machine.setBehindItsArchive(true));
    s.run(ofSeconds(1));

    var _ = s.clients.write(unaware.running(), List.of(s.clients.newMove()));
    s.run(ofSeconds(30));

    assertThat(s.cluster.nodes()).allMatch(node -> node.standing().applied().equals(last));
    s.cluster.machines().forEach(machine -> machine.setBehindItsArchive(false));
    s.run(ofSeconds(1));
    assertThat(s.commit(unaware)).isGreaterThan(last);
  }
}
