package io.tidemark.store.txn;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The times that a {@link io.tidemark.store.txn.execute.Preparer} goes by.
 *
 * @param requestRetention how old a dated request ID, or a stated first attempt, may be
 * @param timeLimit how long one run of a procedure may take
 * @param wallClock dates transactions and request IDs
 * @param wallClockDoubt how far the wall clock may be off, while clocks disagree
 * @param nanoClock times procedures
 */
public record TransactionOptions(
    Duration requestRetention,
    Duration timeLimit,
    InstantSource wallClock,
    Supplier<Duration> wallClockDoubt,
    LongSupplier nanoClock) {

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(
          Duration.ofHours(24),
          Duration.ofSeconds(5),
          InstantSource.system(),
          () -> Duration.ZERO,
          System::nanoTime);

  public TransactionOptions withRequestRetention(Duration retention) {
    return new TransactionOptions(retention, timeLimit, wallClock, wallClockDoubt, nanoClock);
  }

  public TransactionOptions withClocks(InstantSource wall, LongSupplier nanos) {
    return new TransactionOptions(requestRetention, timeLimit, wall, wallClockDoubt, nanos);
  }

  public TransactionOptions withWallClockDoubt(Supplier<Duration> doubt) {
    return new TransactionOptions(requestRetention, timeLimit, wallClock, doubt, nanoClock);
  }
}
