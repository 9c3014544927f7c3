package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The one measure by which a client compares nodes: how long each would take to commit a write and
 * then show it. That is a ping's trip, the node's own mean wait for a commit, the lag of its state,
 * and the way there and back once more. It does not matter why a node is slow.
 *
 * <p>The client takes a <em>look</em> about once a second, and whenever the delay at its home has
 * doubled: it pings the nodes that could be quicker. It moves with a chance that grows with the
 * gain, to which {@link RecentLooks} add. So all clients leave a sick node at once, small
 * differences even out without a stampede, and equally busy nodes keep their clients. Once all is
 * well again, each client drifts back to its own choice among equals, or every stall would leave
 * them uneven for good. See {@code journal/going-round-slow-nodes.md}.
 */
final class AnswerTimes {
  /** A gain of this much is sure to move a client, if the other node is prompt. */
  static final long SURE_GAIN_NANOS = MILLISECONDS.toNanos(50);

  /** A smaller delay or gain is noise. */
  private static final long NOISE_NANOS = MILLISECONDS.toNanos(2);

  /** A delay of this much does not wait for the next regular look. */
  private static final long URGENT_NANOS = MILLISECONDS.toNanos(15);

  /** Nearness alone counts for no more than this, so that clients come back a few at a time. */
  private static final long MOST_PULL_NANOS = MILLISECONDS.toNanos(15);

  /** The leader's time is everybody's, so it must be this much quicker than a follower. */
  private static final long LEADER_HANDICAP_NANOS = MILLISECONDS.toNanos(10);

  /** A leader that is busier than this needs its cores for what only it can do. */
  private static final int LEADER_LOAD = 75;

  /** Its clients then drift away, even to the next region. */
  private static final long BUSY_LEADER_HANDICAP_NANOS = MILLISECONDS.toNanos(100);

  /** So that a node which stays 5 ms slower loses most of its clients in about five looks. */
  private static final int LASTING_WEIGHT = 2;

  /** The chance in each look that a client returns to its favourite, if both are prompt. */
  private static final double RETURN_CHANCE = 0.25;

  private static final long MEAN_LOOK_GAP_NANOS = SECONDS.toNanos(1);
  private static final long LEAST_LOOK_GAP_NANOS = MILLISECONDS.toNanos(40);

  /** How much longer than its distance explains a pong is waited for. */
  private static final long PONG_PATIENCE_NANOS = MILLISECONDS.toNanos(60);

  /** A node that was left in haste is avoided for this long, and twice as long at each relapse. */
  private static final long FIRST_AVOIDANCE_NANOS = SECONDS.toNanos(1);

  private static final long LONGEST_AVOIDANCE_NANOS = SECONDS.toNanos(16);

  /** What is known of a node that was left is forgotten this long after its avoidance. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(32);

  /** {@code waitNanos} is what a write took there at the end, without the way. */
  private record Departure(long avoidedUntilNanos, long nextAvoidanceNanos, long waitNanos) {}

  /** What a look needs to know of the client's present choice. */
  interface Choice {
    /** Whether the node could be the home. */
    boolean isFit(Link link);

    /** Whether it is the home, or as good but for its speed. */
    boolean isPeer(Link link);

    boolean hasPeers();

    /** The peer that this client has drawn for when all are equally quick, unless it is there. */
    @Nullable Link favouriteElsewhere();

    /** Whether the home is not among the nodes that would be chosen if all were equally quick. */
    boolean isAway();

    /** Whether writes wait for a reason that may follow them, so that only lag can be compared. */
    boolean areWaitsMisleading();

    /** Whether a backlog wants a node beyond the peers. */
    boolean wantsSpare();
  }

  private final Nodes nodes;
  private final Alarm alarm;
  private final Lateness lateness;
  private final RandomGenerator random;
  private final Choice choice;
  private final Map<Link, Departure> departures = new HashMap<>();
  private final RecentLooks recent = new RecentLooks();

  /** The others that were pinged in the look that is open. */
  private final List<Link> asked = new ArrayList<>();

  private @Nullable Link watched;
  private long watchedTerm;

  /** What the watched node takes for a write when nothing queues. */
  private long leastNanos;

  private long lookedAtNanos = -LEAST_LOOK_GAP_NANOS;
  private long lookEndsAtNanos;
  private long nextLookNanos;
  private long delayAtLookNanos;

