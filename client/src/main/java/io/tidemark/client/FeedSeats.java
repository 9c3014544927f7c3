package io.tidemark.client;

import static io.tidemark.client.AnswerTimes.detourNanos;
import static io.tidemark.client.AnswerTimes.lagNanos;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The nodes from which this client's feeds come. A feed is told to move to its {@linkplain
 * #placeFor place} at once if its node is lost or far behind. Otherwise it follows a little later,
 * unless its own node is the better one, so feeds are shared as evenly as the writes are. Belongs
 * to the loop.
 */
final class FeedSeats {
  private static final long LAG_NANOS = AnswerTimes.SURE_GAIN_NANOS / 2;

  /**
   * A feed's node is pinged after this long without a byte. Other nodes keep about two seconds of
   * the peak decoded, and a feed that comes later than that costs them a read of their log.
   */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(500);

  /** Most nodes that seem lost have only paused, and speak again within this time. */
  private static final long LOST_NANOS = MILLISECONDS.toNanos(200);

  /**
   * Writes change nodes at every stall, and a feed follows only a change that has lasted. A move
   * costs it the pages on their way and two round trips, which a busy feed is slow to make up.
   */
  private static final long APART_NANOS = MILLISECONDS.toNanos(2000);

  /** A feed does not wait for that on a node that lags by so much more. */
  private static final long URGENT_LAG_NANOS = MILLISECONDS.toNanos(500);

  private static final class Seat {
    final Link link;
    final long stayUntilNanos;

    /** Whichever side ends the seat completes this. */
    final CompletableFuture<Void> given;

    /** Since when, without a break, the feed's place has been another node. */
    long apartSinceNanos = Alarm.NEVER;

    Seat(Link link, long stayUntilNanos, CompletableFuture<Void> given) {
      this.link = link;
      this.stayUntilNanos = stayUntilNanos;
      this.given = given;
    }
  }

  private final Nodes nodes;
  private final Alarm alarm;
  private final AnswerTimes times;
  private final Predicate<Link> isFit;
  private final ToLongFunction<Link> rank;
  private final List<Seat> seats = new ArrayList<>();

  /** {@code rank} gives each node a number that this client has drawn. */
  FeedSeats(
      Nodes nodes,
      Alarm alarm,
      AnswerTimes times,
      Predicate<Link> isFit,
      ToLongFunction<Link> rank) {
    this.nodes = nodes;
    this.isFit = isFit;
    this.rank = rank;
    this.alarm = alarm;
    this.times = times;
  }

  /**
   * Completes {@code givenUp} when the feed should move. Unless its node is lost, that is not
   * within {@code stayNanos}.
   */
  void add(Link link, long stayNanos, CompletableFuture<Void> givenUp) {
    seats.add(new Seat(link, alarm.now() + stayNanos, givenUp));
  }

  /** Call it at each step. A client that only follows a feed has no other sign of a lost node. */
  void forEachQuiet(Consumer<Link> suspect) {
    for (int i = seats.size() - 1; i >= 0; i--) {
      Link link = seats.get(i).link;
      if (seats.get(i).given.isDone()) {
        seats.remove(i);
      } else if (link.isUsable()
          && !link.owesAnswer()
          && alarm.isDue(link.quietSinceNanos() + QUIET_NANOS)) {
        suspect.accept(link);
      }
    }
  }

  /**
   * The node on which a feed should open. That is the home, unless all nearer nodes are lost. The
   * home's region then has their writes besides its own, and distance costs a feed less than it
   * does a write. So the feed goes to the nearest follower of another region.
   */
  Link placeFor(Link home) {
    if (!hasNearer(home, any -> true) || hasNearer(home, isFit)) {
      return home;
    }
    return nodes.links().stream()
        .filter(link -> isFit.test(link) && !leads(link))
        .filter(link -> !link.region().equals(home.region()) && !times.isAvoided(link))
        .filter(link -> lagNanos(link) - lagNanos(home) <= LAG_NANOS)
        .min(Comparator.comparingLong(link -> link.roundTripNanos() + drawnNanos(link)))
        .orElse(home);
  }

  /** Call it at each step. */
  void follow(Link home) {
    Link place = seats.isEmpty() ? home : placeFor(home);
    for (int i = seats.size() - 1; i >= 0; i--) {
      Seat seat = seats.get(i);
      boolean isApart = !seat.link.equals(place);
      seat.apartSinceNanos = isApart ? Math.min(seat.apartSinceNanos, alarm.now()) : Alarm.NEVER;
      if (isApart && (isLost(seat.link) || shouldLeave(seat, place, home))) {
        seats.remove(i).given.complete(null);
      }
    }
  }

  private boolean isLost(Link link) {
    return link.lostSinceNanos != Alarm.NEVER && alarm.isDue(link.lostSinceNanos + LOST_NANOS);
  }

  private boolean shouldLeave(Seat seat, Link place, Link home) {
    boolean isUrgent = lostNanos(seat.link, place) > URGENT_LAG_NANOS;
    return (isUrgent || alarm.isDue(seat.apartSinceNanos + APART_NANOS))
        && isWorthAMove(seat.link, place, home)
        && alarm.isDue(seat.stayUntilNanos);
  }

  private boolean isWorthAMove(Link link, Link place, Link home) {
    if (isSlower(link, place) || (!place.equals(home) && link.region().equals(home.region()))) {
      return true;
    }
    if (isBeyond(link, place)) {
      // A home that only stands in for nearer nodes draws no feed by being near.
      return lostNanos(link, place) >= 0 && !hasNearer(home, any -> true);
    }
    return !isBeyond(place, link) && !isSlower(place, link) && !leads(place);
  }

  private boolean leads(Link link) {
    return link.name().equals(nodes.leader());
  }

  private boolean isSlower(Link one, Link other) {
    return lostNanos(one, other) > LAG_NANOS
        || (times.isAvoided(one) && !times.isAvoided(other) && lagNanos(other) <= lagNanos(one));
  }

  private static long lostNanos(Link one, Link other) {
    return lagNanos(one) - lagNanos(other) - detourNanos(one, other);
  }

  private static boolean isBeyond(Link one, Link other) {
    return detourNanos(other, one) > Balancer.NEAR_NANOS;
  }

  private boolean hasNearer(Link home, Predicate<Link> wanted) {
    for (Link link : nodes.links()) {
      if (link.roundTripNanos() > 0 && isBeyond(home, link) && wanted.test(link)) {
        return true;
      }
    }
    return false;
  }

  /** Shares all clients' feeds among the nodes that are about equally far away. */
  private long drawnNanos(Link link) {
    return Math.floorMod(rank.applyAsLong(link), 2 * Balancer.NEAR_NANOS);
  }
}
