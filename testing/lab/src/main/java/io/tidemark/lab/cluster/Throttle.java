package io.tidemark.lab.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.admin.Await;
import io.tidemark.store.os.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Holds a process to a share of the processors, as a host does that withholds them, and needs no
 * privilege. The process earns processor time at a steady rate, and is frozen while it is in debt.
 * See {@code journal/starved-nodes.md}.
 */
final class Throttle implements AutoCloseable {
  private static final MethodHandle CLOCK_GETCPUCLOCKID =
      Libc.function(
          "clock_getcpuclockid",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private static final MethodHandle CLOCK_GETTIME =
      Libc.function(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  /**
   * Sends each signal that it reads. If this JVM dies, the input ends and the process is thawed.
   */
  private static final String SIGNALLER =
      "while read signal; do kill -$signal $0; done; kill -CONT $0";

  private static final long LOOK_NANOS = 1_000_000;

  /** A frozen process goes on once it has earned this long's share. It can save twice that. */
  private static final long TURN_NANOS = 20_000_000;

  private final long pid;
  private final double cores;
  private final Process signaller;
  private final Thread thread;
  private volatile boolean closing;

  Throttle(long pid, double cores) throws IOException {
    this.pid = pid;
    this.cores = cores;
    signaller =
        new ProcessBuilder("sh", "-c", SIGNALLER, Long.toString(pid))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    thread = Thread.ofPlatform().daemon().name("throttle-" + pid).start(this::run);
  }

  /** Watches a process for a time, and returns how many cores it kept busy. */
  static double coresUsedBy(long pid, Duration time) {
    long startNanos = System.nanoTime();
    OptionalLong before = processorNanos(pid);
    Await.sleep(time);
    OptionalLong after = processorNanos(pid);
    if (before.isEmpty() || after.isEmpty()) {
      throw new IllegalStateException("process " + pid + " has ended");
    }
    return (double) (after.getAsLong() - before.getAsLong()) / (System.nanoTime() - startNanos);
  }

  /** Returns once the process runs freely again. */
  @Override
  public void close() {
    closing = true;
    Uninterruptibles.joinUninterruptibly(thread);
    signaller.onExit().join();
  }

  private void run() {
    try (Writer signals = signaller.outputWriter()) {
      long startNanos = System.nanoTime();
      double turn = TURN_NANOS * cores;
      OptionalLong used = processorNanos(pid);
      // The process is in debt once its processor time exceeds this, plus what it has earned.
      double base = used.orElse(0);
      boolean frozen = false;
      for (; !closing && used.isPresent(); used = processorNanos(pid)) {
        double credit = base + (System.nanoTime() - startNanos) * cores - used.getAsLong();
        base -= Math.max(0, credit - 2 * turn);
        if (frozen ? credit >= turn : credit < 0) {
          frozen = !frozen;
          signals.append(frozen ? "STOP\n" : "CONT\n").flush();
        }
        LockSupport.parkNanos(LOOK_NANOS);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The time of all its threads, unless it has ended. {@code /proc} has only hundredths. */
  private static OptionalLong processorNanos(long pid) {
    int[] clock = new int[1];
    long[] time = new long[2];
    try {
      boolean isRead =
          (int) CLOCK_GETCPUCLOCKID.invokeExact((int) pid, MemorySegment.ofArray(clock)) == 0
              && (int) CLOCK_GETTIME.invokeExact(clock[0], MemorySegment.ofArray(time)) == 0;
      return isRead ? OptionalLong.of(time[0] * 1_000_000_000 + time[1]) : OptionalLong.empty();
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the processor time of " + pid, e);
    }
  }
}
