package io.tidemark.store.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Discounts the time for which a query's thread was ready and had no processor, as Linux counts it.
 * Queries run at a low priority and hold no keys, so on a busy machine they should be slow and not
 * fail. A query that computes or blocks is still charged for that.
 */
public final class ProcessorWait {
  /** Discounts nothing. */
  public static final ProcessorWait NONE = new ProcessorWait(null);

  /** Asking the kernel costs as much as a short query, so queries share a reading for this long. */
  private static final long REUSE_NANOS = 50_000_000;

  /** A query is charged at least this share of its time, so that an endless loop still ends. */
  private static final double LEAST_CHARGED = 0.02;

  private static final ThreadLocal<ProcessorWait> LATEST =
      ThreadLocal.withInitial(() -> new ProcessorWait(ownCounters()));

  private final @Nullable Path counters;
  private final long sinceNanos = System.nanoTime();
  private final long waitedBeforeNanos;

  private ProcessorWait(@Nullable Path counters) {
    this.counters = counters;
    waitedBeforeNanos = waitedNanos();
  }

  /** Begins to count for the calling thread. A virtual thread has no counters of its own. */
  public static ProcessorWait fromNow() {
    if (Thread.currentThread().isVirtual()) {
      return NONE;
    }
    if (System.nanoTime() - LATEST.get().sinceNanos > REUSE_NANOS) {
      LATEST.set(new ProcessorWait(LATEST.get().counters));
    }
    return LATEST.get();
  }

  /** Whether a run that has lasted this long has used up its limit. Any thread may ask. */
  public boolean exceeds(long elapsedNanos, Duration limit) {
    return elapsedNanos > limit.toNanos()
        && chargedInTurnWith(NONE, elapsedNanos) > limit.toNanos();
  }

  /**
   * What a stretch that has just ended costs the thread, given the processor time that it got. The
   * kernel counts a wait only at its end, so this asks whether the thread is ready to run now.
   */
  public long chargedForLast(long elapsedNanos, long processorNanos) {
    return isReady()
        ? Math.clamp(processorNanos, Math.round(elapsedNanos * LEAST_CHARGED), elapsedNanos)
        : elapsedNanos;
  }

  private boolean isReady() {
    try {
      String stat = counters == null ? "" : Files.readString(counters.resolveSibling("stat"));
      return stat.startsWith(" R", stat.lastIndexOf(')') + 1); // The state follows the name.
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }

  /** What is charged of a time in which this thread and another have worked in turn. */
  public long chargedInTurnWith(ProcessorWait other, long elapsedNanos) {
    double working = 1 - waitingShare() - other.waitingShare();
    return Math.round(elapsedNanos * Math.clamp(working, LEAST_CHARGED, 1));
  }

  private double waitingShare() {
    return (double) (waitedNanos() - waitedBeforeNanos)
        / Math.max(1, System.nanoTime() - sinceNanos);
  }

  private static @Nullable Path ownCounters() {
    try {
      return Path.of("/proc/thread-self/schedstat").toRealPath();
    } catch (IOException _) {
      return null;
    }
  }

  private long waitedNanos() {
    try {
      return counters == null ? 0 : Long.parseLong(Files.readString(counters).split(" ", 3)[1]);
    } catch (IOException _) {
      return 0; // The thread has ended.
    }
  }
}
