package io.tidemark.store.txn;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;

/**
 * The times that a {@link Preparer} goes by.
 *
 * @param requestRetention how old a dated request ID, or a stated first attempt, may be
 * @param timeLimit how long one run of a procedure may take
 * @param wallClock dates transactions and request IDs
 * @param nanoClock times procedures
 */
public record TransactionOptions(
    Duration requestRetention,
    Duration timeLimit,
    InstantSource wallClock,
    LongSupplier nanoClock) {

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(
          Duration.ofHours(24), Duration.ofSeconds(5), InstantSource.system(), System::nanoTime);

  public TransactionOptions withRequestRetention(Duration retention) {
    return new TransactionOptions(retention, timeLimit, wallClock, nanoClock);
  }

  public TransactionOptions withClocks(InstantSource wall, LongSupplier nanos) {
    return new TransactionOptions(requestRetention, timeLimit, wall, nanos);
  }
}
