package io.tidemark.sim;

import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Simulated time, its queue of events, and the one source of randomness. */
final class World {
  static final long MS = 1_000_000;

  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private final Tally tally = new Tally();
  private @Nullable Function<Node, Preparer> preparers;
  private long now;
  private long scheduled;

  World(long seed, @Nullable Consumer<String> trace) {
    random = new SplittableRandom(seed);
    this.trace = trace;
  }

  /** Gives each node that starts from now on other clocks and applications than the usual. */
  void prepareWith(Function<Node, Preparer> maker) {
    preparers = maker;
  }

  Optional<Preparer> preparerFor(Node node) {
    return Optional.ofNullable(preparers).map(maker -> maker.apply(node));
  }

  long now() {
    return now;
  }

  SplittableRandom random() {
    return random;
  }

  Tally tally() {
    return tally;
  }

  boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** A span of time between the two, as likely to be short as to be long on a log scale. */
  long millis(double least, double most) {
    return (long) (MS * least * Math.pow(most / least, random.nextDouble()));
  }

  void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, scheduled++, action));
  }

  void run(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs events until the condition holds, or the time is up. Says whether it holds. */
  boolean runUntil(BooleanSupplier condition, Duration limit) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().at() > end) {
        now = Math.max(now, end); // An event may itself have run the world on.
        return false;
      }
      Event event = events.remove();
      now = event.at();
      event.action().run();
    }
    return true;
  }

  boolean tracing() {
    return trace != null;
  }

  void trace(Object who, Object what) {
    if (trace != null) {
      trace.accept("%10.3f %-9s %s".formatted((double) now / MS, who, what));
    }
  }

  /** Differs between two runs that did anything differently. */
  long fingerprint() {
    return scheduled * 31 + now + random.nextLong();
  }
}
