package io.tidemark.server.transfer;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Chooses between the two ways to catch up: a replay of the archive's log, and a peer's copy. The
 * one that is expected to be quicker begins. It goes on for as long as, at its measured pace, it
 * will end before the other could if that began now. Thread-safe.
 *
 * <p>A way that has lost is expected to take at least twice as long as the winner, so turns get
 * ever longer, and a way that cannot end at all never keeps the other from ending.
 */
final class Race implements ReplayPace {
  /** No pace is judged sooner, and a smaller gain is not worth a change of ways. */
  private static final double SLACK_SECONDS = 30;

  /** The same, while commits may be waiting for this node. */
  private static final double URGENT_SLACK_SECONDS = 4;

  /** A way is credited with this much of its work, since its first results take longest. */
  private static final double HEAD_START = 0.05;

  private static final double LONGEST_SECONDS = Duration.ofDays(365).toSeconds();
  private static final long UNKNOWN = -1;

  private final BooleanSupplier isUrgent;
  private final LongSupplier nanoClock;
  private boolean isReplaying;

  /** How long the way that is not under way is expected to take. */
  private double rivalSeconds;

  private long beganNanos;
  private long movedNanos;
  private long leftAtFirst;
  private long left;

  /** It takes the two expected times. */
  Race(double replaySeconds, double copySeconds, BooleanSupplier isUrgent, LongSupplier nanoClock) {
    this.isUrgent = isUrgent;
    this.nanoClock = nanoClock;
    isReplaying = replaySeconds <= copySeconds;
    rivalSeconds = Math.max(replaySeconds, copySeconds);
    begin();
  }

  synchronized boolean isReplaying() {
    return isReplaying;
  }

  @Override
  public synchronized void begin() {
    beganNanos = nanoClock.getAsLong();
    movedNanos = beganNanos;
    leftAtFirst = UNKNOWN;
    left = UNKNOWN;
  }

  @Override
  public synchronized void noteLeft(long work) {
    if (work != left) {
      movedNanos = nanoClock.getAsLong();
    }
    left = work;
    leftAtFirst = Math.max(leftAtFirst, work);
  }

  @Override
  public synchronized Duration patience() {
    double slack = slackSeconds();
    double allowed = rivalSeconds + slack;
    double byPace = Math.max(slack, allowed * (done() + HEAD_START) / (1 - done()));
    double seconds =
        Math.min(byPace - secondsSince(beganNanos), allowed - secondsSince(movedNanos));
    return Duration.ofMillis((long) (1000 * Math.clamp(seconds, 0, LONGEST_SECONDS)));
  }

  boolean isLost() {
    return patience().isZero();
  }

  /** The present way has lost or failed, and the other has its turn. */
  synchronized void changeWays() {
    double measured = secondsSince(beganNanos) / (done() + HEAD_START);
    rivalSeconds = Math.max(measured, 2 * (rivalSeconds + slackSeconds()));
    isReplaying = !isReplaying;
    begin();
  }

  /** There is nothing to replay, so the copy may take any time. */
  synchronized void ruleOutReplay() {
    isReplaying = false;
    rivalSeconds = Double.POSITIVE_INFINITY;
  }

  private double slackSeconds() {
    return isUrgent.getAsBoolean() ? URGENT_SLACK_SECONDS : SLACK_SECONDS;
  }

  private double done() {
    return leftAtFirst <= 0 ? 0 : 1 - (double) left / leftAtFirst;
  }

  private double secondsSince(long nanos) {
    return (nanoClock.getAsLong() - nanos) / 1e9;
  }
}
