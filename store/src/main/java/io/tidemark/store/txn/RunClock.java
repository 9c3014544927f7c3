package io.tidemark.store.txn;

import java.util.function.LongSupplier;

/** The nanoseconds by which procedures are timed. */
@FunctionalInterface
public interface RunClock extends LongSupplier {
  /** The same time, up to 25 ms late, for a caller that asks around every read of the store. */
  default long roughNanos() {
    return getAsLong();
  }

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
    };
  }
}
