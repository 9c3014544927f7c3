package io.tidemark.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.Overview;
import io.tidemark.log.LogOptions;
import io.tidemark.replica.status.Report;
import io.tidemark.store.window.WindowLimits;
import org.junit.jupiter.api.Test;

/** A member answers, but its log or its engine takes nothing. */
class StalledDiskTest {
  private static final Profile SMALL_WINDOW =
      Profile.reference(3).withWindow(new WindowLimits(50, 1 << 30, 16));

  @Test
  void aFollowerWhoseSyncsHangIsNamedAndNotCounted() {
    var s = new Scenario(3);
    Machine leader = s.leader();
    Machine hung = s.allBut(leader).getFirst();
    s.clients.start(20 * World.MS);

    hung.stallDisk(true);
    s.run(ofSeconds(3));

    Report report = leader.running().replica().report();
    assertThat(report.failuresSurvivable()).isZero();
    assertThat(report.members())
        .filteredOn(Overview.Member::stalled)
        .extracting(Overview.Member::name)
        .containsExactly(hung.name());
    assertThat(s.limitedBy(hung)).contains("its disk");
    hung.stallDisk(false);
    s.await("it counts again", () -> leader.running().replica().report().failuresSurvivable() == 1);
  }

  @Test
  void noNodeKeepsItsLogForAFollowerWhoseDiskIsFull() {
    var s = new Scenario(Profile.reference(3).withLog(new LogOptions(4000, 2000, 1 << 30)), 1);
    Machine full = s.allBut(s.leader()).getFirst();
    s.clients.start(50 * World.MS);
    full.fillDisk(true);
    s.run(ofSeconds(5));
    long holds = full.running().storage().log().durable().seqno();
    assertThat(s.allBut(full)).allMatch(m -> m.running().replica().logNeededAfter() == holds);

    s.run(ofSeconds(13));

    assertThat(s.allBut(full)).allMatch(m -> m.running().replica().logNeededAfter() > holds);
  }

  @Test
  void aLeaderFeedsItsOnlyFollowerFromItsDisk() {
    feedTheOnlyFollower(0);
  }

  @Test
  void aLeaderThatCanReadNoneOfItsLogFeedsItsOnlyFollowerFromItsState() {
    feedTheOnlyFollower(1);
  }

  private static void feedTheOnlyFollower(double readFailures) {
    var s = new Scenario(Profile.reference(3).withLog(new LogOptions(4000, 200, 1 << 30)), 1);
    Machine leader = s.leader();
    Machine behind = s.allBut(leader).getFirst();
    behind.kill();
    for (int i = 0; i < 50; i++) {
      s.commit(leader);
    }
    long last = s.commit(leader).seqno();
    leader.folder().disk().failReads(readFailures);

    behind.start();
    s.allBut(leader, behind).forEach(Machine::kill);

    s.await("it catches up", () -> behind.running().replicaStatus().committed().seqno() >= last);
    s.commit(s.leader());
  }

  @Test
  void leadershipStaysPutWhenEveryEngineIsFull() {
    var s = new Scenario(SMALL_WINDOW, 1);
    s.cluster.machines().forEach(machine -> machine.stallEngine(true));
    s.clients.start(20 * World.MS);
    s.run(ofSeconds(5));
    long term = s.term();

    s.run(ofSeconds(10));

    assertThat(s.term()).isEqualTo(term);
  }

  @Test
  void leadershipGoesOnlyToANodeThatHasAppliedTheLog() {
    var s = new Scenario(SMALL_WINDOW, 1);
    Machine old = s.leader();
    Machine behind = s.allBut(old).getFirst();
    behind.stallEngine(true);
    s.clients.start(20 * World.MS);
    s.run(ofSeconds(4));

    long term = s.term();
    var transfer = old.running().service().transferLeadership(behind.name());
    s.run(ofSeconds(3));
    assertThat(s.term()).isEqualTo(term);
    s.commit(old);

    behind.stallEngine(false);
    s.await("the handover", transfer::isDone);
    assertThat(transfer).isCompletedWithValue(behind.name());
  }
}
