package io.tidemark.consensus.membership;

import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Heartbeats;
import io.tidemark.consensus.replication.Progress;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;
import io.tidemark.log.MemberHistory;
import io.tidemark.log.Membership;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.log.NodeId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A leader's changes of the members. Each entry adds or removes at most one voter, so any majority
 * before it overlaps any majority after it (Ongaro's thesis, 4.1).
 *
 * <p>A node is first staged, and becomes a voter by a later entry. A roll call asks staged nodes
 * too, so it cannot miss a promotion that only the promoted node and a lost disk knew of. It votes
 * only once its own disk has the list that stages it, so its answer shows whether it may.
 *
 * <p>An even number of voters first marks the one that it will lose as leaving. Say that the voters
 * are a and b, and b is removed. The removal is Committed on a alone, as are all later writes. If a
 * then loses its disk, only the mark in b's log shows that the lost disk may have been a majority.
 */
public final class Reconfiguration {
  private final NodeId self;
  private final int protocol;
  private final int oldestProtocol;
  private final Timing timing;
  private final long term;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Followers followers;
  private final Heartbeats heartbeats;
  private final Host host;

  /** The list that is to follow the leaving mark. Null for a mark that an earlier leader made. */
  private @Nullable Membership afterLeaving;

  public Reconfiguration(
      ConsensusSettings settings,
      long term,
      ReplicatedLog log,
      Roster roster,
      Followers followers,
      Heartbeats heartbeats,
      Host host) {
    self = settings.self();
    protocol = settings.protocol();
    oldestProtocol = settings.oldestProtocol();
    timing = settings.timing();
    this.term = term;
    this.log = log;
    this.roster = roster;
    this.followers = followers;
    this.heartbeats = heartbeats;
    this.host = host;
  }

  /** Takes the steps that need no operator. */
  public void advance(long now) {
    if (log.hasOutgoingVoter()) {
      // Only a committed change is followed by another, so this tells roll calls to let it go.
      if (mayChange()) {
        List<NodeId> before = log.latestMemberships().getFirst().votersAndStaging();
        append(log.membership(), now);
        before.stream()
            .filter(node -> !log.membership().contains(node))
            .forEach(node -> roster.dismiss(node, now));
      }
      return;
    }
    Optional<NodeId> leaving = log.membership().leaving();
    if (leaving.isPresent()) {
      if (mayChange()) {
        endLeaving(leaving.get(), now);
      }
      return;
    }
    if (protocol > log.membership().protocol()) {
      markProtocol(now);
    }
    for (Progress follower : followers.all()) {
      Suffrage step =
          switch (follower.suffrage()) {
            case JOINING -> Suffrage.STAGING;
            case STAGING -> follower.durable() >= log.members().changedAt() ? Suffrage.VOTER : null;
            case VOTER, NONVOTER, LEAVING -> null;
          };
      if (step != null && follower.hasCaughtUp(now) && mayChange()) {
        append(log.membership().with(follower.node(), step), now);
        return;
      }
    }
  }

  /** Lets the marked voter go, or keeps it if the mark is stale or the others now need it. */
  private void endLeaving(NodeId leaving, long now) {
    Membership next = afterLeaving;
    afterLeaving = null;
    append(
        next != null && hasMajorityWithin(timing.lease(), next, now)
            ? next
            : log.membership().with(leaving, Suffrage.VOTER),
        now);
  }

  /**
   * Records a newer version once every member speaks it, non-voters included. The oldest version
   * that this release speaks waits for nobody: a member that lacks it is refused anyway, and the
   * leader takes no write before it.
   */
  private void markProtocol(long now) {
    int shared = protocol;
    for (Progress follower : followers.all()) {
      shared = Math.min(shared, follower.contact().protocol(now));
    }
    shared = Math.max(shared, oldestProtocol);
    if (shared > log.membership().protocol() && mayChange()) {
      host.note("moves the cluster to protocol " + shared);
      append(new Membership(log.membership().members(), shared), now);
    }
  }

  /** See {@link io.tidemark.consensus.Consensus#change}. */
  public boolean request(MemberChange change, long now) {
    if (!mayChange() || log.hasOutgoingVoter() || log.membership().leaving().isPresent()) {
      return false;
    }
    Membership next = after(change, now);
    if (!next.equals(log.membership())) {
      requireWorkingMajority(next, now);
      requireVotersToKnowOfGrowth(next);
      // One that is behind may be so for good, and no later change could be committed without it.
      if (next.voters().size() < log.membership().voters().size()
          && !hasMajorityWithin(timing.lease(), next, now)) {
        return false;
      }
      append(firstStepTo(next), now);
    }
    return true;
  }

  /** A change that makes the majority smaller begins with a mark, which the old majority holds. */
  private Membership firstStepTo(Membership next) {
    Membership present = log.membership();
    if (next.quorum() >= present.quorum()) {
      return next;
    }
    afterLeaving = next;
    NodeId leaving =
        present.voters().stream().filter(node -> !next.isVoter(node)).findAny().orElseThrow();
    return present.with(leaving, Suffrage.LEAVING);
  }

  /**
   * A predecessor's change may be missing from this log until this term has a commit, and two
   * changes in a row need share no majority. For the same reason, the lease must rest on promises
   * of the present voters.
   */
  private boolean mayChange() {
    return log.committed().term() == term
        && log.members().changedAt() <= log.committed().seqno()
        && heartbeats.leaseRestsOnPresentVoters();
  }

  private Membership after(MemberChange change, long now) {
    Membership present = log.membership();
    String name = change.name();
    Optional<NodeId> holder = present.named(name);
    NodeId successor = log.members().successorTo(name);
    return switch (change.kind()) {
      case ADD -> holder.isPresent() ? present : present.with(successor, Suffrage.NONVOTER);
      case REMOVE -> holder.map(present::without).orElse(present);
      case REPLACE -> {
        boolean votes = present.suffrageOf(require(holder, name)) != Suffrage.NONVOTER;
        yield present.with(successor, votes ? Suffrage.JOINING : Suffrage.NONVOTER);
      }
      case PROMOTE -> {
        NodeId node = require(holder, name);
        if (present.votersAndStaging().contains(node)) {
          yield present;
        }
        if (followers.all().stream().noneMatch(f -> f.node().equals(node) && f.hasCaughtUp(now))) {
          throw new IllegalStateException(name + " has not caught up");
        }
        yield present.with(node, Suffrage.STAGING);
      }
    };
  }

  private static NodeId require(Optional<NodeId> holder, String name) {
    return holder.orElseThrow(() -> new IllegalArgumentException("there is no member " + name));
  }

  private void requireWorkingMajority(Membership next, long now) {
    if (!next.isVoter(self)) {
      throw new IllegalStateException(self.name() + " leads, and must hand over first");
    }
    if (!hasMajorityWithin(timing.backlog(), next, now)) {
      throw new IllegalArgumentException(
          "too few of %s are working to make a majority".formatted(next.voters()));
    }
  }

  /**
   * A growth that lets one more disk be lost must be known to every voter. Say that a, b and c grow
   * to five while c is down. Old images of a and b are then a minority, and yet their roll call
   * with c would await no newcomer.
   */
  private void requireVotersToKnowOfGrowth(Membership next) {
    List<NodeId> seats = seatsOf(next);
    if (seats.size() % 2 == 0 || seats.size() <= seatsOf(log.membership()).size()) {
      return;
    }
    for (Progress voter : followers.all()) {
      MemberHistory known =
          log.members().truncateAfter(Math.max(voter.durable(), roster.heldBy(voter.node())));
      if (voter.isVoter() && !seats.stream().allMatch(known::knows)) {
        throw new IllegalStateException(
            "the voter %s has not caught up with the new members; start it, or remove it first"
                .formatted(voter.name()));
      }
    }
  }

  /** The voters, and those that will become voters by themselves. */
  private static List<NodeId> seatsOf(Membership list) {
    return list.members().keySet().stream()
        .filter(node -> list.suffrageOf(node) != Suffrage.NONVOTER)
        .toList();
  }

  /** Whether a majority of these voters answers, with disks that are at most so far behind. */
  private boolean hasMajorityWithin(long nanos, Membership next, long now) {
    long working =
        followers.all().stream()
            .filter(follower -> next.isVoter(follower.node()) && follower.keepsUp(nanos, now))
            .filter(follower -> follower.heardWithin(timing.lease(), now) && !follower.stalled())
            .count();
    return working + 1 >= next.quorum();
  }

  private void append(Membership next, long now) {
    if (!next.members().equals(log.membership().members())) {
      host.note("changes the members to " + next);
    }
    log.appendOwn(term, LogEntry.Kind.MEMBERS, next.encode());
    followers.takeUpMembership(now);
  }
}
