package io.tidemark.store.txn;

import io.tidemark.store.os.RunMeter;
import java.util.function.LongSupplier;

/** The nanoseconds by which procedures are timed. */
@FunctionalInterface
public interface RunClock extends LongSupplier {
  /** The same time, up to 25 ms late, for a caller that asks around every read of the store. */
  default long roughNanos() {
    return getAsLong();
  }

  /** Whether the time is real, so that a run may have been kept from using it. */
  default boolean isReal() {
    return false;
  }

  /** Begins to meter a run on the calling thread. */
  default RunMeter beginRun() {
    return RunMeter.UNSAMPLED;
  }
}
