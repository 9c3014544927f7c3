package io.tidemark.server.peer;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** How much of one processor some threads have needed together, over the last tenth of a second. */
final class ThreadLoad implements PeerLoop.Load {
  private static final long SAMPLE_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final List<Path> schedulerFiles = new CopyOnWriteArrayList<>();
  private long sampledNanos = System.nanoTime();
  private long ranNanos;
  private long waitedNanos;
  private int ranPercent;
  private int waitedPercent;

  @Override
  public void countCaller() {
    threads.add(Thread.currentThread());
    try {
      schedulerFiles.add(Path.of("/proc/thread-self/schedstat").toRealPath());
    } catch (IOException _) {
      // This kernel does not tell how long a thread waits.
    }
  }

  @Override
  public int percent(boolean countsWaits) {
    long spanNanos = System.nanoTime() - sampledNanos;
    if (spanNanos >= SAMPLE_NANOS) {
      long ran = readRanNanos();
      long waited = readWaitedNanos();
      ranPercent = (int) (100 * (ran - ranNanos) / spanNanos);
      waitedPercent = (int) (100 * (waited - waitedNanos) / spanNanos);
      sampledNanos += spanNanos;
      ranNanos = ran;
      waitedNanos = waited;
    }
    return ranPercent + (countsWaits ? waitedPercent : 0);
  }

  private long readRanNanos() {
    long nanos = 0;
    for (Thread thread : threads) {
      nanos += ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }
    return nanos;
  }

  private long readWaitedNanos() {
    long nanos = 0;
    try {
      for (Path file : schedulerFiles) {
        nanos += Long.parseLong(Splitter.on(' ').splitToList(Files.readString(file)).get(1));
      }
    } catch (IOException _) {
      return waitedNanos; // The process is out of file descriptors, or a thread has ended.
    }
    return nanos;
  }
}
