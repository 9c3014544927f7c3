package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.known.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive has commits that the cluster lacks, or may have, and not every node can find out. */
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

  @Test
  @KnownIssue("nodes that know the archive to be ahead elect one that does not, and it commits")
  void norDoesItCommitWithTheOthersVotes() {
    TxId last = s.commit(unaware);
    s.allBut(unaware).forEach(machine -> machine.setBehindItsArchive(true));
    s.run(ofSeconds(1));
    s.cluster.setTap(
        (from, _, message) ->
            from.equals(unaware)
                || !(from.equals(leader) || message instanceof Message.VoteRequest));
    var _ = s.world.runUntil(() -> Scenario.inOffice(unaware), ofSeconds(20));

    Attempt attempt = s.clients.write(unaware.running(), List.of(s.clients.newMove())).getFirst();
    s.run(ofSeconds(10));

    assertThat(attempt.status()).as("a write after %s", last).isNotEqualTo(TxStatus.COMMITTED);
  }

  /** The simulator has one switch for a node that awaits the archive and one that is behind it. */
  @Test
  @KnownIssue("a leader that waits for an archive that is down keeps its office, and writes stop")
  void aLeaderThatAloneAwaitsTheArchiveHandsOver() {
    leader.setBehindItsArchive(true);
    s.run(ofSeconds(40));

    assertThat(s.leader()).as("the leader after 40 s").isNotEqualTo(leader);
    s.commit(s.leader());
  }
}
