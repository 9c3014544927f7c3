package io.tidemark.consensus.contact;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Hello;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Says hello to every other member now and then, and so knows who is there, how far away, and in
 * which order they should stand.
 */
public final class Roster {
  private static final int MOST_WITHDRAWAL_DOUBLINGS = 4;

  private final ConsensusSettings settings;
  private final NodeId self;
  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Health health;
  private final Host host;
  private final RandomGenerator random;

  private @Nullable Membership listed;
  private List<Contact> others = List.of();
  private List<Contact> otherVoters = List.of();
  private long greetedAt = NEVER;
  private long asideUntil = NEVER;
  private long withdrawnUntil = NEVER;
  private int withdrawals;

  public Roster(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Health health,
      Host host,
      RandomGenerator random) {
    this.settings = settings;
    self = settings.self();
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.health = health;
    this.host = host;
    this.random = random;
  }

  /** The other members of the log's latest list, in name order. */
  public List<Contact> others() {
    takeUpMembership();
    return others;
  }

  public List<Contact> otherVoters() {
    takeUpMembership();
    return otherVoters;
  }

  @SuppressWarnings("ReferenceEquality") // It runs at every step, and an equal list does no harm.
  private void takeUpMembership() {
    Membership membership = log.membership();
    if (membership != listed) {
      listed = membership;
      others =
          membership.members().keySet().stream()
              .filter(node -> !node.name().equals(self.name()))
              .map(
                  node ->
                      Objects.requireNonNullElse(
                          find(node), new Contact(node, timing, this::others)))
              .toList();
      otherVoters = others.stream().filter(c -> membership.isVoter(c.node())).toList();
    }
  }

  private @Nullable Contact find(NodeId node) {
    return others.stream().filter(contact -> contact.node().equals(node)).findAny().orElse(null);
  }

  public void advance(long now) {
    if (now - greetedAt >= timing.hello()) {
      greetedAt = now;
      Hello hello = hello(now);
      others().forEach(contact -> host.send(contact.name(), hello));
    }
  }

  public Hello hello(long now) {
    return new Hello(state.origin(), now, state.sightings(), state.floors().proofs());
  }

  /** Brings the next hellos forward, as they have news. */
  public void greetSoon(long now) {
    if (now - greetedAt >= timing.heartbeat()) {
      greetedAt = NEVER;
    }
  }

  public void answer(Hello hello, long now) {
    host.send(hello.from().member(), report(hello.from(), hello.stamp(), now));
  }

  /** Tells a node that it has left, before its certificate is revoked and it can ask no more. */
  public void dismiss(NodeId node, long now) {
    host.send(node.name(), report(new Origin(node, 0, null), NEVER, now));
  }

  /** What this member says of itself. */
  public Report report(Origin to, long stamp, long now) {
    return new Report(
        state.origin(),
        to.boot(),
        stamp,
        now,
        host.date(),
        state.term(),
        log.last(),
        state.durable().seqno(),
        state.confirmed(),
        state.diskState(),
        health.stalled(),
        now < withdrawnUntil || health.unfitToLead() ? Contact.FAR : distanceWithPauses(now),
        (int) (health.pausedShare() * 1000),
        log.latestMemberships(),
        log.members().formerMembers(),
        host.knownMachines().stream().filter(node -> !log.members().knows(node)).sorted().toList(),
        log.members().changedAt() > 0,
        settings.region(),
        settings.protocol(),
        state.boots().isOnDisk(to),
        state.boots().before(to),
        health.stopping(),
        others().stream().filter(other -> !other.reachable(now)).map(Contact::name).toList(),
        state.jump(),
        state.sightings(),
        state.floors().proofs());
  }

  public void onReport(Report report, long now) {
    Contact contact = find(report.from().node());
    if (contact != null) {
      contact.record(report, now);
    }
  }

  /** Takes note of a node that is being ignored, because its log is of another history. */
  public void onStranger(Origin stranger) {
    Contact contact = find(stranger.node());
    if (contact != null && contact.holdsOtherHistory(stranger)) {
      host.note("ignores " + describe(contact.node()));
    }
  }

  /** A node's name, with what is known of why it is not heard. */
  public String describe(NodeId node) {
    Contact contact = find(node);
    return contact == null ? node.toString() : contact.toString();
  }

  /** Through which commit a member's latest boot is known to have held the log, or 0. */
  public long heldBy(NodeId node) {
    return state.boots().all().stream()
        .filter(sighting -> sighting.node().equals(node))
        .mapToLong(Sighting::held)
        .findAny()
        .orElse(0);
  }

