package io.tidemark.replica.feed;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.store.TablePast.Unmarked;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Reads the log for a stream that begins in an application's {@link Unmarked}, until it is known
 * which versions were active from there on. A stream is never silent, so this fails after a
 * heartbeat's time. What it has found is kept for the next.
 */
final class DeploymentSearch {
  private static final long FIRST_LOOK_BACK = 1 << 10;

  /** So many transactions before the stream's start are searched at most. */
  private static final long LAST_LOOK_BACK = 1 << 24;

  private final LoggedDeployments found;
  private final FeedLog log;
  private final FeedHost host;
  private final String application;
  private final Unmarked past;
  private final long beganNanos;

  DeploymentSearch(
      LoggedDeployments found, FeedLog log, FeedHost host, String application, Unmarked past) {
    this.found = found;
    this.log = log;
    this.host = host;
    this.application = application;
    this.past = past;
    this.beganNanos = host.nanoTime();
  }

  CompletableFuture<?> after(long seqno) {
    return searchAfter(seqno).thenCompose(_ -> lookBack(seqno, FIRST_LOOK_BACK));
  }

  /** A removal or an activation does not name the version that it ends. The change before does. */
  private CompletableFuture<Boolean> lookBack(long seqno, long distance) {
    if (distance > LAST_LOOK_BACK
        || past.showVersionAt(seqno, found.of(application, seqno, past.throughSeqno()))) {
      return completedFuture(true);
    }
    return searchAfter(Math.max(0, seqno - distance))
        .thenCompose(_ -> lookBack(seqno, 2 * distance));
  }

  /** Completes with true once nothing between there and the last unmarked change is unsearched. */
  private CompletableFuture<Boolean> searchAfter(long seqno) {
    return found
        .firstGap(seqno, past.throughSeqno())
        .map(gap -> read(gap).thenCompose(_ -> searchAfter(seqno)))
        .orElseGet(() -> completedFuture(true));
  }

  private CompletableFuture<?> read(long afterSeqno) {
    if (host.nanoTime() - beganNanos >= CommittedTail.HEARTBEAT.toNanos()) {
      return failedFuture(LoggedDeployments.stillSearching(application));
    }
    return log.read(
            log.placeAfter(afterSeqno),
            LoggedDeployments.SELECTION,
            read -> {
              found.add(afterSeqno, read.spans());
              return read.spans().isEmpty();
            })
        .exceptionallyCompose(thrown -> passOverHole(afterSeqno, thrown))
        .thenCompose(
            isStuck ->
                isStuck ? host.after(Feed.RETRY).thenApply(_ -> true) : completedFuture(true));
  }

  /** The stream has what comes before a hole, and says by itself when it gets there. */
  private CompletableFuture<Boolean> passOverHole(long afterSeqno, Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    long endSeqno =
        cause instanceof TidemarkException error && error.code() == ErrorCode.TOO_OLD
            ? error.version().orElse(TxId.ZERO).seqno()
            : 0;
    if (endSeqno <= afterSeqno) {
      return failedFuture(thrown);
    }
    found.addHole(afterSeqno, Math.min(endSeqno, past.throughSeqno()));
    return completedFuture(false);
  }
}
