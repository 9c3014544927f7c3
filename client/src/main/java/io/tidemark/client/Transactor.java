package io.tidemark.client;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client transaction until a try commits. All tries share one request ID, so at most one
 * takes effect, even if an earlier one is still on its way.
 */
final class Transactor {
  private final Dispatcher dispatcher;
  private final Consumer<ClientTransaction> body;
  private final Supplier<Duration> left;

  /** Has the request ID of all tries. */
  private final Write identified;

  /** Null if the ID is a new one. */
  private final @Nullable EarlierCall earlierCall;

  /** For each try that ended as unknown, whether it turns out to have had no effect. */
  private final List<CompletableFuture<Boolean>> doubts = new ArrayList<>();

  /** How to find what an earlier call under the ID did, each step within a timeout. */
  record EarlierCall(
      BiFunction<TxId, Duration, TxStatus> awaitFinal,
      Function<Duration, Optional<Outcome>> lookUp) {}

  Transactor(
      Dispatcher dispatcher,
      Write identified,
      @Nullable EarlierCall earlierCall,
      Consumer<ClientTransaction> body) {
    this.earlierCall = earlierCall;
    this.identified = identified;
    this.dispatcher = dispatcher;
    this.body = body;
    this.left = dispatcher.countdown();
  }

  Outcome run() {
    dispatcher.requireMayBlock();
    for (int failures = 0; ; failures++) {
      try {
        // A nearby node lags the leader, so after losing a race the reads go to the leader.
        return attempt(failures == 0 ? Route.NEARBY : Route.LEADER);
      } catch (TidemarkException error) {
        long waitNanos =
            Retries.waitNanos(Math.min(failures, 4), error, ThreadLocalRandom.current());
        boolean lostRace =
            error.code() == ErrorCode.CONFLICT
                || (error.code() == ErrorCode.ROLLED_BACK && Notice.in(error) == null);
        if (!lostRace
            || waitNanos >= TimeUnit.NANOSECONDS.convert(left.get())
            || !sleep(waitNanos)) {
          throw isInDoubt() ? unknown(error) : error;
        }
      } catch (Throwable thrown) {
        if (isInDoubt()) {
          throw unknown(thrown);
        }
        throw thrown;
      }
    }
  }

  /**
   * A body may throw because it has read what an earlier call under its ID did. Null means that its
   * exception stands.
   */
  private @Nullable Outcome earlierOutcome(Throwable thrown, @Nullable TxId read) {
    boolean isRolledBack =
        thrown instanceof TidemarkException e && e.code() == ErrorCode.ROLLED_BACK;
    if (earlierCall == null || isRolledBack || Notice.in(thrown) != null || isInDoubt()) {
      return null;
    }
    boolean isUndone;
    Optional<Outcome> earlier;
    try {
      // A look-up shows only what is Committed, and the body may have read more.
      isUndone =
          read != null && earlierCall.awaitFinal().apply(read, left.get()) == TxStatus.INVALID;
      earlier = isUndone ? Optional.empty() : earlierCall.lookUp().apply(left.get());
    } catch (TidemarkException cannotTell) {
      throw unknown(cannotTell).withCause(thrown);
    }
    if (isUndone) {
      throw new TidemarkException(ErrorCode.ROLLED_BACK, "version " + read + " was rolled back")
          .withCause(thrown);
    }
    Outcome outcome = earlier.orElse(null);
    if (outcome == null || outcome.cancelled()) {
      return outcome;
    }
    throw TidemarkException.about(
            ErrorCode.REQUEST_ID_REUSED,
            outcome.id(),
            "%s has run before, as %s, and that stands. This time its body failed"
                .formatted(WriteOperation.describe(identified.requestId()), outcome.id()))
        .withCause(thrown);
  }

  private Outcome attempt(Route route) {
    var reads = new Reads(dispatcher, () -> route, left);
    var tx = new ClientTransaction(dispatcher, reads);
    try {
      body.accept(tx);
    } catch (Throwable thrown) {
      // Other languages' bodies throw checked exceptions freely, and an assertion throws an Error.
      Outcome earlier = earlierOutcome(thrown, tx.version());
      if (earlier == null) {
        throw thrown;
      }
      return earlier;
    }
    var operation = new WriteOperation.Try(identified.replacedBy(tx.toCommit()), dispatcher);
    try {
      return dispatcher.await(dispatcher.submit(operation, left.get()));
    } catch (TidemarkException error) {
      TidemarkException last = operation.lastError;
      if (error.code() == ErrorCode.UNKNOWN && last != null && last.code() == ErrorCode.CONFLICT) {
        doubts.add(operation.hadNoEffect);
        throw last;
      }
      if (error.code() == ErrorCode.UNKNOWN) {
        doubts.add(CompletableFuture.completedFuture(false));
      }
      throw error;
    }
  }

  /** Waits, within the timeout, for the nodes that still hold attempts of earlier tries. */
  private boolean isInDoubt() {
    if (doubts.stream().anyMatch(doubt -> !doubt.getNow(true))) {
      return true;
    }
    for (CompletableFuture<Boolean> hadNoEffect : doubts) {
      if (!hadNoEffect.isDone()) {
        dispatcher.later(left.get(), () -> hadNoEffect.complete(false));
      }
      try {
        if (!dispatcher.await(hadNoEffect)) {
          return true;
        }
      } catch (TidemarkException interrupted) {
        return true;
      }
    }
    return false;
  }

  /** The caller gets this in place of the error, so a notice in that is owed again. */
  private TidemarkException unknown(Throwable error) {
    TidemarkException notice = Notice.in(error);
    if (notice != null) {
      dispatcher.oweAgain(notice);
    }
    return new TidemarkException(
        ErrorCode.UNKNOWN,
        "%s may or may not take effect; cancel it, or transact again under the same request ID (%s)"
            .formatted(WriteOperation.describe(identified.requestId()), error.getMessage()),
        Duration.ZERO,
        error instanceof TidemarkException last && last.code() == ErrorCode.UNKNOWN
            ? last.version().orElse(null)
            : null);
  }

  private static boolean sleep(long nanos) {
    try {
      TimeUnit.NANOSECONDS.sleep(nanos);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
