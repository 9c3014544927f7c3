package io.tidemark.server.app;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Decides when a {@link Guard} refuses its function. An argument on which it has overrun is refused
 * alone. The whole function is refused once its slow calls have taken too much of the time of
 * threads that others share. Thread-safe.
 */
final class Suspensions {
  static final Duration FIRST = Duration.ofSeconds(30);
  private static final Duration LONGEST = Duration.ofHours(1);
  private static final int MOST_ARGUMENTS = 1000;

  /** In the long run, slow calls may take this part of one thread. */
  private static final int ONE_IN = 10;

  private record Bar(long sinceNanos, long lengthNanos) {}

  private final LongSupplier nanoClock;
  private final long mostDebtNanos;

  /** By the argument's hash, since a row may be large. */
  private final SequencedMap<Integer, Bar> bars = new LinkedHashMap<>();

  private long suspendedUntilNanos;
  private long debtNanos;
  private long debtAtNanos;

  Suspensions(Duration limit, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    mostDebtNanos = limit.toNanos() * 5 / 4; // One overrun is not enough.
    suspendedUntilNanos = nanoClock.getAsLong();
    debtAtNanos = suspendedUntilNanos;
  }

  synchronized boolean refusesAll() {
    return nanoClock.getAsLong() - suspendedUntilNanos < 0;
  }

  synchronized boolean refuses(Object argument) {
    Bar bar = bars.isEmpty() ? null : bars.get(argument.hashCode());
    return bar != null && nanoClock.getAsLong() - bar.sinceNanos < bar.lengthNanos;
  }

  synchronized void suspendAll() {
    suspendedUntilNanos = nanoClock.getAsLong() + FIRST.toNanos();
  }

  /** Each time lasts twice as long as the last. Returns false if it is suspended already. */
  synchronized boolean suspend(Object argument) {
    if (refuses(argument)) {
      return false;
    }
    Bar last = bars.remove(argument.hashCode());
    long lengthNanos =
        last == null ? FIRST.toNanos() : Math.min(2 * last.lengthNanos, LONGEST.toNanos());
    bars.put(argument.hashCode(), new Bar(nanoClock.getAsLong(), lengthNanos));
    if (bars.size() > MOST_ARGUMENTS) {
      bars.pollFirstEntry();
    }
    return true;
  }

  synchronized void charge(long slowNanos) {
    long nowNanos = nanoClock.getAsLong();
    debtNanos = Math.max(0, debtNanos - (nowNanos - debtAtNanos) / ONE_IN) + slowNanos;
    debtAtNanos = nowNanos;
    if (debtNanos > mostDebtNanos) {
      suspendAll();
    }
  }
}
