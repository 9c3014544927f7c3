package io.tidemark.replica.time;

import io.tidemark.replica.lead.EarlyDates;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The clock by which a leader dates transactions. It never goes back, so a date that is too late
 * cannot be undone, and it is therefore slow to believe a jump of the wall clocks. Thread-safe.
 *
 * <ul>
 *   <li>While the majority's wall clocks are less than a minute ahead, it shows their time.
 *   <li>If they are behind, it runs at a tenth of the true rate until they have caught up.
 *   <li>If they are further ahead, it runs 5% fast, until it has caught up or an operator {@link
 *       #advanceTo advances} it.
 *   <li>After a <em>cold start</em>, in which no node's ledger clock kept running, it steps from
 *       the last date to their time, unless that is over a week later.
 * </ul>
 *
 * Every node runs one, and {@link #hear hears} its peers', so a change of leader is no cold start.
 */
public final class LedgerClock {
  /** The longest step forward that a running clock takes by itself. */
  public static final Duration LONGEST_STEP = EarlyDates.TOLERANCE;

  /** The same after a cold start. */
  public static final Duration LONGEST_COLD_STEP = Duration.ofDays(7);

  private static final double RATE_WHEN_AHEAD = 0.1;
  private static final double RATE_WHEN_BEHIND = 1.05;

  /** The clocks that it goes by. */
  public interface Sources {
    /** The time of the majority's wall clocks. */
    long millis();

    /** The same, as far as it is certain to have come. */
    default long reachedMillis() {
      return millis();
    }

    /** How far that may be off, because the clocks have not agreed since this node started. */
    Duration doubt();

    /** This machine's own wall clock. */
    long ownMillis();

    /** This machine's monotonic clock, in nanoseconds. */
    long stamp();
  }

  private final Sources clocks;

  /** Zero until it has been read as a leader's, or has heard a peer's. */
  private double millis;

  private long readAtNanos;
  private long readAtOwnMillis;

  /** Whether the cold start is over. It lasts for as long as the wall clocks are in doubt. */
  private boolean isWarm;

  public LedgerClock(Sources clocks) {
    this.clocks = clocks;
  }

  /**
   * For the leader: the date of the next transaction.
   *
   * @param latestMillis the latest date in its log, or zero if there is none yet
   */
  public synchronized long dateAfter(long latestMillis) {
    boolean isInDoubt = !clocks.doubt().isZero();
    run();
    millis = Math.max(millis, (double) latestMillis);
    double wall = clocks.reachedMillis();
    Duration longest = isWarm ? LONGEST_STEP : LONGEST_COLD_STEP;
    if (latestMillis == 0 || (millis < wall && wall - millis <= longest.toMillis())) {
      millis = wall;
    }
    isWarm |= !isInDoubt;
    return (long) millis;
  }

  /** The time to tell peers. Empty during a cold start. */
  public synchronized OptionalLong reading() {
    run();
    return isWarm ? OptionalLong.of((long) millis) : OptionalLong.empty();
  }

  /** Why a leader with this clock would date no row now. */
  public synchronized Optional<String> refusal() {
    run();
    long wall = clocks.millis();
    return EarlyDates.causeAgainst(millis > 0 ? (long) millis : wall, wall, clocks.doubt());
  }

  /** Takes a peer's {@link #reading}. One that was held up is too early, which does no harm. */
  public synchronized void hear(long peerMillis) {
    run();
    millis = Math.max(millis, (double) peerMillis);
    isWarm = true;
  }

  /** An operator's step forward, of any length. It stops at the majority's time. */
  public synchronized void advanceTo(long vouchedMillis) {
    run();
    millis = Math.max(millis, (double) Math.min(vouchedMillis, clocks.reachedMillis()));
  }

  /** Moves on by the time that has passed since the last call. */
  private void run() {
    long nanos = clocks.stamp();
    long ownMillis = clocks.ownMillis();
    // A long pause counts only as far as both of the machine's clocks show it.
    double elapsed =
        Math.clamp(
            (nanos - readAtNanos) / 1e6,
            0,
            (double) Math.max(ownMillis - readAtOwnMillis, LONGEST_STEP.toMillis()));
    readAtNanos = nanos;
    readAtOwnMillis = ownMillis;
    if (millis > 0) {
      double wall = clocks.reachedMillis();
      millis =
          wall - (millis + elapsed) > LONGEST_STEP.toMillis()
              ? Math.min(millis + elapsed * RATE_WHEN_BEHIND, wall)
              : Math.max(millis + elapsed * RATE_WHEN_AHEAD, wall);
    }
  }
}
