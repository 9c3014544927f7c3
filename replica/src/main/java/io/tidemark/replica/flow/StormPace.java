package io.tidemark.replica.flow;

/**
 * How many writes a second all the identities of a {@linkplain StormSigns storm} may start on one
 * node together, so that they get only the processor time that the others leave.
 *
 * <p>Turns and windows are for one identity each, so a storm of many would get nearly everything.
 * This rate goes by what the others suffer: it falls while their writes wait on this node or the
 * leader is full, and grows otherwise. It counts starts, and not writes under way, so a call that
 * blocks takes nothing from the rest. See journal/storm-on-starved-nodes.md.
 */
public final class StormPace {
  private static final long PERIOD_NANOS = 25_000_000;

  /** The others wait if more than {@link #LATE_SHARE} of their writes take this long to run. */
  private static final long LATE_NANOS = 10_000_000;

  private static final double LATE_SHARE = 0.25;

  /** A leader that says it is busier than this is full. */
  private static final int FULL_PERCENT = 90;

  private static final double FALL = 0.75;
  private static final double GROWTH = 1.05;

  /** The storm always gets this rate, and {@link #LEAST_SHARE} of the others' on top. */
  private static final double LEAST_PER_SECOND = 100;

  private static final double LEAST_SHARE = 1 / 32.0;

  /** Starts are saved up for this long, which is two of a proposer's ticks. */
  private static final double SAVED_SECONDS = 0.01;

  /** The limit is lifted once it is this many times what is used. */
  private static final int SPARE = 8;

  /** The rate that is used is a mean over about this many periods. */
  private static final int USE_MEMORY = 3;

  private double perSecond = Double.POSITIVE_INFINITY;
  private double usedPerSecond;
  private double savedStarts;
  private long savedAtNanos;
  private long usedUpNanos = Long.MIN_VALUE / 2;
  private boolean othersWait;
  private boolean wasCrowded;
  private Period period = new Period(0);

  private static final class Period {
    final long startNanos;
    int starts;
    int others;
    int lateOthers;

    /** The sum of the leader's reports, each less {@link #FULL_PERCENT}. */
    long leaderExcess;

    Period(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /** Whether the storm has lately used up its starts, so that this rate is what it waits for. */
  public boolean isHolding(long nowNanos) {
    return nowNanos - usedUpNanos < PERIOD_NANOS;
  }

  /** Whether the others' writes waited on this node in the last period. */
  public boolean othersWait() {
    return othersWait;
  }

  /** Whether they did, or the leader was full. */
  public boolean isCrowded() {
    return wasCrowded;
  }

  public boolean admits(long nowNanos) {
    return !isLimiting() || savedStartsAt(nowNanos) >= 1;
  }

  /** Notes that one of the storm's writes starts. */
  public void onStart(long nowNanos) {
    period.starts++;
    savedStarts = isLimiting() ? Math.max(0, savedStartsAt(nowNanos) - 1) : 0;
    savedAtNanos = nowNanos;
    usedUpNanos = admits(nowNanos) ? usedUpNanos : nowNanos;
  }

  /** Notes for how long another identity's write has waited on this node. */
  public void onOtherWaited(long nanos) {
    period.others++;
    period.lateOthers += nanos > LATE_NANOS ? 1 : 0;
  }

  public void onLeaderBusy(int percent) {
    period.leaderExcess += percent - FULL_PERCENT;
  }

  /** Sets the rate anew, if a period has passed. */
  public void update(long nowNanos) {
    if (nowNanos - period.startNanos < PERIOD_NANOS) {
      return;
    }
    double seconds = (nowNanos - period.startNanos) / 1e9;
    double least = LEAST_PER_SECOND + LEAST_SHARE * period.others / seconds;
    usedPerSecond += (period.starts / seconds - usedPerSecond) / USE_MEMORY;
    othersWait = period.lateOthers > LATE_SHARE * period.others;
    boolean isCrowded = othersWait || period.leaderExcess > 0;
    if (!isCrowded) {
      boolean isUnused = perSecond > SPARE * Math.max(usedPerSecond, least);
      perSecond = isUnused ? Double.POSITIVE_INFINITY : perSecond * GROWTH;
    } else if (wasCrowded && period.starts > 0) {
      // A stall of the host spoils one period however long it lasts, and is not the storm's doing.
      perSecond = Math.max(least, FALL * Math.min(perSecond, usedPerSecond));
    }
    wasCrowded = isCrowded;
    period = new Period(nowNanos);
  }

  private boolean isLimiting() {
    return perSecond < Double.POSITIVE_INFINITY;
  }

  private double savedStartsAt(long nowNanos) {
    double earned = perSecond * (nowNanos - savedAtNanos) / 1e9;
    return Math.min(savedStarts + earned, 1 + perSecond * SAVED_SECONDS);
  }
}
