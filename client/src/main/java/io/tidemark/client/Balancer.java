package io.tidemark.client;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.wire.v1.Leadership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for each operation. The client keeps to one, its <em>home</em>, so that its
 * calls share messages. At first that is a near follower if there is one, which spares the leader.
 * From there it moves to whichever node {@link AnswerTimes} finds quicker.
 */
final class Balancer implements AnswerTimes.Choice {
  /** Differences in distance below this are noise. */
  static final long NEAR_NANOS = MILLISECONDS.toNanos(4);

  private static final long SHUN_NANOS = SECONDS.toNanos(1);

  /** A node that goes on failing writes, while others commit, is shunned so many times longer. */
  private static final int SHUN_GROWTH = 6;

  private static final long LONGEST_SHUN_NANOS = SECONDS.toNanos(216);

  /** How long a call that wants a certain node waits for the client's first dial of it. */
  private static final long FIRST_DIAL_NANOS = MILLISECONDS.toNanos(1500);

  /** How long the first node to greet is left unused, in case the next says that it is revoked. */
  private static final long SECOND_NODE_NANOS = SECONDS.toNanos(1);

  /** Longer than an election, through which a node keeps what it holds. */
  private static final long LEADERLESS_NANOS = SECONDS.toNanos(1);

  /** A node that has lost its leader is expected to have another within this time. */
  private static final long ELECTION_NANOS = MILLISECONDS.toNanos(400);

  /** After an election, nodes get this long to work off what they held through it. */
  private static final long CATCH_UP_NANOS = SECONDS.toNanos(3);

  /** A node that has been passed over for longer than this may have restarted. */
  private static final long SETTLED_NANOS = SECONDS.toNanos(2);

  /** A client counts as having a backlog until its writes have found room for this long. */
  private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A home that is overdue for longer than this is left. Shorter lateness is mostly the leader's or
   * this machine's, and moving for it would shuffle the clients faster than looks can sort them.
   */
  private static final long STAND_IN_NANOS = MILLISECONDS.toNanos(200);

  /** Fewer unanswered writes than this are no backlog, and are better off sharing messages. */
  private static final int SPREAD_WRITES = 32;

  /** Below this a node's lack of credit is not for lack of cores, so a farther one cannot help. */
  private static final int HIGH_LOAD = 40;

  final FeedSeats feedSeats;

  private final Nodes nodes;
  private final SecondOpinions secondOpinions;
  private final String region;
  private final Alarm alarm;
  private final Lateness lateness;
  private final RandomGenerator random;
  private final AnswerTimes times;
  private final Predicate<Link> inTouch = this::isInTouch;
  private final Predicate<Link> unshunned = this::isUnshunned;
  private final Predicate<Link> follower = this::isFollower;
  private final Predicate<Link> inRegion = this::isInRegion;

  /** The nodes that are as good as each other but for their speed. */
  private final List<Link> best = new ArrayList<>();

  private @Nullable Link home;

  /** Ranks equal nodes for this client, so that all clients together share them evenly. */
  private int lot;

  private @Nullable Link favourite;

  /** Takes the home's new work while its answers are overdue, and others' are not. */
  private @Nullable Link standIn;

  private long standInSinceNanos;

  private long firstGreetedAtNanos = Alarm.NEVER;
  private boolean heardEnough;
  private int choices;
  private boolean used;

  /** Whether all near nodes have a backlog, so that writes go where the fewest are waiting. */
  private boolean spreads;

  /** The term in which the home was found or kept at a node that is not among the nearest. */
  private long awayInTerm = -1;

  /** The term of the last choice, and when one last had to find another home. */
  private long chosenInTerm;

  private long drawnAtNanos;
  private long creditLackedAtNanos = -BACKLOG_NANOS;
  private long spareWantedAtNanos = -BACKLOG_NANOS;

  Balancer(
      Nodes nodes,
      SecondOpinions secondOpinions,
      String region,
      Alarm alarm,
      Lateness lateness,
      RandomGenerator random) {
    this.nodes = nodes;
    this.secondOpinions = secondOpinions;
    this.region = region;
    this.alarm = alarm;
    this.lateness = lateness;
    this.random = random;
    times = new AnswerTimes(nodes, alarm, lateness, random, this);
    feedSeats = new FeedSeats(nodes, alarm, times, this::isFit, this::rank);
  }

