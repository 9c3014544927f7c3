package io.tidemark.server.front.admission;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.store.os.Libc;
import io.tidemark.store.os.Scheduler;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** A thread as Linux's scheduler sees it, which Java does not show. */
final class KernelThread {
  private static final MethodHandle NICE =
      Libc.function("nice", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MethodHandle GETTID =
      Libc.function("gettid", FunctionDescriptor.of(JAVA_INT));

  private final Path statistics;

  private KernelThread(int id) {
    statistics = Path.of("/proc/self/task", Integer.toString(id), "schedstat");
  }

  /** The calling thread, which from now on yields to other threads by this much. */
  static KernelThread lowerCurrent(int niceness) {
    try {
      NICE.invokeExact(niceness);
      if (niceness == 0) {
        Scheduler.takeShortTurns();
      }
      return new KernelThread((int) GETTID.invokeExact());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot lower a thread's priority", e);
    }
  }

  /** How long it has been ready to run but without a core; zero if the kernel does not say. */
  long queuedNanos() {
    try {
      return Long.parseLong(Files.readString(statistics).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0;
    }
  }
}