  /** Drawn once for each look, from 0 to 1. */
  private double reluctance;

  private @Nullable Link spare;

  AnswerTimes(Nodes nodes, Alarm alarm, Lateness lateness, RandomGenerator random, Choice choice) {
    this.nodes = nodes;
    this.alarm = alarm;
    this.lateness = lateness;
    this.random = random;
    this.choice = choice;
  }

  /** How far the node's state trails the watermark. It tells every session when that matters. */
  static long lagNanos(Link link) {
    return MICROSECONDS.toNanos(Integer.toUnsignedLong(link.leadership().getLagMicros()));
  }

  /** Whether the leader can serve more clients. */
  static boolean hasRoomBesideLeading(Link leader) {
    return leader.leadership().getLoad() <= LEADER_LOAD;
  }

  /** Call it at each step. Returns the node that should be the home instead, if there is one. */
  @Nullable Link quickerThan(Link home) {
    long delayNanos = delayAt(home);
    if (!asked.isEmpty()) {
      return judge(home, delayNanos);
    }
    boolean isDue =
        alarm.now() >= nextLookNanos
            && (delayNanos + handicapNanos(home) > NOISE_NANOS
                || choice.isAway()
                || choice.favouriteElsewhere() != null
                || choice.wantsSpare());
    boolean isUrgent = delayNanos > Math.max(URGENT_NANOS, 2 * delayAtLookNanos);
    if ((isDue || isUrgent) && alarm.isDue(lookedAtNanos + LEAST_LOOK_GAP_NANOS)) {
      look(home, delayNanos);
    } else if (alarm.now() >= nextLookNanos) {
      delayAtLookNanos = 0;
    }
    return null;
  }

  /**
   * The quickest node beyond the peers, if the last look found it no more delayed than the home.
   */
  @Nullable Link spare() {
    return spare;
  }

  /** Whether this client has lately left the node for being slow. */
  boolean isAvoided(Link link) {
    Departure left = departures.get(link);
    return left != null && alarm.now() < left.avoidedUntilNanos();
  }

  /** How much longer than it need the home takes, by its own word or by this client's writes. */
  private long delayAt(Link home) {
    if (!home.equals(watched) || watchedTerm != nodes.term()) {
      if (watched != null
          && watched.isOverdue()
          && !isAvoided(watched)
          && watchedTerm == nodes.term()) {
        leave(watched, false);
      }
      watched = home;
      watchedTerm = nodes.term();
      leastNanos = Long.MAX_VALUE;
      delayAtLookNanos = 0;
      asked.clear();
    }
    long reportedNanos = waitNanos(home) == 0 ? 0 : home.roundTripNanos() + waitNanos(home);
    long nanos = Math.max(reportedNanos, home.exchange().standingWaitNanos(alarm.now()));
    if (nanos > 0) {
      leastNanos = Math.min(leastNanos, nanos);
    }
    long unqueuedNanos = choice.isAway() ? leastNanos : Math.min(leastNanos, lateness.leastNanos());
    return lagNanos(home) + Math.max(0, nanos - unqueuedNanos);
  }

  private void look(Link home, long delayNanos) {
    lookedAtNanos = alarm.now();
    lookEndsAtNanos = 0;
    nextLookNanos = alarm.now() + random.nextLong(2 * MEAN_LOOK_GAP_NANOS);
    delayAtLookNanos = delayNanos;
    reluctance = random.nextDouble();
    departures.values().removeIf(left -> alarm.now() - left.avoidedUntilNanos() > MEMORY_NANOS);
    for (Link link : nodes.links()) {
      boolean mayReturn = mayReturnTo(link);
      // The leader's handicap depends on its load, which only its pong can tell.
      long leastExtraNanos =
          detourNanos(home, link) + Math.min(handicapNanos(link), LEADER_HANDICAP_NANOS);
      boolean couldWin = leastExtraNanos < delayNanos + handicapNanos(home) + NOISE_NANOS;
      boolean isNearer = detourNanos(link, home) > NOISE_NANOS;
      if (!link.equals(home)
          && choice.isFit(link)
          && (couldWin || mayReturn || (choice.isAway() && isNearer) || choice.wantsSpare())) {
        asked.add(link);
        link.ping();
        lookEndsAtNanos =
            Math.max(lookEndsAtNanos, alarm.now() + link.roundTripNanos() + PONG_PATIENCE_NANOS);
      }
    }
    if (!asked.isEmpty()) {
      home.ping();
    }
  }