  /** Chooses the home anew. Call it whenever a link has changed, before asking for one. */
  void choose() {
    if (sitsOutElection()) {
      best.removeIf(link -> !link.isUsable());
      standIn = best.contains(standIn) ? standIn : null;
      return;
    }
    Link formerStandIn = standIn;
    standIn = null;
    collectUsable(best);
    if (!heardEnough && !best.isEmpty()) {
      firstGreetedAtNanos = Math.min(firstGreetedAtNanos, alarm.now());
      heardEnough =
          best.stream().map(Link::name).distinct().count() > 1
              || (nodes.links().stream().noneMatch(Link::isUntried) && !secondOpinions.areAwaited())
              || alarm.isDue(firstGreetedAtNanos + SECOND_NODE_NANOS);
    }
    narrow(best, inTouch);
    // A near follower that falters is likely to be overloaded, and its load would sink the leader.
    if (hasFollowerInRegion()) {
      narrow(best, follower);
    }
    narrowByDistance(best, link -> link.refusesWritesUntilNanos);
    narrow(best, follower);
    if (best.isEmpty()) {
      home = null;
      return;
    }
    // The first node to connect is the same for most clients, so they draw again as others join.
    boolean starting = alarm.now() < FIRST_DIAL_NANOS || !used;
    boolean joining = starting && (best.size() > choices || (home != null && !isFollower(home)));
    choices = best.size();
    dropLaggards();
    addLeaderToLoneFollower();
    dropLaggards(); // The lone follower may itself lag behind the leader.
    // Better placed nodes that return after long are cold, so only looks lead back to them.
    boolean isSettled =
        !starting && chosenInTerm == nodes.term() && alarm.now() - drawnAtNanos > SETTLED_NANOS;
    chosenInTerm = nodes.term();
    if ((isSettled || awayInTerm == nodes.term())
        && home != null
        && isFit(home)
        && !best.contains(home)) {
      awayInTerm = nodes.term();
      joining = false;
      collectPeersOf(home);
    } else {
      awayInTerm = -1;
    }
    // If all are overdue then the cluster is slow, and moving would gain nothing. After an election
    // all are, and the first to answer again would get the whole region's clients.
    boolean wasBest = best.contains(home);
    spreads = isCatchingUp() || !narrow(best, link -> !link.isOverdue());
    if (wasBest && !best.contains(home) && !joining) {
      standInSinceNanos = formerStandIn == null ? alarm.now() : standInSinceNanos;
      standIn = best.contains(formerStandIn) ? formerStandIn : highestRanked();
      return;
    }
    if (home == null || joining || !best.contains(home)) {
      drawnAtNanos = alarm.now();
      lot = starting ? random.nextInt() : lot;
      int drawn = starting ? best.indexOf(highestRanked()) : random.nextInt(best.size());
      // A node that has only led so far has not compiled the code that serves clients.
      boolean isCold = isCatchingUp() && best.get(drawn).name().equals(nodes.formerLeader());
      home = best.get((drawn + (isCold ? 1 : 0)) % best.size());
      home = isFollower(home) ? home : best.get(0);
    }
    favourite = highestRanked();
  }

  private Link highestRanked() {
    return Collections.max(
        best, Comparator.comparing(this::isFollower).thenComparingLong(this::rank));
  }

  private long rank(Link link) {
    return new SplittableRandom((long) lot + link.name().hashCode()).nextLong();
  }

  /** The home stays a choice, as only a look tells whether it is better to leave it. */
  private void dropLaggards() {
    long leastNanos = best.stream().mapToLong(AnswerTimes::lagNanos).min().orElse(0);
    narrow(best, link -> link.equals(home) || !lagsBehind(link, leastNanos));
  }

  private static boolean lagsBehind(Link link, long othersLagNanos) {
    return AnswerTimes.lagNanos(link) > 2 * othersLagNanos + AnswerTimes.SURE_GAIN_NANOS / 2;
  }

  private void collectPeersOf(Link away) {
    collectUsable(best);
    narrow(
        best,
        link ->
            link.equals(away)
                || (isFit(link)
                    && isFollower(link)
                    && !times.isAvoided(link)
                    && link.region().equals(away.region())));
    dropLaggards();
  }

