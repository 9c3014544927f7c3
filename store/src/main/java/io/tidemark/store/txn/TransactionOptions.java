package io.tidemark.store.txn;

import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.store.Snapshot;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The times that a {@link io.tidemark.store.txn.execute.Preparer} goes by, and its indexes.
 *
 * @param requestRetention how old a dated request ID, or a stated first attempt, may be
 * @param timeLimit how long one run of a procedure may take
 * @param wallClock dates transactions and request IDs
 * @param wallClockDoubt how far the wall clock may be off, while clocks disagree
 * @param nanoClock times procedures
 * @param recordIndexes serves queries
 * @param refusesUndatedIds whether the disk has no room for more of an identity's undated IDs
 * @param isOnlyRelease whether no node can run an earlier release than this one any more
 */
public record TransactionOptions(
    Duration requestRetention,
    Duration timeLimit,
    InstantSource wallClock,
    Supplier<Duration> wallClockDoubt,
    RunClock nanoClock,
    IndexFinder recordIndexes,
    Predicate<String> refusesUndatedIds,
    BooleanSupplier isOnlyRelease,
    History history) {

  /** Knows where the terms ended, which a store does not. */
  @FunctionalInterface
  public interface History {
    /** Whether a version is known to descend from a transaction of an earlier term. */
    boolean leadsTo(TxId earlier, Snapshot version);
  }

  /** Finds an application's index of its record, for a query on one version. */
  @FunctionalInterface
  public interface IndexFinder {
    @Nullable RecordIndex viewOf(Application application, Snapshot version);

    /** Whether the index lacks rows that it will have later, so that a query must scan those. */
    default boolean isBuilding(Application application) {
      return false;
    }
  }

  public static final TransactionOptions DEFAULT =
      new TransactionOptions(
          Duration.ofHours(24),
          Duration.ofSeconds(5),
          InstantSource.system(),
          () -> Duration.ZERO,
          System::nanoTime,
          (_, _) -> null,
          _ -> false,
          () -> true,
          (_, _) -> false);

  public TransactionOptions withRequestRetention(Duration retention) {
    return new TransactionOptions(
        retention,
        timeLimit,
        wallClock,
        wallClockDoubt,
        nanoClock,
        recordIndexes,
        refusesUndatedIds,
        isOnlyRelease,
        history);
  }

  public TransactionOptions withClocks(InstantSource wall, RunClock nanos) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wall,
        wallClockDoubt,
        nanos,
        recordIndexes,
        refusesUndatedIds,
        isOnlyRelease,
        history);
  }

  public TransactionOptions withWallClockDoubt(Supplier<Duration> doubt) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wallClock,
        doubt,
        nanoClock,
        recordIndexes,
        refusesUndatedIds,
        isOnlyRelease,
        history);
  }

  public TransactionOptions withRecordIndexes(IndexFinder indexes) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wallClock,
        wallClockDoubt,
        nanoClock,
        indexes,
        refusesUndatedIds,
        isOnlyRelease,
        history);
  }

  public TransactionOptions withUndatedIdsRefusedTo(Predicate<String> identities) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wallClock,
        wallClockDoubt,
        nanoClock,
        recordIndexes,
        identities,
        isOnlyRelease,
        history);
  }

  public TransactionOptions withOnlyRelease(BooleanSupplier isOnly) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wallClock,
        wallClockDoubt,
        nanoClock,
        recordIndexes,
        refusesUndatedIds,
        isOnly,
        history);
  }

  public TransactionOptions withHistory(History known) {
    return new TransactionOptions(
        requestRetention,
        timeLimit,
        wallClock,
        wallClockDoubt,
        nanoClock,
        recordIndexes,
        refusesUndatedIds,
        isOnlyRelease,
        known);
  }
}
