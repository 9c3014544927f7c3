package io.tidemark.sim;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.sim.Violation.Rule;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the two margins for clock drift, in true time. Each is a few milliseconds, less than an
 * election takes, so a run without them would hardly ever get as far as a wrong answer.
 */
final class Leases {
  private record Round(long term, long sentAt) {}

  private record Backing(long term, long until) {}

  /** When the lease that each round can give would end. */
  private final Map<Round, Long> roundEnds = new HashMap<>();

  /** By term: the latest end that the leader may have granted from. */
  private final Map<Long, Long> grantedUntil = new HashMap<>();

  /** By machine: the last round that it acknowledged, in whichever boot. */
  private final Map<Machine, Backing> backings = new HashMap<>();

  void onSent(Machine from, Message message, long now) {
    switch (message) {
      case Message.Heartbeat beat -> onHeartbeat(from, beat);
      case Message.Ack ack -> {
        Long until = roundEnds.get(new Round(ack.term(), ack.round()));
        if (until != null) {
          backings.put(from, new Backing(ack.term(), until));
        }
      }
      case Message.VoteRequest ask -> requireFree(from, ask.term(), ask.poll(), now);
      case Message.VoteGranted vote -> requireFree(from, vote.term(), vote.poll(), now);
      default -> {}
    }
  }

  /** A follower's lease ends no later than the one that it was cut from. */
  void check(Node node) {
    ReplicaStatus replicaStatus = node.replicaStatus();
    if (!replicaStatus.leading()
        && !node.machine().isTooSlow()
        && replicaStatus.hasLease(node.machine().clock())) {
      long end = node.machine().trueTimeAt(replicaStatus.leaseEndNanos());
      long granted = grantedUntil.getOrDefault(replicaStatus.term(), Long.MIN_VALUE);
      Violation.unless(end <= granted, Rule.DRIFT_MARGIN, node, "leases to", end, "of", granted);
    }
  }

  private void onHeartbeat(Machine leader, Message.Heartbeat beat) {
    long end = leader.trueTimeAt(beat.round() + ConsensusSettings.DEFAULT_LEASE.toNanos());
    if (!leader.isTooSlow()) { // Such a leader takes less than a whole lease from a round.
      roundEnds.put(new Round(beat.term(), beat.round()), end);
    }
    // A leader whose window trails its log grants from a lease that its replica status does not
    // show.
    ReplicaStatus replicaStatus = leader.running().replicaStatus();
    boolean shown = replicaStatus.leading() && replicaStatus.hasLease(leader.clock());
    grantedUntil.merge(
        beat.term(), shown ? leader.trueTimeAt(replicaStatus.leaseEndNanos()) : end, Math::max);
  }

  /** A member neither votes nor stands while a lease that it backed may run. */
  private void requireFree(Machine member, long term, Message.Poll poll, long now) {
    Backing backing = backings.get(member);
    if (backing != null && term > backing.term() && poll != Message.Poll.HANDOVER) {
      Violation.unless(
          now >= backing.until(), Rule.DRIFT_MARGIN, member, "votes at", now, "despite", backing);
    }
  }
}
