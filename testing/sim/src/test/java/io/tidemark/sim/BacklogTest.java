package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.message.Message.Append;
import org.junit.jupiter.api.Test;

/** A node's cache and tree wait for all that it lacks, and not only for what its own log has. */
class BacklogTest {
  private static final int WRITES = 20;

  private final Scenario s = new Scenario(3);
  private final Machine leader = s.leader();
  private final Machine behind = s.allBut(leader).getFirst();

  @Test
  void aNodeThatHasJustStartedCountsTheCommitsThatHaveYetToReachIt() {
    behind.kill();
    withholdEntries();
    commitSome();
    behind.start();

    s.await("it counts them", () -> backlog() >= WRITES);
    assertThatTheBacklogEndsOnceEntriesArrive();
  }

  @Test
  void soDoesOneThatHadCaughtUpAndTurnsClientsAwayAgain() {
    withholdEntries();
    commitSome();

    s.await("it turns clients away", () -> behind.running().replica().lag().hasLasted());
    s.run(ofSeconds(1));
    assertThat(behind.running().replicaStatus().serving()).isTrue();
    assertThat(backlog()).isGreaterThanOrEqualTo(WRITES);
    assertThatTheBacklogEndsOnceEntriesArrive();
  }

  private void withholdEntries() {
    s.cluster.setTap((_, to, message) -> !(to.equals(behind) && message instanceof Append));
  }

  private void commitSome() {
    for (int i = 0; i < WRITES; i++) {
      s.commit(leader);
    }
  }

  private void assertThatTheBacklogEndsOnceEntriesArrive() {
    s.healAndSettle();
    s.await("nothing waits", () -> backlog() == 0);
  }

  private long backlog() {
    return behind.running().storage().store().versionsToCatchUp();
  }
}
