package io.tidemark.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.api.Check;
import io.tidemark.store.os.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Linux's {@code CLOCK_BOOTTIME}, which leases run on. {@link System#nanoTime} stands still while
 * the machine is suspended, so a lease measured by it would outlive the suspension.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private static final MethodHandle CLOCK_GETTIME =
      Libc.function(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private BootClock() {}

  static long nowNanos() {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read CLOCK_BOOTTIME", e);
    }
    Check.that(result == 0, "CLOCK_BOOTTIME can be read");
    return timespec[0] * 1_000_000_000L + timespec[1];
  }
}
