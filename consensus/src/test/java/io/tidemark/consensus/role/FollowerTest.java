package io.tidemark.consensus.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Message.Heartbeat;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.rejoin.RecoveryOrder;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.Vote;
import io.tidemark.log.WitnessState;
import io.tidemark.log.disk.SimulatedDisk;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A follower in term 2 has installed a checkpoint at 1.9. The leader of term 2 has term 1 only
 * through 1.5, so it was the leader of a later term that committed the rest.
 */
class FollowerTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @AutoClose
  private final SegmentedLog files =
      SegmentedLog.open(new SimulatedDisk(random), LogOptions.DEFAULT, random, 0);

  private final Log log = files.log();
  private final Consensus follower = followerWithACheckpoint();

  @Test
  void aLateHeartbeatOfTheDeposedLeaderLeavesItsDiskIntact() {
    follower.receive(heartbeat(2, 5));

    assertThat(log.vote().intact()).isTrue();
    assertThat(log.last()).isEqualTo(new TxId(1, 9));
  }

  @Test
  void aLeaderThatHasCommittedSomethingElseThereMakesItWithdraw() {
    follower.receive(heartbeat(1002, 6));

    assertThat(log.vote().intact()).isFalse();
  }

  private Consensus followerWithACheckpoint() {
    var vote = new Vote(2, null, true);
    log.saveVote(vote);
    files.writer().step();
    var members = Membership.founders(List.of("a", "b", "c", "d", "e"));
    var consensus =
        new Consensus(
            ConsensusSettings.of(
                "test", new NodeId("a", 0), "east", Membership.FIRST_PROTOCOL, members, null),
            log,
            TxId.ZERO,
            new WitnessState(1, vote, TxId.ZERO),
            new Deaf(),
            () -> 0,
            random);
    consensus.install(
        LogPosition.ORIGIN.after(new LogEntry(1, 1, 9, LogEntry.Kind.DATA, new byte[1])));
    return consensus;
  }

  /** A term that has jumped far is that of a recovery, which begins an epoch. */
  private Heartbeat heartbeat(long term, long committed) {
    var epoch = new Epoch(follower.ancestry().id(), term > RecoveryOrder.TERM_JUMP ? term : 0);
    var proofs = new Proofs(epoch, null, List.of(), List.of(), null, List.of());
    var anchor = new Anchor(term - 1, new TxId(1, 5), 0);
    return new Heartbeat(
        new Origin("b", 1), term, 0, committed, anchor, 0, 0, null, List.of(), proofs);
  }

  private static final class Deaf implements Host {
    @Override
    public long pulses() {
      return 0;
    }

    @Override
    public Instant date() {
      return Instant.EPOCH;
    }

    @Override
    public void send(String to, Message.Control message) {}

    @Override
    public void sendBulk(Route route, Message.Bulk message) {}

    @Override
    public void witness(WitnessState state) {}

    @Override
    public void truncated(TxId last) {}

    @Override
    public void readLog(LogRead read) {}

    @Override
    public void checkpointNeeded(String source, long throughSeqno) {}

    @Override
    public void note(String event) {}
  }
}