  /**
   * Whether writes are to go on to the same nodes, which hold them until there is a leader. If they
   * waited here, they would all go to the first node with news.
   */
  private boolean sitsOutElection() {
    return home != null
        && home.isUsable()
        && (isElecting(home) || (spreads && best.stream().anyMatch(this::isElecting)));
  }

  /**
   * Whether the node's answers stopped, and it has just lost its leader. Any node that still names
   * that leader is then likely to be late with the news, or to be the lost leader itself.
   */
  private boolean isElecting(Link link) {
    return link.isUsable()
        && link.isOverdue()
        && link.leaderlessSinceNanos() != Alarm.NEVER
        && !alarm.isDue(link.leaderlessSinceNanos() + ELECTION_NANOS);
  }

  /** Whether the leader has only just changed, so that any node has an excuse for being late. */
  boolean isCatchingUp() {
    return nodes.hasChangedLeader() && !alarm.isDue(nodes.electedAtNanos() + CATCH_UP_NANOS);
  }

  /**
   * One follower cannot serve a region that was sized for two. So the leader, if it is that
   * follower's only neighbour, keeps the clients that it had and is a choice for the others while
   * it has room.
   */
  private void addLeaderToLoneFollower() {
    Link lone = best.get(0);
    Link leader = nodes.named(nodes.leader());
    if (best.size() > 1 || !isFollower(lone) || leader == null) {
      return;
    }
    List<Link> neighbours =
        nodes.links().stream()
            .filter(link -> link.region().equals(lone.region()) && !link.equals(lone))
            .filter(link -> link.isConnected() && (link.equals(leader) || isInTouch(link)))
            .filter(link -> link.equals(leader) || !lagsBehind(link, AnswerTimes.lagNanos(lone)))
            .toList();
    if (neighbours.equals(List.of(leader))
        && isFit(leader)
        && (leader.equals(home) || AnswerTimes.hasRoomBesideLeading(leader))) {
      best.add(leader);
    }
  }

  /** Call it at each step. Says whether the home has moved, so that the choice must be renewed. */
  boolean rebalance() {
    if (home == null || !home.isUsable() || !heardEnough) {
      return false;
    }
    boolean staysLate = standIn != null && alarm.now() - standInSinceNanos > STAND_IN_NANOS;
    Link quicker = staysLate ? standIn : times.quickerThan(home);
    if (quicker != null) {
      awayInTerm = isAway() || !best.contains(quicker) ? nodes.term() : -1;
      home = quicker;
      standIn = null;
      used = true;
    }
    feedSeats.follow(home);
    return quicker != null;
  }

  @Override
  public boolean isFit(Link link) {
    return link.isUsable() && isInTouch(link) && alarm.isDue(link.refusesWritesUntilNanos);
  }

  @Override
  public boolean isPeer(Link link) {
    return best.contains(link);
  }

  @Override
  public @Nullable Link favouriteElsewhere() {
    return home == null || home.equals(favourite) || !isFollower(home) || areWaitsMisleading()
        ? null
        : favourite;
  }

  @Override
  public boolean hasPeers() {
    return best.size() > 1;
  }

  @Override
  public boolean isAway() {
    return awayInTerm >= 0;
  }

  /** They are if the leader is new or silent, or if the queue at the home is this client's own. */
  @Override
  public boolean areWaitsMisleading() {
    return spreads || alarm.now() - creditLackedAtNanos < BACKLOG_NANOS;
  }

  @Override
  public boolean wantsSpare() {
    return alarm.now() - spareWantedAtNanos < BACKLOG_NANOS;
  }

  /** The link for the next write, or null if it has to wait. */
  @Nullable Link forWrite() {
    if (!heardEnough || home == null || !(isInTouch(home) || sitsOutElection())) {
      return null;
    }
    used = true;
    Link link = spreads ? leastBurdened(home) : requireNonNullElse(standIn, home);
    Link detour = isCatchingUp() ? roundBacklogAt(link) : null;
    if (detour != null) {
      return detour;
    }
    if (!link.exchange().hasCredit()) {
      creditLackedAtNanos = alarm.now();
    }
    for (int i = 0; i < best.size() && !hasRoom(link); i++) {
      link = best.get(i);
    }
    if (!hasRoom(link)) {
      return home.leadership().getLoad() < HIGH_LOAD ? null : overflow();
    }
    return link.exchange().isReady() ? link : null;
  }

