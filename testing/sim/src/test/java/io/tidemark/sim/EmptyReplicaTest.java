package io.tidemark.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.history.ArchiveEvidence.State;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.replica.status.ReplicaStatus;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The leader has its whole log, and a follower may copy a state in place of replaying that. */
class EmptyReplicaTest {
  private static final int LONG_LOG = 400;
  private static final long COPY_NANOS = ofSeconds(10).toNanos();

  private final Scenario s = new Scenario(Profile.reference(3).withInFlightBytes(500), 1);
  private final Machine leader = s.leader();
  private final Machine joiner = s.allBut(leader).getFirst();
  private final Machine third = s.allBut(leader).getLast();

  @Test
  void itCopiesAStateInPlaceOfALongLogAndNeitherVotesNorAnswersMeanwhile() {
    TxId last = commit(LONG_LOG);
    startEmpty(new Machine.PreferredCopy(COPY_NANOS, true));

    s.await("the entries wait", this::isCopying);
    s.run(ofSeconds(2));
    var appends = new AtomicInteger();
    s.cluster.setTap(
        (_, to, message) -> {
          appends.addAndGet(to.equals(joiner) && message instanceof Append ? 1 : 0);
          return true;
        });
    commit(5);
    s.run(ofSeconds(5));

    assertThat(appends).hasValue(0);
    assertThat(status().applied().seqno()).isLessThan(last.seqno() / 4);
    assertThat(status().serving()).isFalse();
    assertThat(joiner.running().replica().consensus().confirmed()).isFalse();
    assertThatItServes(last, 1);
  }

  @Test
  void itReplaysAShortLog() {
    TxId last = commit(LONG_LOG / 10);
    startEmpty(new Machine.PreferredCopy(0, true));

    assertThatItServes(last, 0);
    assertThat(s.count("checkpoint preferred")).isZero();
  }

  @Test
  void itReplaysALongLogWithoutAPauseIfNoCopyComes() {
    TxId last = commit(LONG_LOG);
    startEmpty(null);

    s.await("it serves", () -> isCopying() || status().serving());

    assertThat(isCopying()).isFalse();
    assertThat(s.count("checkpoint preferred")).isPositive();
    assertThatItServes(last, 0);
  }

  @Test
  void itReplaysALongLogWhileTheArchiveIsOutOfReach() {
    TxId last = commit(LONG_LOG);
    joiner.setArchive(new ArchiveEvidence(State.NOT_REACHED, List.of(), "it is down"));
    startEmpty(new Machine.PreferredCopy(0, true));

    assertThatItServes(last, 0);
  }

  @Test
  void itReplaysALongLogThatTheArchiveLacks() {
    Head archived = s.commitAndSign(third);
    TxId last = commit(LONG_LOG);
    joiner.setArchive(new ArchiveEvidence(State.REACHED, List.of(archived), ""));
    startEmpty(new Machine.PreferredCopy(0, true));

    assertThatItServes(last, 0);
  }

  @Test
  void itCopiesAStateInPlaceOfALongLogThatTheArchiveHas() {
    TxId last = commit(LONG_LOG);
    joiner.setArchive(new ArchiveEvidence(State.REACHED, List.of(s.commitAndSign(third)), ""));
    startEmpty(new Machine.PreferredCopy(0, true));

    assertThatItServes(last, 1);
  }

  @Test
  void itGoesOnWithTheLogIfTheCopyFails() {
    TxId last = commit(LONG_LOG);
    startEmpty(new Machine.PreferredCopy(COPY_NANOS, false));

    s.await("the entries wait", this::isCopying);
    s.await("they come again", () -> !isCopying());

    assertThatItServes(last, 0);
  }

  @Test
  void theCopyOutlastsAChangeOfLeader() {
    TxId last = commit(LONG_LOG);
    startEmpty(new Machine.PreferredCopy(COPY_NANOS, true));
    s.await("the entries wait", this::isCopying);

    var _ = leader.running().service().transferLeadership(third.name());
    s.await("another leads", () -> Scenario.inOffice(third));

    assertThatItServes(last, 1);
  }

  @Test
  void aFollowerThatCommitsCouldWaitForTakesTheLog() {
    joiner.kill();
    TxId last = commit(LONG_LOG);
    joiner.setPreferredCopy(new Machine.PreferredCopy(0, true));
    joiner.start();

    assertThatItServes(last, 0);
    assertThat(s.count("checkpoint preferred")).isZero();
  }

  @Test
  void soDoesOneThatHasMuchOfItAlready() {
    commit(LONG_LOG);
    joiner.kill();
    joiner.clearWitness();
    TxId last = commit(LONG_LOG);
    joiner.setPreferredCopy(new Machine.PreferredCopy(0, true));
    joiner.start();

    assertThatItServes(last, 0);
    assertThat(s.count("checkpoint preferred")).isZero();
  }

  private TxId commit(int writes) {
    for (int i = 1; i < writes; i++) {
      s.commit(leader);
    }
    return s.commit(leader);
  }

  private void startEmpty(Machine.@Nullable PreferredCopy copy) {
    s.run(ofSeconds(1));
    joiner.kill();
    joiner.wipe();
    joiner.setPreferredCopy(copy);
    joiner.start();
  }

  private boolean isCopying() {
    return s.limitedBy(joiner).contains("which is quicker");
  }

  private ReplicaStatus status() {
    return joiner.running().replicaStatus();
  }

  private void assertThatItServes(TxId last, int checkpoints) {
    assertThat(s.world.runUntil(() -> status().serving(), ofMinutes(2))).isTrue();
    assertThat(status().committed()).isGreaterThanOrEqualTo(last);
    assertThat(s.count("checkpoint installed")).isEqualTo(checkpoints);
    s.healAndSettle();
  }
}
