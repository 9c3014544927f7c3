package io.tidemark.server.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Spreads the drain's work over short turns. Readers are shown it five times a second, since each
 * showing makes a layer that scans must look into. Done all at once, that much work would slow the
 * write path's threads for long enough to build up a queue (journal/even-work.md).
 */
final class DrainTurns {
  private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();
  private static final long TURN_NANOS = Duration.ofMillis(4).toNanos();

  /** Each turn begins with cold caches, so a busy drain has longer turns and not more. */
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(14).toNanos();

  private final BooleanSupplier prepare;
  private final BooleanSupplier drain;
  private final LongSupplier clock;
  private long dueNanos;
  private long busyNanos;
  private long gapNanos = PERIOD_NANOS;

  /**
   * Takes the two kinds of turn.
   *
   * @param prepare says whether the drain can still wait
   * @param drain says whether it has left some for the next
   */
  DrainTurns(BooleanSupplier prepare, BooleanSupplier drain, LongSupplier clock) {
    this.prepare = prepare;
    this.drain = drain;
    this.clock = clock;
    dueNanos = clock.getAsLong();
  }

  /** Takes a turn, and returns how many nanoseconds may pass before the next. */
  long step() {
    long startNanos = clock.getAsLong();
    boolean drains = startNanos - dueNanos >= 0 || !prepare.getAsBoolean();
    if (drains && drain.getAsBoolean()) {
      return 0;
    }
    long endNanos = clock.getAsLong();
    busyNanos += endNanos - startNanos;
    if (drains) {
      gapNanos = Math.max(LEAST_GAP_NANOS, PERIOD_NANOS / (1 + busyNanos / TURN_NANOS));
      busyNanos = 0;
      dueNanos = startNanos + PERIOD_NANOS;
    }
    return Math.max(0, Math.min(startNanos + gapNanos - endNanos, dueNanos - endNanos));
  }
}
