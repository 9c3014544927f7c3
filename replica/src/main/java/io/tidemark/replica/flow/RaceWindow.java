package io.tidemark.replica.flow;

/**
 * How many writes an identity may have unanswered, if the leader has to run them. Such a write, one
 * that lost a race or could not be run early, costs the leader many times what others do, so a
 * crowd of them would delay everybody. They wait in their own identity's queue instead.
 *
 * <p>Every answer opens the window by one. A write that the leader ran also closes it, by an amount
 * that rises with how crowded the leader is. So an identity is held back only while the leader is
 * crowded, those that make it run the most are held first, and one that seldom does never is.
 *
 * <p>The window is for the writes that the leader holds. Those that are on their way there, or
 * whose answers are on the way back, crowd nobody, and come on top. Otherwise the least window
 * would give a bank beside the leader 2,000 writes a second, and one that is 130 ms away only 30.
 */
public final class RaceWindow {
  private static final int LEAST = 4;

  /** The rate that the least window gives beside the leader: a write in this time. */
  private static final double LEAST_PACE_NANOS = 500_000;

  /**
   * What a run costs on a full leader. An identity that causes fewer than one in this many grows.
   */
  private static final int DEAREST_RUN = 16;

  /** A wide window loses one part in this many instead, so that a storm's first burst is short. */
  private static final int DEAREST_PART = 16;

  /** A core thread that is busy for less than this part of its time makes nobody wait. */
  private static final int CALM_PERCENT = 65;

  /** A write that spent this long at the leader stood in a line, for a key or for an executor. */
  private static final long LINE_NANOS = 20_000_000;

  /** The window stays within this many times its use, or the next burst would be unbounded. */
  private static final int BURST = 4;

  private static final int LEAST_BURST = 256;

  /** Over about this many answers, {@link #runShare} is an average. */
  private static final double SHARE_MEMORY = 256;

  private double size = Double.MAX_VALUE;

  /**
   * The share of its recent writes that the leader ran. Below one in sixteen, no window applies.
   */
  private double runShare;

  /** How many of its writes it takes to keep the link to the leader busy, at its present rate. */
  private double onTheWay;

  /**
   * Learns the identity's rate from one write, as FAST TCP does.
   *
   * @param among how many of its writes were unanswered when that one started
   * @param roundTripNanos the least that an answer takes
   * @param heldNanos how long the leader held it
   */
  public void measure(int among, long roundTripNanos, long heldNanos) {
    double unqueued = (double) among * roundTripNanos / Math.max(1, roundTripNanos + heldNanos);
    onTheWay = Math.max(unqueued, roundTripNanos / LEAST_PACE_NANOS);
  }

  public boolean admits(int unanswered) {
    return unanswered - onTheWay < size || runShare * DEAREST_RUN < 1;
  }

  /** Notes a write that cost the leader no run. */
  public void onPassed() {
    size++;
    runShare -= runShare / SHARE_MEMORY;
  }

  /**
   * Notes a write that the leader ran.
   *
   * @param busyPercent how busy the leader's core thread was when it answered
   * @param heldNanos from when the leader was known to have the write until that answer
   */
  public void onRunByLeader(int unanswered, int busyPercent, long heldNanos) {
    runShare += (1 - runShare) / SHARE_MEMORY;
    double crowding =
        heldNanos > LINE_NANOS
            ? 1
            : Math.max(0, busyPercent - CALM_PERCENT) / (100.0 - CALM_PERCENT);
    double ceiling = Math.max(LEAST_BURST, BURST * unanswered);
    double opened = Math.min(size + 1, ceiling);
    size = Math.max(LEAST, opened - crowding * Math.max(DEAREST_RUN, opened / DEAREST_PART));
  }
}
