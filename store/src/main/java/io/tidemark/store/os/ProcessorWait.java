package io.tidemark.store.os;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a thread was ready and had no processor, as Linux counts it. It serves two
 * threads that work in turns too short for the samples of a {@link ThreadCharge}.
 */
public final class ProcessorWait {
  private static final ProcessorWait NONE = new ProcessorWait(null);

  /** Asking the kernel costs as much as a short run, so runs share a reading for this long. */
  private static final long REUSE_NANOS = 50_000_000;

  // The columns of a thread's counters, in nanoseconds.
  private static final int RUN = 0;
  private static final int WAITED = 1;

  private static final ThreadLocal<ProcessorWait> LATEST =
      ThreadLocal.withInitial(() -> new ProcessorWait(findOwnTask()));

  private final @Nullable Path task;
  private final long sinceNanos = System.nanoTime();
  private final long waitedBeforeNanos;

  private ProcessorWait(@Nullable Path task) {
    this.task = task;
    waitedBeforeNanos = waitedNanos();
  }

  /** Begins to count for the calling thread. A virtual thread has no counters of its own. */
  public static ProcessorWait fromNow() {
    if (Thread.currentThread().isVirtual()) {
      return NONE;
    }
    if (System.nanoTime() - LATEST.get().sinceNanos > REUSE_NANOS) {
      LATEST.set(new ProcessorWait(ownTask()));
    }
    return LATEST.get();
  }

  /** The calling platform thread's folder in {@code /proc}, if the system has one. */
  public static @Nullable Path ownTask() {
    return LATEST.get().task;
  }

  /** Finds another thread's folder, which Java does not name, by its exact processor time. */
  static @Nullable Path taskThatHasRunFor(long processorNanos) {
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      return tasks.filter(task -> counter(task, RUN) == processorNanos).findAny().orElse(null);
    } catch (IOException | UncheckedIOException _) {
      return null;
    }
  }

  /** What is charged of a time in which this thread and another have worked in turn. */
  public long chargedInTurnWith(ProcessorWait other, long elapsedNanos) {
    return Math.round(elapsedNanos * Math.clamp(1 - waitingShare() - other.waitingShare(), 0, 1));
  }

  private double waitingShare() {
    return (double) (waitedNanos() - waitedBeforeNanos)
        / Math.max(1, System.nanoTime() - sinceNanos);
  }

  private static @Nullable Path findOwnTask() {
    try {
      return Path.of("/proc/thread-self").toRealPath();
    } catch (IOException _) {
      return null;
    }
  }

  private long waitedNanos() {
    return counter(task, WAITED);
  }

  private static long counter(@Nullable Path task, int column) {
    try {
      return task == null
          ? 0
          : Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", 3)[column]);
    } catch (IOException _) {
      return 0; // The thread has ended.
    }
  }
}