  /**
   * A node, near or far, on which this client's writes wait clearly less, if there is one. A lost
   * leader's region has a machine fewer and the most to catch up on, so it needs the others' help.
   * Looks cannot tell that, since what nodes report of their waits is then out of date.
   */
  private @Nullable Link roundBacklogAt(Link near) {
    Link quickest = null;
    long leastNanos = near.exchange().oldestWaitNanos(alarm.now()) - AnswerTimes.SURE_GAIN_NANOS;
    for (Link link : nodes.links()) {
      boolean mayTake =
          best.contains(link)
              ? hasRoom(link) && link.exchange().isReady()
              : isFollower(link) && takesDetour(link);
      // A node that has not heard of the election may have been lost with the leader.
      if (mayTake && link.leadership().getTerm() >= nodes.term()) {
        long nanos =
            Math.max(link.exchange().oldestWaitNanos(alarm.now()), lateness.leastNanos())
                + AnswerTimes.lagNanos(link)
                + 2 * AnswerTimes.detourNanos(near, link);
        quickest = nanos < leastNanos ? link : quickest;
        leastNanos = Math.min(leastNanos, nanos);
      }
    }
    return quickest;
  }

  /** A large bank's backlog would otherwise lie on one node, while its neighbour had finished. */
  private Link leastBurdened(Link first) {
    Link least = first;
    for (Link link : best) {
      if (link.exchange().outstanding.writes() + SPREAD_WRITES
          < least.exchange().outstanding.writes()) {
        least = link;
      }
    }
    return least;
  }

  /**
   * Credit is in bytes, and on a node that cannot keep up it buys seconds in a queue. Writes are
   * better off here, from where they can go to whichever node has room first.
   */
  private boolean hasRoom(Link link) {
    return link.exchange().hasCredit()
        && (!link.isFull() || !link.exchange().hasQueue(lateness, alarm));
  }

  /** A detour costs a write less than a backlog does, which no one node could take. */
  private @Nullable Link overflow() {
    spareWantedAtNanos = alarm.now();
    Link spare = times.spare();
    return spare != null && takesDetour(spare) ? spare : null;
  }

  private boolean takesDetour(Link link) {
    return isFit(link)
        && !link.isFull()
        && hasRoom(link)
        && link.exchange().hasRoomForDetour()
        && link.exchange().isReady();
  }

  /** Whether a node would take a write but for its credit. */
  boolean hasWriter() {
    return heardEnough && home != null && isInTouch(home);
  }

  /** The link for anything but a write, or null if it has to wait. */
  @Nullable Link pick(Route route) {
    String wanted = route.kind() == Route.Kind.LEADER ? nodes.leader() : route.node();
    Link named = wanted.isEmpty() ? null : nodes.named(wanted);
    if (route.kind() == Route.Kind.ONLY) {
      return named != null && named.isUsable() ? named : null;
    }
    if (!heardEnough) {
      return null;
    }
    if (named != null && named.isUsable() && isUnshunned(named)) {
      return named;
    }
    if (named != null && isAwaited(named)) {
      return null;
    }
    used = true;
    Link own = standIn == null ? home : standIn;
    Link usual = own != null && route.kind() == Route.Kind.FEED ? feedSeats.placeFor(own) : own;
    return usual != null && isUnshunned(usual) && !route.avoid().contains(usual.name())
        ? usual
        : nearby(route);
  }

  /** Unlike the home, this may be a node that is cut off, which still has committed data. */
  private @Nullable Link nearby(Route route) {
    Predicate<Link> allowed = link -> !route.avoid().contains(link.name());
    List<Link> links = new ArrayList<>();
    collectUsable(links);
    if (links.stream().noneMatch(allowed) && nodes.links().stream().anyMatch(this::isAwaited)) {
      return null;
    }
    narrow(links, allowed);
    narrow(links, unshunned);
    narrow(links, inTouch);
    narrow(links, link -> !lagsBehind(link, home == null ? 0 : AnswerTimes.lagNanos(home)));
    narrowByDistance(links, link -> link.shunnedUntilNanos);
    narrow(links, follower);
    return links.isEmpty() ? null : links.get(0);
  }

