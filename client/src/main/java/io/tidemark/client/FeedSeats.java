package io.tidemark.client;

import static io.tidemark.client.AnswerTimes.detourNanos;
import static io.tidemark.client.AnswerTimes.lagNanos;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The nodes from which this client's feeds come. A feed is told to move to the home if its node is
 * lost, has proved slow, lags, is farther away, or leads. It does not follow a move that only evens
 * out the followers' load. Belongs to the loop.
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

  /** Whichever side ends the seat completes {@code given}. */
  private record Seat(Link link, long stayUntilNanos, CompletableFuture<Void> given) {}

  private final Alarm alarm;
  private final AnswerTimes times;
  private final List<Seat> seats = new ArrayList<>();

  FeedSeats(Alarm alarm, AnswerTimes times) {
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
      Link link = seats.get(i).link();
      if (seats.get(i).given().isDone()) {
        seats.remove(i);
      } else if (link.isUsable()
          && !link.owesAnswer()
          && alarm.isDue(link.quietSinceNanos() + QUIET_NANOS)) {
        suspect.accept(link);
      }
    }
  }

  /** {@code isSpared} tells the node whose time every write depends on. */
  void follow(Link home, Predicate<Link> isSpared) {
    for (int i = seats.size() - 1; i >= 0; i--) {
      Seat seat = seats.get(i);
      if (!seat.link().equals(home)
          && (isLost(seat.link()) || isBetterOffAt(home, seat, isSpared))) {
        seats.remove(i).given().complete(null);
      }
    }
  }

  private boolean isLost(Link link) {
    return link.lostSinceNanos != Alarm.NEVER && alarm.isDue(link.lostSinceNanos + LOST_NANOS);
  }

  private boolean isBetterOffAt(Link home, Seat seat, Predicate<Link> isSpared) {
    return (isWorse(seat.link(), home)
            || (isSpared.test(seat.link()) && isAsGood(home, seat.link())))
        && alarm.isDue(seat.stayUntilNanos());
  }

  private boolean isAsGood(Link home, Link link) {
    return !isWorse(home, link) && detourNanos(link, home) <= Balancer.NEAR_NANOS;
  }

  private boolean isWorse(Link one, Link other) {
    long lostNanos = lagNanos(one) - lagNanos(other) - detourNanos(one, other);
    return lostNanos > LAG_NANOS
        || (lostNanos >= 0 && detourNanos(other, one) > Balancer.NEAR_NANOS)
        || (times.isAvoided(one) && !times.isAvoided(other) && lagNanos(other) <= lagNanos(one));
  }
}
