package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.LogOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A member's disk syncs as usual, but takes seconds to read its log back. */
class SlowReadsTest {
  private final Scenario s =
      new Scenario(Profile.reference(3).withLog(new LogOptions(1 << 20, 1000, 1 << 30)), 1);
  private final Machine leader = s.leader();
  private final Machine slow = s.allBut(leader).getFirst();
  private final Machine third = s.allBut(leader).getLast();

  @Test
  void aRestartedNodeReplaysItsLogHoweverLongAReadTakes() {
    TxId last = restartWithALogToReplay(ofSeconds(5));

    s.await("it serves", () -> slow.running().replicaStatus().serving());
    assertThat(slow.running().replicaStatus().committed()).isGreaterThanOrEqualTo(last);
  }

  @Test
  void aLeaderThatHasYetToReplayItsLogGivesWayToOneThatHas() {
    restartWithALogToReplay(Duration.ofHours(1));
    s.run(ofSeconds(1));
    s.isolate(third);
    s.commit(leader);
    leader.kill();
    s.cluster.heal(s.allBut(leader));

    s.await("the longest log wins", () -> slow.running().replicaStatus().leading());
    assertThat(s.leader()).isEqualTo(third);
    s.commit(third);
  }

  @Test
  void readsForAFollowerDoNotPileUpBehindASlowOne() {
    third.kill();
    commitSome();
    leader.slowReads(ofSeconds(10).toNanos());
    long before = s.count("log read begun");
    third.start();

    s.run(ofSeconds(9));
    assertThat(s.count("log read begun") - before).isEqualTo(1);
    leader.slowReads(0);
    s.await("it serves", () -> third.running().replicaStatus().serving());
  }

  private TxId restartWithALogToReplay(Duration read) {
    slow.stallEngine(true);
    TxId last = commitSome();
    slow.kill();
    slow.stallEngine(false);
    slow.slowReads(read.toNanos());
    slow.start();
    return last;
  }

  private TxId commitSome() {
    for (int i = 0; i < 20; i++) {
      s.commit(leader);
    }
    return s.commit(leader);
  }
}
