package io.tidemark.server.front.grpc;

import io.tidemark.replica.flow.CommitWaits;

/** The mean time that this node has lately taken to get a write Committed. */
final class WaitGauge {
  /** The reading moves in steps, so that sessions seldom have a new one to tell. */
  private static final int STEP_MICROS = 500;

  private static final int LEAST_COMMITS = 20;

  private CommitWaits sampled = CommitWaits.NONE;
  private double smoothedMicros;
  private volatile int micros;

  /** Zero if there have been too few writes to tell. Any thread may ask. */
  int micros() {
    return micros;
  }

  /** Call it several times a second, from one thread. */
  void sample(CommitWaits now) {
    long commits = now.count() - sampled.count();
    double mean = commits < LEAST_COMMITS ? 0 : (now.nanos() - sampled.nanos()) / 1e3 / commits;
    sampled = now;
    smoothedMicros = mean == 0 || smoothedMicros == 0 ? mean : (smoothedMicros + mean) / 2;
    if (mean == 0 || Math.abs(smoothedMicros - micros) >= STEP_MICROS) {
      micros = (int) smoothedMicros;
    }
  }
}
