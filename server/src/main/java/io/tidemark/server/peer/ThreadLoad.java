package io.tidemark.server.peer;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/** Tells whether some threads together have lately used more than a part of one processor. */
final class ThreadLoad {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

  /** Being helped makes a thread less busy, which must not bring the work straight back. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private final List<Thread> threads;
  private long sampledNanos = System.nanoTime();
  private long sampledProcessorNanos;
  private long highUntilNanos = sampledNanos;

  ThreadLoad(List<Thread> threads) {
    this.threads = threads;
  }

  /** Only one thread may ask. */
  boolean exceeds(int percent) {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      long processorNanos = 0;
      for (Thread thread : threads) {
        processorNanos += ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      }
      if (100 * (processorNanos - sampledProcessorNanos) > percent * (nowNanos - sampledNanos)) {
        highUntilNanos = nowNanos + MEMORY_NANOS;
      }
      sampledNanos = nowNanos;
      sampledProcessorNanos = processorNanos;
    }
    return highUntilNanos - nowNanos > 0;
  }
}
