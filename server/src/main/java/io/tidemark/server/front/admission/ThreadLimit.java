package io.tidemark.server.front.admission;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How many threads of a pool may work at once, so that a fixed number of them compute. If recent
 * items waited for the disk for three quarters of their time, that is four times as many. Waiting
 * for a processor counts as computing, so a busy node gets no more threads. Thread-safe.
 */
final class ThreadLimit {
  private static final Path OWN_TIMES = Path.of("/proc/thread-self/schedstat");

  /** The weight that earlier items keep when one more has run. */
  private static final double MEMORY = 0.97;

  private final int computing;
  private final int most;
  private double recentNanos;
  private double recentComputingNanos;
  private volatile int current;

  ThreadLimit(int computing, int most) {
    this.computing = computing;
    this.most = Math.max(computing, most);
    this.current = computing;
  }

  int most() {
    return most;
  }

  int current() {
    return current;
  }

  synchronized boolean mostlyWaits() {
    return recentNanos > 2 * recentComputingNanos;
  }

  /** Runs an item, and learns from how it spent its time. */
  void run(Runnable item) {
    if (computing == most) {
      item.run();
      return;
    }
    long startNanos = System.nanoTime();
    long computedBefore = computingNanos();
    item.run();
    learn(System.nanoTime() - startNanos, computingNanos() - computedBefore);
  }

  synchronized void learn(long nanos, long computingNanos) {
    recentNanos = MEMORY * recentNanos + nanos;
    recentComputingNanos = MEMORY * recentComputingNanos + computingNanos;
    double wanted = computing * recentNanos / Math.max(1, recentComputingNanos);
    current = Math.clamp(Math.round(wanted), computing, most);
  }

  /** How long this thread has run or been ready to. If Linux does not say, all time counts. */
  private static long computingNanos() {
    try {
      String[] times = Files.readString(OWN_TIMES).split(" ", 3);
      return Long.parseLong(times[0]) + Long.parseLong(times[1]);
    } catch (IOException _) {
      return System.nanoTime();
    }
  }
}
