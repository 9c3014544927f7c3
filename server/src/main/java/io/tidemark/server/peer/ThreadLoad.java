package io.tidemark.server.peer;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/** How much of one processor some threads have used together, over the last tenth of a second. */
final class ThreadLoad {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Thread> threads;
  private long sampledNanos = System.nanoTime();
  private long sampledProcessorNanos;
  private int percent;

  ThreadLoad(List<Thread> threads) {
    this.threads = threads;
  }

  /** Only one thread may ask. */
  int percent() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      long processorNanos = 0;
      for (Thread thread : threads) {
        processorNanos += ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      }
      percent = (int) (100 * (processorNanos - sampledProcessorNanos) / (nowNanos - sampledNanos));
      sampledNanos = nowNanos;
      sampledProcessorNanos = processorNanos;
    }
    return percent;
  }
}
