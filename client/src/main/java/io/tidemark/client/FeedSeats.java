package io.tidemark.client;

import static io.tidemark.client.AnswerTimes.detourNanos;
import static io.tidemark.client.AnswerTimes.lagNanos;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The nodes from which this client's feeds come. A feed is told to move to the home if its node has
 * proved slow, lags, is farther away, or leads. It does not follow a move that only evens out the
 * followers' load. Belongs to the loop.
 */
final class FeedSeats {
  private static final long LAG_NANOS = AnswerTimes.SURE_GAIN_NANOS / 2;

  /** Whichever side ends the seat completes {@code given}. */
  private record Seat(Link link, long stayUntilNanos, CompletableFuture<Void> given) {}

  private final Alarm alarm;
  private final AnswerTimes times;
  private final List<Seat> seats = new ArrayList<>();

  FeedSeats(Alarm alarm, AnswerTimes times) {
    this.alarm = alarm;
    this.times = times;
  }

  /** Completes {@code givenUp} when the feed should move, but not within {@code stayNanos}. */
  void add(Link link, long stayNanos, CompletableFuture<Void> givenUp) {
    seats.removeIf(seat -> seat.given().isDone());
    seats.add(new Seat(link, alarm.now() + stayNanos, givenUp));
  }

  /** {@code isSpared} tells the node whose time every write depends on. */
  void follow(Link home, Predicate<Link> isSpared) {
    for (int i = seats.size() - 1; i >= 0; i--) {
      Seat seat = seats.get(i);
      if (!seat.link().equals(home)
          && (isWorse(seat.link(), home)
              || (isSpared.test(seat.link()) && isAsGood(home, seat.link())))
          && alarm.isDue(seat.stayUntilNanos())) {
        seats.remove(i).given().complete(null);
      }
    }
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
