package io.tidemark.replica.flow;

/**
 * How many writes an identity may have unanswered, if the leader has to run them. Such a write, one
 * that lost a race or could not be run early, costs the leader many times what others do, so a
 * crowd of them would delay everybody. They wait in their own identity's queue instead.
 *
 * <p>Each such answer sets the window afresh: to the writes that were unanswered when that one
 * started, scaled by how crowded it found the leader. So a round trip's worth of bad news makes one
 * correction, and not one for each answer. A far identity then gets the rate of a near one, and a
 * backlog keeps the leader at work.
 *
 * <p>The window is for a crowd that lasts. A pulse is better off at the leader, where only the
 * calls on busy keys wait, and not all their identity's writes behind them. So each write that had
 * no queue before it earns one start beyond the window. The savings fade within seconds, and an
 * identity with a standing queue earns none.
 */
public final class RaceWindow {
  private static final int LEAST = 4;

  /** The least window also has a write for each such time in the round trip: 2,000 a second. */
  private static final double LEAST_PACE_NANOS = 500_000;

  /**
   * An identity is never held back if the leader runs fewer than one in this many of its writes.
   */
  private static final int SELDOM = 16;

  /** A core thread that is busy for less than this part of its time makes nobody wait. */
  private static final int CALM_PERCENT = 65;

  /** How busy an identity may keep it, if the leader runs half of its writes or more. */
  private static final int STORM_PERCENT = 70;

  /** A write that spent this long at the leader stood in a line, for a key or for an executor. */
  private static final double LINE_NANOS = 20_000_000;

  /** Once there is a line it is kept this long, so that it neither grows nor runs dry. */
  private static final long KEPT_LINE_NANOS = 30_000_000;

  /** On a calm leader the window is this many times its use, which bounds the next burst. */
  private static final int BURST = 4;

  private static final int LEAST_BURST = 256;

  /** A window grows by no more in a round trip, as all of the growth may stand in the line. */
  private static final int MOST_GROWTH = 1500;

  /** Over about this many answers, {@link #runShare} is an average. */
  private static final double SHARE_MEMORY = 256;

  /** Savings fade by about two thirds in this time, so they come to that long's worth of writes. */
  private static final double SAVINGS_NANOS = 2e9;

  private long answeredAtNanos;
  private double meanBusyPercent;
  private double meanHeldNanos;
  private double savedStarts;
  private long savedAtNanos;
  private double size = Double.MAX_VALUE;

  /** The share of its recent writes that the leader ran. */
  private double runShare;

  public boolean admits(int unanswered) {
    return isWithin(unanswered) || savedStarts >= 1;
  }

  /** Notes a write that starts while so many are unanswered, and whether a queue stands. */
  public void onStart(int unanswered, boolean hasQueue, long nowNanos) {
    savedStarts *= Math.clamp(1 - (nowNanos - savedAtNanos) / SAVINGS_NANOS, 0, 1);
    savedAtNanos = nowNanos;
    if (!isWithin(unanswered)) {
      savedStarts--;
    } else if (!hasQueue) {
      savedStarts++;
    }
  }

  private boolean isWithin(int unanswered) {
    return unanswered < size || runShare * SELDOM < 1;
  }

  /** Notes a write that cost the leader no run. */
  public void onPassed() {
    runShare -= runShare / SHARE_MEMORY;
  }

  /**
   * Notes a write that the leader ran.
   *
   * @param among how many of the identity's writes were unanswered when it started
   * @param busyPercent how busy the leader's core thread was when it answered
   * @param heldNanos from when the leader was known to have the write until that answer
   * @param roundTripNanos the least that any answer takes
   */
  public void onRunByLeader(
      int among, int busyPercent, long heldNanos, long roundTripNanos, long nowNanos) {
    // By time, and not by answer: the last answers of a clump always find the leader crowded,
    // though
    // it may then be idle for the rest of the round trip.
    double weight =
        Math.clamp((1.0 + nowNanos - answeredAtNanos) / (1 + roundTripNanos / 2.0), 0, 1);
    answeredAtNanos = nowNanos;
    meanBusyPercent += weight * (busyPercent - meanBusyPercent);
    meanHeldNanos += weight * (heldNanos - meanHeldNanos);
    runShare += (1 - runShare) / SHARE_MEMORY;
    double burst = Math.clamp((long) BURST * among, LEAST_BURST, among + MOST_GROWTH);
    double keepsLine =
        (double) among
            * (roundTripNanos + KEPT_LINE_NANOS)
            / Math.max(1, roundTripNanos + meanHeldNanos);
    // Room for a burst fades as a line forms, or the window would swing between the two.
    double next = Math.min(burst, keepsLine + burst * Math.max(0, 1 - meanHeldNanos / LINE_NANOS));
    if (meanBusyPercent > CALM_PERCENT) {
      // Squared, because only about half of the thread's work falls with the window.
      next = Math.min(next, among * Math.pow(allowedPercent() / meanBusyPercent, 2));
    }
    // Behind a line, the least window gives a far identity no higher rate than a near one.
    double lineNanos = Math.min(meanHeldNanos, 4 * KEPT_LINE_NANOS);
    double paceNanos = Math.max(LEAST_PACE_NANOS, lineNanos * runShare / LEAST);
    size = Math.max(Math.floor(next), LEAST + roundTripNanos / paceNanos);
  }

  /** Those who make the leader run the most are held back first. */
  private double allowedPercent() {
    return 100 - (100 - STORM_PERCENT) * Math.min(1, 2 * runShare);
  }
}