  /** A near node that is good enough need not wait for the far ones' pongs. */
  private @Nullable Link judge(Link home, long delayNanos) {
    boolean isOver =
        (hasAnswered(home) && asked.stream().allMatch(this::hasAnswered))
            || alarm.isDue(lookEndsAtNanos);
    Link quickest = quickest(home, isOver, link -> isWorthAMove(home, link, delayNanos));
    if (isOver) {
      Link beyond = quickest(home, true, link -> !choice.isPeer(link) && !link.isFull());
      boolean helps =
          beyond != null
              && waitNanos(beyond) + lagNanos(beyond)
                  <= waitNanos(home) + lagNanos(home) + detourNanos(home, beyond);
      spare = helps ? beyond : null;
    }
    if (quickest != null || isOver) {
      remember(home);
      asked.clear();
    }
    if (quickest != null) {
      leave(home, Math.min(gainNanos(home, quickest), delayNanos) > URGENT_NANOS);
    }
    return quickest;
  }

  /**
   * Only what was measured is remembered. A node without writes counts as waiting like the home.
   */
  private void remember(Link home) {
    Map<Link, Long> times = new HashMap<>();
    for (Link link : nodes.links()) {
      if (hasAnswered(link) && areNeighbours(home, link)) {
        boolean isTimed = waitNanos(link) > 0 && waitNanos(home) > 0;
        times.put(link, link.lastTripNanos() + waitNanos(isTimed ? link : home));
      }
    }
    if (times.size() > 1 && hasAnswered(home) && !choice.areWaitsMisleading()) {
      recent.add(times);
    }
  }

  private static boolean areNeighbours(Link one, Link other) {
    return Math.abs(one.roundTripNanos() - other.roundTripNanos()) < Balancer.NEAR_NANOS;
  }

  /** A difference that has lasted counts for more than one that a single look has found. */
  private long lastingGainNanos(Link home, Link other) {
    return areNeighbours(home, other) ? LASTING_WEIGHT * recent.gainNanos(home, other) : 0;
  }

  private @Nullable Link quickest(Link home, boolean isOver, Predicate<Link> wanted) {
    Link quickest = null;
    long leastTimeNanos = Long.MAX_VALUE;
    for (Link link : asked) {
      boolean mayTakeMore =
          !leads(link) || (hasRoomBesideLeading(link) && (isOver || waitNanos(link) > 0));
      if (hasAnswered(link) && choice.isFit(link) && mayTakeMore && wanted.test(link)) {
        long nanos = answerNanos(link, home) - lastingGainNanos(home, link);
        quickest = nanos < leastTimeNanos ? link : quickest;
        leastTimeNanos = Math.min(leastTimeNanos, nanos);
      }
    }
    return quickest;
  }

  private boolean isWorthAMove(Link home, Link other, long delayNanos) {
    // A node that commits nothing reports no wait, just as an idle one does.
    boolean seemsToCommit = waitNanos(other) > 0 || other.writesShunnedNanos == 0;
    long gainNanos = gainNanos(home, other);
    long lastingNanos = lastingGainNanos(home, other);
    if (mayReturnTo(other) && seemsToCommit && gainNanos + lastingNanos > -NOISE_NANOS / 2) {
      return true;
    }
    long pullNanos = isAvoided(other) ? -URGENT_NANOS : MOST_PULL_NANOS;
    // Between two nodes that both have a queue, only a share of the difference moves.
    long othersDelayNanos = delayNanos - gainNanos - 2 * detourNanos(home, other);
    return Math.min(gainNanos + (gainNanos > 0 ? lastingNanos : 0), delayNanos + pullNanos)
        > NOISE_NANOS + reluctance * Math.max(SURE_GAIN_NANOS, 4 * othersDelayNanos);
  }

  private boolean mayReturnTo(Link link) {
    return reluctance < RETURN_CHANCE
        && delayAtLookNanos < URGENT_NANOS
        && link.equals(choice.favouriteElsewhere())
        && !isAvoided(link);
  }

  private long gainNanos(Link home, Link other) {
    return choice.areWaitsMisleading()
        ? lagNanos(home) - lagNanos(other) - 2 * detourNanos(home, other) - handicapNanos(other)
        : answerNanosAtHome(home, other) - answerNanos(other, home);
  }

