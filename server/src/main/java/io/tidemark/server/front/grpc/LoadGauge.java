package io.tidemark.server.front.grpc;

/**
 * How busy this node is, as the share of its cores that the process uses. That includes what the
 * kernel spends on sending its packets. A leader's sequencer is one thread, which may be full while
 * cores are idle, so it counts instead once it is nearly full. Until then clients cost it next to
 * nothing.
 */
final class LoadGauge {
  /** The reading moves in steps, so that sessions seldom have a new one to tell. */
  private static final int STEP = 5;

  private static final int FULL_SEQUENCER_PERCENT = 90;

  private final int cores;
  private long sampledAtNanos;
  private long sampledCpuNanos = -1;
  private double smoothed;
  private volatile int percent;

  LoadGauge(int cores) {
    this.cores = cores;
  }

  /** From 0 to 100. Any thread may ask. */
  int percent() {
    return percent;
  }

  /** Takes the process's processor time so far. Call it several times a second, from one thread. */
  void sample(long cpuNanos, int sequencerPercent, long nowNanos) {
    if (sampledCpuNanos >= 0 && nowNanos != sampledAtNanos) {
      double used = 100.0 * (cpuNanos - sampledCpuNanos) / (nowNanos - sampledAtNanos) / cores;
      used = sequencerPercent < FULL_SEQUENCER_PERCENT ? used : Math.max(used, sequencerPercent);
      smoothed += (Math.min(used, 100) - smoothed) / 2;
      if (Math.abs(smoothed - percent) >= STEP) {
        percent = (int) Math.round(smoothed);
      }
    }
    sampledCpuNanos = cpuNanos;
    sampledAtNanos = nowNanos;
  }
}