  /**
   * Prefers other nodes for a moment, because this one could not answer. A refused read moves no
   * writes: around an election every node refuses current reads, and the last to stop would lose
   * all of its clients.
   */
  void shun(Link link, Operation<?> refused) {
    link.shunnedUntilNanos = alarm.now() + SHUN_NANOS;
    if (!refused.isWrite()) {
      return;
    }
    if (!lateness.hasAnsweredLately(alarm.now()) || link.writesShunnedNanos == 0) {
      link.writesShunnedNanos = SHUN_NANOS;
    } else if (alarm.now() >= link.refusesWritesUntilNanos) {
      link.writesShunnedNanos = Math.min(SHUN_GROWTH * link.writesShunnedNanos, LONGEST_SHUN_NANOS);
    }
    link.refusesWritesUntilNanos = alarm.now() + link.writesShunnedNanos;
  }

  /** Whether the node has lost the leader that others have, so that what it holds is stranded. */
  boolean isStranded(Link link) {
    if (!link.isUsable() || isInTouch(link) || isElecting(link) || !hasWriter()) {
      return false;
    }
    return link.leadership().getTerm() < nodes.term()
        ? hasMissedElection(link)
        : link.leaderlessSinceNanos() != Alarm.NEVER
            && alarm.isDue(link.leaderlessSinceNanos() + LEADERLESS_NANOS);
  }

  /** Whether the node names the newest leader, or can be expected to in a moment. */
  boolean isInTouch(Link link) {
    Leadership said = link.leadership();
    return !said.getLeader().isEmpty()
        && !mayBeLost(link)
        && (said.getTerm() >= nodes.term() || !hasMissedElection(link));
  }

  /** Whether this is the leader, and has not spoken since one of its followers gave it up. */
  private boolean mayBeLost(Link link) {
    return !link.equals(home)
        && link.leadership().getLeader().equals(link.name())
        && nodes.links().stream()
            .mapToLong(Link::leaderlessSinceNanos)
            .anyMatch(since -> since != Alarm.NEVER && since > link.leadershipAtNanos());
  }

  /** A follower gets the usual time to hear the news. A leader that lacks it is surely cut off. */
  private boolean hasMissedElection(Link link) {
    return link.leadership().getLeader().equals(link.name())
        || alarm.isDue(nodes.electedAtNanos() + lateness.timeoutNanos());
  }

  /** Keeps the nearest of those that are not shunned, or the one that was shunned longest ago. */
  private void narrowByDistance(List<Link> links, ToLongFunction<Link> shunnedUntil) {
    if (!narrow(links, link -> alarm.isDue(shunnedUntil.applyAsLong(link))) && !links.isEmpty()) {
      links.sort(Comparator.comparingLong(shunnedUntil));
      links.subList(1, links.size()).clear();
    } else if (!narrow(links, inRegion)) {
      narrow(links, link -> link.roundTripNanos() > 0);
      long nearestNanos = links.stream().mapToLong(Link::roundTripNanos).min().orElse(0);
      narrow(links, link -> link.roundTripNanos() <= nearestNanos + NEAR_NANOS);
    }
  }

  private boolean hasFollowerInRegion() {
    for (Link link : nodes.links()) {
      if (link.isConnected() && isFollower(link) && isInRegion(link)) {
        return true;
      }
    }
    return false;
  }

  private void collectUsable(List<Link> usable) {
    usable.clear();
    for (Link link : nodes.links()) {
      if (link.isUsable()) {
        usable.add(link);
      }
    }
  }

  /** Keeps the links that match, unless none does. Says whether any did. */
  @CanIgnoreReturnValue
  private static boolean narrow(List<Link> links, Predicate<Link> matches) {
    int kept = 0;
    for (int i = 0; i < links.size(); i++) {
      if (matches.test(links.get(i))) {
        links.set(kept++, links.get(i));
      }
    }
    while (kept > 0 && links.size() > kept) {
      links.remove(links.size() - 1);
    }
    return kept > 0;
  }

  private boolean isAwaited(Link link) {
    return link.isUntried() && !alarm.isDue(FIRST_DIAL_NANOS);
  }

  private boolean isUnshunned(Link link) {
    return alarm.isDue(link.shunnedUntilNanos);
  }

  private boolean isFollower(Link link) {
    return !link.name().equals(nodes.leader());
  }

  private boolean isInRegion(Link link) {
    return link.region().equals(region);
  }
}