  private void leave(Link link, boolean inHaste) {
    Departure last = departures.get(link);
    long nanos = last == null ? FIRST_AVOIDANCE_NANOS : last.nextAvoidanceNanos();
    long waitNanos = Math.max(waitNanos(link), ownWaitNanos(link));
    departures.put(
        link,
        new Departure(
            alarm.now() + (inHaste ? nanos : 0),
            inHaste ? Math.min(2 * nanos, LONGEST_AVOIDANCE_NANOS) : nanos,
            link.isOverdue() ? Math.max(waitNanos, lateness.timeoutNanos()) : waitNanos));
  }

  /**
   * Identities take turns on a node, so its mean may be far above what this client's writes take.
   */
  private long answerNanosAtHome(Link home, Link other) {
    long waitNanos = waitNanos(home);
    if (waitNanos == 0) {
      // This client's calls may be slow anywhere, so they count only against a node that is timed.
      waitNanos =
          Math.max(unqueuedWaitNanos(home, home), waitNanos(other) == 0 ? 0 : ownWaitNanos(home));
    }
    long tripNanos = hasAnswered(home) ? home.lastTripNanos() : alarm.now() - lookedAtNanos;
    long ownNanos = home.exchange().longestWaitNanos(alarm.now());
    long mostNanos = ownNanos == 0 ? Long.MAX_VALUE : ownNanos + NOISE_NANOS;
    return Math.min(tripNanos + waitNanos, mostNanos) + readNanos(home);
  }

  private long answerNanos(Link link, Link home) {
    long waitNanos = waitNanos(link) > 0 ? waitNanos(link) : presumedWaitNanos(link, home);
    return link.lastTripNanos() + waitNanos + readNanos(link);
  }

  /**
   * For a node that has too few writes to tell. One that this client has lately left is presumed to
   * be as slow as it was then, or a lone client would go round a cluster that is slow as a whole.
   */
  private long presumedWaitNanos(Link link, Link home) {
    Departure left = departures.get(link);
    long knownNanos = leads(link) ? leastWaitOfFollowers() : 0;
    if (left != null) {
      // But no slower than the home is now, as the cause may have been common to all, and be over.
      knownNanos = Math.min(left.waitNanos(), Math.max(waitNanos(home), ownWaitNanos(home)));
    }
    return Math.max(knownNanos, unqueuedWaitNanos(link, home));
  }

  private long ownWaitNanos(Link link) {
    return Math.max(0, link.exchange().standingWaitNanos(alarm.now()) - link.roundTripNanos());
  }

  private long readNanos(Link link) {
    return lagNanos(link) + link.roundTripNanos() + handicapNanos(link);
  }

  /** A node without writes is presumed to have no queue, and to lie no nearer to the leader. */
  private long unqueuedWaitNanos(Link link, Link home) {
    return Math.max(0, Math.min(leastNanos, lateness.leastNanos()) - home.roundTripNanos())
        + detourNanos(home, link);
  }

  /** A leader without writes of its own may itself be why all the followers wait. */
  private long leastWaitOfFollowers() {
    return asked.stream()
        .filter(this::hasAnswered)
        .mapToLong(AnswerTimes::waitNanos)
        .filter(nanos -> nanos > 0)
        .min()
        .orElse(0);
  }

  private long handicapNanos(Link link) {
    if (!leads(link)) {
      return 0;
    }
    if (choice.isAway() || !choice.isPeer(link)) {
      return hasRoomBesideLeading(link) ? LEADER_HANDICAP_NANOS : BUSY_LEADER_HANDICAP_NANOS;
    }
    // A leader that is alone in its region has always served it.
    return hasRoomBesideLeading(link) || !choice.hasPeers() ? 0 : BUSY_LEADER_HANDICAP_NANOS;
  }

  private boolean leads(Link link) {
    return link.name().equals(nodes.leader());
  }

  private boolean hasAnswered(Link link) {
    return link.hasAnsweredPingSince(lookedAtNanos);
  }

  private static long waitNanos(Link link) {
    return MICROSECONDS.toNanos(Integer.toUnsignedLong(link.leadership().getWaitMicros()));
  }

  /** How much farther away the other node is, or zero. */
  static long detourNanos(Link from, Link to) {
    return Math.max(0, to.roundTripNanos() - from.roundTripNanos());
  }
}
