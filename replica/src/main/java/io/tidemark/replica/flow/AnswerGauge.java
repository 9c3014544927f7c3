package io.tidemark.replica.flow;

import java.time.Duration;

/**
 * What a node tells its clients of how long it takes to answer: its mean wait for a commit, and its
 * {@link Lag}. Both move in steps, so that sessions seldom have a new figure to tell.
 *
 * <p>One thread at a time samples it, and any may ask.
 */
public final class AnswerGauge {
  /** How often it should be sampled. */
  public static final Duration PERIOD = Duration.ofMillis(25);

  private static final int LEAST_COMMITS = 20;

  /** The mean is forgotten if it has taken this many samples to gather too few commits. */
  private static final int MOST_SAMPLES = 20;

  private static final int WAIT_STEP_MICROS = 500;

  /** Every healthy node lags by a few milliseconds. */
  private static final int LEAST_LAG_MICROS = 10_000;

  /** From this lag, it is worth a message to every session. */
  private static final int ALARMING_LAG_MICROS = 40_000;

  private static final long MOST_MICROS = Integer.MAX_VALUE / 4;

  private CommitWaits sampled = CommitWaits.NONE;
  private int samples;
  private double meanMicros;
  private long lastLagNanos;
  private long lagBeforeLastNanos;
  private int announcedLagMicros;
  private volatile int waitMicros;
  private volatile int lagMicros;

  /** Zero if there have been too few writes to tell. */
  public int waitMicros() {
    return waitMicros;
  }

  public int lagMicros() {
    return lagMicros;
  }

  /** Says whether every session should be told now, though it has asked nothing. */
  public boolean sample(CommitWaits waits, long lagNanos) {
    sampleWait(waits);
    sampleLag(lagNanos);
    int lag = lagMicros;
    boolean hasRisen = lag >= Math.max(ALARMING_LAG_MICROS, 2 * announcedLagMicros);
    if (hasRisen || 2 * lag < announcedLagMicros) {
      announcedLagMicros = lag < ALARMING_LAG_MICROS / 2 ? 0 : lag;
      return true;
    }
    return false;
  }

  private void sampleWait(CommitWaits now) {
    long commits = now.count() - sampled.count();
    if (commits < LEAST_COMMITS && ++samples < MOST_SAMPLES) {
      return;
    }
    double mean = commits < LEAST_COMMITS ? 0 : (now.nanos() - sampled.nanos()) / 1e3 / commits;
    sampled = now;
    samples = 0;
    meanMicros = mean == 0 || meanMicros == 0 ? mean : (meanMicros + mean) / 2;
    if (mean == 0
        || Math.abs(meanMicros - waitMicros) >= Math.max(WAIT_STEP_MICROS, waitMicros / 16)) {
      waitMicros = (int) Math.min(meanMicros, MOST_MICROS);
    }
  }

  /** Only a lag that has stood through three samples counts, so one slow sync moves nobody. */
  private void sampleLag(long nanos) {
    long standingNanos = Math.min(nanos, Math.min(lastLagNanos, lagBeforeLastNanos));
    lagBeforeLastNanos = lastLagNanos;
    lastLagNanos = nanos;
    int micros = (int) Math.min(standingNanos / 1000, MOST_MICROS);
    if (micros < LEAST_LAG_MICROS) {
      lagMicros = 0;
    } else if (Math.abs(micros - lagMicros) >= Math.max(LEAST_LAG_MICROS, lagMicros / 4)) {
      lagMicros = micros;
    }
  }
}
