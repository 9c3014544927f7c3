package io.tidemark.lab.load;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * The processor time that the client library takes on its callers' threads, as in encoding a
 * write's arguments. A thread's clock costs a system call, so a random sample of calls is timed.
 */
public final class CallerTime {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int ONE_IN = 32;
  private static final long UNTIMED = -1;

  private final LongAdder nanos = new LongAdder();

  /** Call it before a call of the library, and give its result to {@link #end} after. */
  long begin() {
    if (ThreadLocalRandom.current().nextInt(ONE_IN) != 0) {
      return UNTIMED;
    }
    long first = THREADS.getCurrentThreadCpuTime();
    long second = THREADS.getCurrentThreadCpuTime();
    // The difference is what a reading costs, which the library is not charged for.
    return second + (second - first);
  }

  void end(long begun) {
    if (begun != UNTIMED) {
      nanos.add(ONE_IN * (THREADS.getCurrentThreadCpuTime() - begun));
    }
  }

  /** The estimate for all calls so far. */
  public long nanos() {
    return nanos.sum();
  }
}
