package io.tidemark.server.peer;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** For how much of the time the calling thread runs, or is ready and waits for a processor. */
final class ThreadLoad {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();
  private static final Path SCHEDULER_FIGURES = Path.of("/proc/thread-self/schedstat");

  private @Nullable Thread thread;
  private long sampledNanos;
  private long busyNanos;
  private long waitedNanos;

  /** Returns a percentage whenever a sample ends. A call from another thread begins a new one. */
  OptionalInt sample() {
    long nowNanos = System.nanoTime();
    long spanNanos = nowNanos - sampledNanos;
    boolean isSameThread = Thread.currentThread().equals(thread);
    if (isSameThread && spanNanos < SAMPLE_NANOS) {
      return OptionalInt.empty();
    }
    long busyBeforeNanos = busyNanos;
    readWaits();
    busyNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + waitedNanos;
    thread = Thread.currentThread();
    sampledNanos = nowNanos;
    return isSameThread
        ? OptionalInt.of((int) (100 * (busyNanos - busyBeforeNanos) / spanNanos))
        : OptionalInt.empty();
  }

  private void readWaits() {
    try {
      String figures = Files.readString(SCHEDULER_FIGURES);
      waitedNanos = Long.parseLong(Splitter.on(' ').splitToList(figures).get(1));
    } catch (IOException _) {
      // This kernel does not tell, or the process is out of file descriptors.
    }
  }
}
