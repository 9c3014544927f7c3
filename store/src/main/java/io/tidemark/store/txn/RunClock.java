package io.tidemark.store.txn;

import io.tidemark.store.os.ProcessorWait;
import java.util.function.LongSupplier;

/** The nanoseconds by which procedures are timed. */
@FunctionalInterface
public interface RunClock extends LongSupplier {
  /** The same time, up to 25 ms late, for a caller that asks around every read of the store. */
  default long roughNanos() {
    return getAsLong();
  }

  /** Begins to count the calling thread's wait for a processor, unless this time is made up. */
  default ProcessorWait processorWaitFromNow() {
    return ProcessorWait.NONE;
  }

  /** A clock that follows the real time. */
  static RunClock of(LongSupplier exact, LongSupplier rough) {
    return new RunClock() {
      @Override
      public long getAsLong() {
        return exact.getAsLong();
      }

      @Override
      public long roughNanos() {
        return rough.getAsLong();
      }

      @Override
      public ProcessorWait processorWaitFromNow() {
        return ProcessorWait.fromNow();
      }
    };
  }
}
