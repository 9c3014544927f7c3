package io.tidemark.store.os;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures the work on which a thread waits when it waits for a future. A future does not say who
 * is to complete it, so any helper of a jar's may, and another at each step.
 */
final class HelperWork {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** How much of its work a thread has done at a random look, in a mean weighted by that work. */
  private static final double SHARE_SEEN = 2.0 / 3;

  /** The processor time of each helper by its ID, and how many threads the process has started. */
  private record Look(Map<Long, Long> processorNanos, long started) {
    static Look at(List<Thread> helpers) {
      Map<Long, Long> processorNanos = new HashMap<>();
      for (Thread helper : helpers) {
        long nanos = THREADS.getThreadCpuTime(helper.threadId());
        if (nanos >= 0) { // Otherwise it has just ended.
          processorNanos.put(helper.threadId(), nanos);
        }
      }
      return new Look(processorNanos, THREADS.getTotalStartedThreadCount());
    }
  }

  private @Nullable Look last;

  // Of the processor times that new helpers had when they were first seen.
  private double sumOfFirstNanos;
  private double sumOfTheirSquares;

  /**
   * What the helpers have computed meanwhile, shared among those that compute side by side now. It
   * is empty if none computes, and zero at the first look.
   */
  OptionalLong nanosSinceLastLook() {
    List<Thread> helpers =
        Arrays.stream(ThreadCharge.allThreads()).filter(ThreadCharge::mayServeAJar).toList();
    long computing = helpers.stream().filter(HelperWork::computes).count();
    if (computing == 0) {
      return OptionalLong.empty();
    }
    Look before = last;
    last = Look.at(helpers);
    return OptionalLong.of(before == null ? 0 : workNanos(before, last) / computing);
  }

  /**
   * A thread that has ended leaves no count, so the work of each that was started is estimated from
   * the new helpers that were seen. Their mean is weighted by their work, because on a busy node
   * many are seen before they have had a processor.
   */
  private long workNanos(Look before, Look now) {
    long knownNanos = 0;
    long newNanos = 0;
    for (Map.Entry<Long, Long> helper : now.processorNanos.entrySet()) {
      long nanos = helper.getValue();
      Long earlierNanos = before.processorNanos.get(helper.getKey());
      if (earlierNanos == null) {
        newNanos += nanos;
        sumOfFirstNanos += nanos;
        sumOfTheirSquares += (double) nanos * nanos;
      } else {
        knownNanos += nanos - earlierNanos;
      }
    }
    long typicalNanos = Math.round(sumOfTheirSquares / Math.max(1, sumOfFirstNanos) / SHARE_SEEN);
    return knownNanos + Math.max(newNanos, typicalNanos * (now.started - before.started));
  }

  private static boolean computes(Thread helper) {
    ThreadInfo info =
        helper.getState() == Thread.State.RUNNABLE
            ? THREADS.getThreadInfo(helper.threadId())
            : null;
    return info != null && !info.isInNative();
  }
}
