package io.tidemark.consensus;

import static java.util.stream.Collectors.toMap;

import io.tidemark.api.TxId;
import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.history.Stop;
import io.tidemark.consensus.replication.Progress;
import io.tidemark.consensus.role.Leader;
import io.tidemark.consensus.role.RaftRole;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Membership;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.log.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it, for {@code status} and metrics. Nothing is decided from it.
 *
 * @param role {@code leader}, {@code follower}, {@code candidate}, {@code waiting} or {@code
 *     roll-call}
 * @param stalled whether this node's disk has stopped taking writes
 * @param waitingFor what keeps this node from taking its full part, or null if nothing does
 * @param spareMembers how many more voters can be lost, of those that work and reach each other;
 *     negative without a majority
 * @param members those of this node's log, in name order
 */
public record Overview(
    String role,
    long term,
    @Nullable String leader,
    boolean confirmed,
    boolean stalled,
    TxId last,
    TxId durable,
    TxId committed,
    @Nullable String waitingFor,
    int spareMembers,
    List<Member> members) {

  /**
   * One member.
   *
   * @param lag how many versions it is behind this node's log. The leader counts what is on the
   *     member's disk; others go by a report that may be a quarter of a second old
   * @param stalled whether its disk has stopped taking writes
   * @param couldLead whether it is a voter that has caught up and is warm. Only a leader knows
   * @param roundTrip the shortest of the last minutes, or null if it is not reachable
   * @param lastRoundTrip that of the last hello, load included
   */
  public record Member(
      NodeId node,
      Suffrage suffrage,
      boolean reachable,
      boolean confirmed,
      boolean stalled,
      boolean couldLead,
      long lag,
      @Nullable Duration roundTrip,
      Duration lastRoundTrip) {
    public String name() {
      return node.name();
    }

    /** Whether it can be one of a majority now. */
    public boolean counts() {
      return suffrage.votes() && reachable && confirmed && !stalled;
    }
  }

  static Overview of(
      RaftRole role, HardState state, ReplicatedLog log, Roster roster, Health health, long now) {
    Membership membership = log.membership();
    long last = log.last().seqno();
    var members = new ArrayList<Member>();
    NodeId self = state.origin().node();
    if (membership.contains(self)) {
      members.add(
          new Member(
              self,
              membership.suffrageOf(self),
              true,
              state.confirmed(),
              health.stalled(),
              role instanceof Leader,
              role instanceof Leader ? last - state.durable().seqno() : 0,
              Duration.ZERO,
              Duration.ZERO));
    }
    for (Contact contact : roster.others()) {
      Progress progress = role instanceof Leader leader ? leader.progressOf(contact.node()) : null;
      boolean reachable = contact.reachable(now);
      members.add(
          new Member(
              contact.node(),
              membership.suffrageOf(contact.node()),
              reachable,
              contact.confirmed(),
              reachable && contact.stalled(),
              progress != null && progress.couldLead(now),
              Math.max(0, last - (progress != null ? progress.durable() : contact.lastSeqno())),
              reachable ? Duration.ofNanos(contact.roundTrip(now)) : null,
              Duration.ofNanos(contact.lastRoundTrip())));
    }
    members.sort(Comparator.comparing(Member::node));
    return new Overview(
        role.name(),
        state.term(),
        role.leader(),
        state.confirmed(),
        health.stalled(),
        log.last(),
        state.durable(),
        log.committed(),
        waitingFor(role, now),
        connected(members, roster) - membership.quorum(),
        List.copyOf(members));
  }

  private static @Nullable String waitingFor(RaftRole role, long now) {
    Stop stop = role.stop();
    return stop == null || stop.kind() == Stop.Kind.MISSING
        ? role.waitingFor(now)
        : "an operator: " + stop.reason();
  }

  /**
   * How many working voters all reach each other, so that any of them could be elected by the rest.
   * Leaving out the worst connected first may find too few, but never too many.
   */
  private static int connected(List<Member> members, Roster roster) {
    var left = new ArrayList<>(members.stream().filter(Member::counts).map(Member::name).toList());
    Map<String, List<String>> unreached =
        roster.others().stream().collect(toMap(Contact::name, Contact::unreached));
    BiPredicate<String, String> misses = (a, b) -> unreached.getOrDefault(a, List.of()).contains(b);
    ToLongFunction<String> cuts =
        a -> left.stream().filter(b -> misses.test(a, b) || misses.test(b, a)).count();
    while (left.stream().anyMatch(name -> cuts.applyAsLong(name) > 0)) {
      left.remove(Collections.max(left, Comparator.comparingLong(cuts)));
    }
    return left.size();
  }
}
