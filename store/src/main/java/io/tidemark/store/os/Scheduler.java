package io.tidemark.store.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;

/** Linux's scheduler, for the threads that every write passes through. */
public final class Scheduler {
  private static final MethodHandle SYSCALL =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private static final MethodHandle NICE =
      Libc.function("nice", FunctionDescriptor.ofVoid(JAVA_INT));

  private static final MethodHandle SETPRIORITY =
      Libc.function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));

  private static final MethodHandle GETRUSAGE =
      Libc.function(
          "getrusage",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private static final MethodHandle PRCTL =
      Libc.function(
          "prctl",
          FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private static final int PR_SET_TIMERSLACK = 29;
  private static final int PRIO_PROCESS = 0;
  private static final int RUSAGE_THREAD = 1;
  private static final int RUSAGE_LONGS = 18;
  private static final int VOLUNTARY_SWITCHES = 16;

  /** Zero on a processor whose number for it is not known here. */
  private static final long SCHED_SETATTR =
      switch (System.getProperty("os.arch")) {
        case "amd64" -> 314;
        case "aarch64" -> 274;
        default -> 0;
      };

  private static final long SCHED_GETATTR = SCHED_SETATTR + 1;
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long SLICE_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_IDLE = 5;
  private static final long RESET_ON_FORK = 1;
  private static final int THIS_THREAD = 0;
  private static final long SLICE_NANOS = 300_000;

  private Scheduler() {}

  /**
   * Asks for short turns for the calling thread. It gets no more of the processor, but when it
   * wakes it need not wait for a compaction's turn to end. Kernels before 6.12 ignore this.
   */
  public static void takeShortTurns() {
    var _ =
        change(
            THIS_THREAD,
            SCHED_OTHER,
            attributes -> attributes.set(JAVA_LONG, SLICE_OFFSET, SLICE_NANOS));
  }

  /** Has the calling thread's sleeps end on time. Linux otherwise lets each run 50 µs over. */
  public static void wakeOnTime() {
    try {
      PRCTL.invokeExact(PR_SET_TIMERSLACK, 1L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot set a thread's timer slack", e);
    }
  }

  /** Lowers the calling thread's priority by this much, for good. */
  public static void yieldBy(int niceness) {
    try {
      NICE.invokeExact(niceness);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot lower a thread's priority", e);
    }
  }

  /**
   * Gives this niceness to the process's threads whose names begin so, also to the JVM's own. The
   * threads that they start do not inherit a negative one.
   */
  public static void setNiceness(String namePrefix, int niceness) {
    forEachThread(
        (name, thread) -> {
          try {
            if (name.startsWith(namePrefix)) {
              if (niceness < 0) {
                var _ = change(thread, SCHED_OTHER, Scheduler::resetOnFork);
              }
              SETPRIORITY.invokeExact(PRIO_PROCESS, thread, niceness);
            }
          } catch (Throwable e) {
            throw new IllegalStateException("cannot lower a thread's priority", e);
          }
        });
  }

  /** Whether a thread may return from the idle class, which needs a raised limit on niceness. */
  public static boolean mayLeaveIdleClass() {
    return CompletableFuture.supplyAsync(
            () ->
                changePolicy(THIS_THREAD, SCHED_OTHER, SCHED_IDLE)
                    && changePolicy(THIS_THREAD, SCHED_IDLE, SCHED_OTHER),
            Thread.ofPlatform().daemon()::start)
        .join();
  }

  /** Moves the threads whose names match into the idle class, and all others out of it. */
  public static void setIdleClass(Predicate<String> names) {
    forEachThread(
        (name, thread) -> {
          boolean idle = names.test(name);
          var _ =
              changePolicy(
                  thread, idle ? SCHED_OTHER : SCHED_IDLE, idle ? SCHED_IDLE : SCHED_OTHER);
        });
  }

  /** How often the calling thread has given up its processor to wait. Preemption does not count. */
  public static long sleepsOfThisThread() {
    long[] usage = new long[RUSAGE_LONGS];
    try {
      var _ = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, MemorySegment.ofArray(usage));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read a thread's usage", e);
    }
    return usage[VOLUNTARY_SWITCHES];
  }

  /** Shows the name and the kernel's ID of each of the process's threads. */
  private static void forEachThread(ObjIntConsumer<String> action) {
    for (File thread : requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
      try {
        action.accept(
            Files.readString(thread.toPath().resolve("comm")), Integer.parseInt(thread.getName()));
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
  }

  private static void resetOnFork(MemorySegment attributes) {
    attributes.set(
        JAVA_LONG, FLAGS_OFFSET, attributes.get(JAVA_LONG, FLAGS_OFFSET) | RESET_ON_FORK);
  }

  private static boolean changePolicy(int thread, int from, int to) {
    return change(thread, from, attributes -> attributes.set(JAVA_INT, POLICY_OFFSET, to));
  }

  /** Edits a thread's attributes if it has this policy, and says whether the kernel took them. */
  private static boolean change(int thread, int policy, Consumer<MemorySegment> edit) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (SCHED_SETATTR == 0
          || call(SCHED_GETATTR, thread, attributes, ATTRIBUTES_BYTES) != 0
          || attributes.get(JAVA_INT, POLICY_OFFSET) != policy) {
        return false;
      }
      edit.accept(attributes);
      return call(SCHED_SETATTR, thread, attributes, 0) == 0;
    }
  }

  private static long call(long number, long thread, MemorySegment attributes, long argument) {
    try {
      return (long) SYSCALL.invokeExact(number, thread, attributes, argument, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the scheduler", e);
    }
  }
}
