package io.tidemark.server.front.admission;

import io.tidemark.consensus.pace.Pacer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * The replies to transactions that fight over one key. Once conflicts come too fast, replies are
 * let out one at a time, far enough apart that each retry is usually alone. Losers go first:
 * otherwise winners would go on winning, and some of the rest would starve.
 */
final class Turnstile {
  static final int PER_SECOND = 200;
  static final int FREE_CONFLICTS = 20;

  private static final long SPACING_NANOS = Duration.ofSeconds(1).toNanos() / PER_SECOND;
  private static final long LONGEST_HOLD_NANOS = Duration.ofSeconds(3).toNanos();

  private record Held(Runnable reply, long sinceNanos) {}

  private final LongSupplier clock;
  private final Pacer conflicts = new Pacer(PER_SECOND, FREE_CONFLICTS, Duration.ofMillis(1));

  /** Both are bounded by the write budget, which counts a write until its reply leaves. */
  private final ArrayDeque<Held> losers = new ArrayDeque<>();

  private final ArrayDeque<Held> winners = new ArrayDeque<>();
  private boolean turning;

  Turnstile(LongSupplier clock) {
    this.clock = clock;
  }

  /** Takes a conflict's reply to run later, or returns false if it may go now. */
  synchronized boolean holdsLoser(Runnable reply, Contention.Timer timer) {
    long nowNanos = clock.getAsLong();
    if (conflicts.delayNanos(nowNanos) > 0 && !turning) {
      turning = true;
      timer.schedule(() -> turn(timer), SPACING_NANOS);
    }
    return turning && losers.add(new Held(reply, nowNanos));
  }

  synchronized boolean holdsWinner(Runnable reply) {
    return turning && winners.add(new Held(reply, clock.getAsLong()));
  }

  private synchronized void turn(Contention.Timer timer) {
    releaseOverdue(losers);
    releaseOverdue(winners);
    Held next = losers.isEmpty() ? winners.poll() : losers.poll();
    if (next != null) {
      next.reply().run();
    }
    turning = !losers.isEmpty() || !winners.isEmpty();
    if (turning) {
      timer.schedule(() -> turn(timer), SPACING_NANOS);
    }
  }

  private void releaseOverdue(ArrayDeque<Held> line) {
    while (!line.isEmpty()
        && clock.getAsLong() - line.getFirst().sinceNanos() > LONGEST_HOLD_NANOS) {
      line.removeFirst().reply().run();
    }
  }
}
