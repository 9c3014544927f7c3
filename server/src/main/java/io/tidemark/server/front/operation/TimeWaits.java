package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.procedure.Transaction;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.time.Ticks;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.txn.time.Reach;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.View;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Gives a query that asks whether its version {@linkplain Transaction#reaches reaches} a time one
 * that does: it waits for that time, commits a tick, and runs the query once more. Where that
 * fails, the run that was told "no" is the answer.
 */
final class TimeWaits {
  private static final Duration CATCHING_UP = Duration.ofSeconds(2);

  /** A tick is dated too early if it was already in flight, or the leader's clock is a bit slow. */
  private static final int MOST_TICKS = 3;

  private final Sources sources;
  private final ReadVersions versions;
  private final Ticks ticks;

  TimeWaits(Sources sources, ReadVersions versions) {
    this.sources = sources;
    this.versions = versions;
    this.ticks = new Ticks(sources.replica(), sources.store());
  }

  CompletableFuture<QueryReply> query(ReplyChannel origin, QueryRequest request) {
    var missed = new AtomicReference<Instant>();
    var committedMillis = new AtomicLong();
    Reach noting =
        (latestMillis, time) -> {
          boolean isReached = isCommittedPast(latestMillis, time);
          if (!isReached) {
            missed.set(time);
            committedMillis.set(ticks.committedMillis());
          }
          return isReached;
        };
    return run(origin, request, noting)
        .thenCompose(
            reply -> {
              Instant time = missed.get();
              return time == null || request.getOptions().hasAt()
                  ? completedFuture(reply)
                  : runPast(time, committedMillis.get(), origin, request, reply);
            });
  }

  private CompletableFuture<QueryReply> runPast(
      Instant time,
      long committedMillis,
      ReplyChannel origin,
      QueryRequest request,
      QueryReply first) {
    Duration wait = Reach.waitFor(time, sources.preparer().wallMillis(), committedMillis);
    if (wait == null) {
      return completedFuture(first);
    }
    var again = request.toBuilder().setOptions(onceCaughtUp(request.getOptions())).build();
    return (wait.isPositive() ? Tasks.after(wait) : Tasks.now())
        .thenCompose(_ -> Tasks.within(CATCHING_UP, tickPast(time, 1)))
        .exceptionally(_ -> false)
        .thenCompose(
            isPast -> isPast ? run(origin, again, this::isCommittedPast) : completedFuture(first));
  }

  private CompletableFuture<QueryReply> run(
      ReplyChannel origin, QueryRequest request, Reach reach) {
    return new Reads(sources.with(sources.preparer().reaching(reach)), versions)
        .query(origin, request);
  }

  /** A date that is only Pending closes nothing: the next leader may give an earlier one. */
  private boolean isCommittedPast(long latestMillis, Instant time) {
    return Reach.BY_DATE.covers(latestMillis, time)
        && Reach.BY_DATE.covers(ticks.committedMillis(), time);
  }

  private CompletableFuture<Boolean> tickPast(Instant time, int number) {
    return ticks
        .tick()
        .thenComposeAsync(
            _ -> {
              Duration left = Instant.ofEpochMilli(ticks.committedMillis()).until(time);
              return left.isPositive() && left.compareTo(CATCHING_UP) < 0 && number < MOST_TICKS
                  ? Tasks.after(left).thenCompose(_ -> tickPast(time, number + 1))
                  : completedFuture(!left.isPositive());
            },
            Thread::startVirtualThread);
  }

  /** The leader need not be asked twice. A current read stays one, as it owes its own writes. */
  private static ReadOptions onceCaughtUp(ReadOptions options) {
    return options.getView() == View.VIEW_LINEARIZABLE
        ? options.toBuilder().setView(View.VIEW_COMMITTED).build()
        : options;
  }
}