  /** Members that are catching up need the log after this sequence number. */
  public long neededAfter(long now) {
    return others().stream()
        .filter(contact -> contact.advances(now) && contact.durableSeqno() >= log.base())
        .mapToLong(Contact::durableSeqno)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Lets others stand first for a while, and reports this member as badly placed for longer. One
   * that holds a backlog which its leader could not get to a majority is probably behind the same
   * slow links, which round trips do not show, and its long log would win every vote.
   */
  public void standAside(long nanos, long now) {
    asideUntil = Math.max(asideUntil, now + nanos);
    withdrawnUntil = now + timing.withdrawal();
  }

  /** Reports a slow leader as badly placed for a while, and twice as long each time. */
  public void withdraw(long now) {
    if (now >= withdrawnUntil) {
      withdrawnUntil = now + (timing.withdrawal() << withdrawals);
      withdrawals = Math.min(withdrawals + 1, MOST_WITHDRAWAL_DOUBLINGS);
    }
  }

  /** What to add to a timeout while this member is short of a processor. No lease is lengthened. */
  public long allowance(long now) {
    return health.allowance(now);
  }

  public boolean standsAside(long now) {
    return now < asideUntil;
  }

  /** How long to let better placed members go first when no leader has set an order. */
  public long turn(long now) {
    long own = health.unfitToLead() ? Contact.FAR : distanceWithPauses(now);
    return rank(self.name(), own, now) * timing.stagger() + random.nextLong(timing.stagger());
  }

  /**
   * How badly placed this member is to lead: the round trips to its nearest majority, added up,
   * with the longest counted twice. The longest is what a commit waits for; the others break ties
   * in favour of the larger region.
   */
  public long distance(long now) {
    if (!log.membership().isVoter(self)) {
      return Contact.FAR;
    }
    long[] roundTrips = otherVoters().stream().mapToLong(c -> c.roundTrip(now)).sorted().toArray();
    int needed = Membership.majorityOf(roundTrips.length + 1) - 1;
    long distance = needed == 0 ? 0 : roundTrips[needed - 1];
    for (int i = 0; i < needed; i++) {
      distance += roundTrips[i];
    }
    return Math.min(distance, Contact.FAR);
  }

  /**
   * Of two neighbours, the one whose machine runs it more steadily stands first. Only a member that
   * loses half of its time falls behind the next region.
   */
  private long distanceWithPauses(long now) {
    long pauseNanos = (long) (health.pausedShare() * timing.heartbeat());
    return Math.min(distance(now) + pauseNanos, Contact.FAR);
  }

  /** Another member's, less its pauses. If a neighbour's seems to differ, the cause is a load. */
  public long distanceOf(Contact other, long now) {
    long reported = other.distance(now);
    return other.neighbour() && reported < Contact.FAR
        ? distance(now)
        : reported - (long) (other.pausedShare() * timing.heartbeat());
  }

  /** How many of the other voters should stand before the one of this name and distance. */
  public int rank(String name, long distance, long now) {
    int rank = 0;
    for (Contact other : otherVoters()) {
      long theirs = other.distance(now);
      boolean nearer =
          theirs < distance || (theirs == distance && other.name().compareTo(name) < 0);
      if (nearer && other.reachable(now) && other.confirmed()) {
        rank++;
      }
    }
    return rank;
  }

  /** How many voters are better placed to lead than this member, and have not answered lately. */
  public int silentRivals(String leader, long since, long now) {
    long own = distanceWithPauses(now);
    return (int)
        otherVoters().stream()
            .filter(other -> !other.name().equals(leader) && !other.hasAnsweredSince(since))
            .filter(other -> other.distance(now) < own && !other.region().equals(settings.region()))
            .count();
  }

  /** Says why no election can succeed, if the hellos show it. */
  public String obstacle(long now) {
    if (others().stream().anyMatch(contact -> contact.hasDropped(self, log.last()))) {
      return "an operator: this machine has been removed or replaced";
    }
    List<String> missing =
        otherVoters().stream()
            .filter(contact -> !contact.reachable(now) || !contact.confirmed())
            .map(c -> c + (c.reachable(now) ? " is unconfirmed" : " is unreachable"))
            .toList();
    return log.membership().voters().size() - missing.size() >= log.membership().quorum()
        ? "an election"
        : "a majority of confirmed members: " + String.join(", ", missing);
  }
}
