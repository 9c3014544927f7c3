package io.tidemark.server.node;

import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.server.thread.CoreUsage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How short of cores this node has lately been. That is how busy the cores that it may run on were,
 * whoever used them, or its own use of a container's quota if that is the greater.
 */
final class CoreGauge {
  private static final long PERIOD_NANOS = 100_000_000;

  /** One flush or collection fills the cores for about a period, and must not count for much. */
  private static final int SMOOTHING = 4;

  /**
   * Work of low priority counts up to this part of the rest. So much is the upkeep that writes
   * cause. More of it, such as an audit, only fills cores that would be idle.
   */
  private static final int UPKEEP_PART = 3;

  private final int quota;
  private @Nullable CoreUsage before;
  private long sampledNanos = System.nanoTime();
  private double smoothed;
  private volatile int percent;

  /** {@code quota} is the number of cores that the process may keep busy. */
  CoreGauge(int quota) {
    this.quota = quota;
  }

  /** From 0 to 100. Any thread may ask. */
  int percent() {
    return percent;
  }

  /** Returns when to call it again, on the same thread. */
  long sampleIfDue() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - sampledNanos;
    if (elapsedNanos < PERIOD_NANOS) {
      return PERIOD_NANOS - elapsedNanos;
    }
    sampledNanos = nowNanos;
    try {
      CoreUsage now = CoreUsage.read(ProcessUsage.cpuNanos());
      if (before != null) {
        add(now.since(before), elapsedNanos);
      }
      before = now;
    } catch (IOException _) {
      // This is not Linux, or the process has run out of files.
      before = null;
      percent = 0;
    }
    return PERIOD_NANOS;
  }

  void add(CoreUsage used, long elapsedNanos) {
    long filling = Math.max(0, used.yielding() - (used.busy() - used.yielding()) / UPKEEP_PART);
    double ofCores = (double) (used.busy() - filling) / Math.max(1, used.all());
    double ofQuota = (double) (used.own() - filling) / elapsedNanos / quota;
    smoothed += (100 * Math.min(1, Math.max(ofCores, ofQuota)) - smoothed) / SMOOTHING;
    percent = (int) Math.round(smoothed);
  }
}
