package io.tidemark.server.front.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.server.front.request.Origin;
import io.tidemark.store.txn.Preparer;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.QueryReply;
import io.tidemark.wire.v1.QueryRequest;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.View;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Gives a query that asks whether its version {@linkplain Transaction#reaches reaches} a time one
 * that does. Where that cannot be had soon, the run that was told "no" is the answer.
 */
final class TimeWaits {
  /** Meanwhile the query is run at doubling intervals, since new rows may make it stop asking. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

  /** So that a timer which is a little early costs no further pause. */
  private static final Duration SLACK = Duration.ofMillis(10);

  private static final Duration CATCHING_UP = Duration.ofSeconds(2);

  /** One run of a query. */
  private interface Run {
    CompletableFuture<QueryReply> with(ReadOptions options, Predicate<Instant> reached);
  }

  private final Sources sources;
  private final Versions versions;

  TimeWaits(Sources sources, Versions versions) {
    this.sources = sources;
    this.versions = versions;
  }

  CompletableFuture<QueryReply> query(Origin origin, QueryRequest request) {
    Run run =
        (chosen, reached) ->
            new Reads(sources.with(sources.preparer().reaching(reached)), versions)
                .query(origin, request.toBuilder().setOptions(chosen).build());
    ReadOptions options = request.getOptions();
    return options.hasAt() ? run.with(options, _ -> false) : answer(options, run, FIRST_PAUSE);
  }

  private CompletableFuture<QueryReply> answer(ReadOptions options, Run run, Duration pause) {
    var asked = new AtomicReference<Instant>();
    Predicate<Instant> noting =
        time -> {
          asked.set(time);
          return false;
        };
    return run.with(options, noting)
        .thenCompose(
            reply -> {
              Instant wanted = asked.get();
              if (wanted == null) {
                return completedFuture(reply);
              }
              Instant now = Instant.ofEpochMilli(sources.preparer().wallMillis());
              Duration left = now.until(wanted);
              if (!left.isPositive()) {
                return catchUp()
                    .thenCompose(
                        done ->
                            done
                                ? run.with(onceCaughtUp(options), time -> !time.isAfter(now))
                                : completedFuture(reply));
              }
              return Comparators.max(left, pause).compareTo(Preparer.LONGEST_WAIT_FOR_TIME) > 0
                  ? completedFuture(reply)
                  : Tasks.after(Comparators.min(pause, left.plus(SLACK)))
                      .thenCompose(_ -> answer(options, run, pause.multipliedBy(2)));
            });
  }

  /** The leader need not be asked twice. A current read stays one, as it owes its own writes. */
  private static ReadOptions onceCaughtUp(ReadOptions options) {
    return options.getView() == View.VIEW_LINEARIZABLE
        ? options.toBuilder().setView(View.VIEW_COMMITTED).build()
        : options;
  }

  /** Whether all that a linearizable read has, and all that is Pending here, got committed here. */
  private CompletableFuture<Boolean> catchUp() {
    var linearizable = ReadOptions.newBuilder().setView(View.VIEW_LINEARIZABLE).build();
    return Tasks.within(
            CATCHING_UP,
            completedFuture(linearizable)
                .thenCompose(options -> versions.choose(options).ready())
                .thenCompose(_ -> versions.committed(Wire.version(sources.store().head()))))
        .handle((_, failure) -> failure == null);
  }
}
