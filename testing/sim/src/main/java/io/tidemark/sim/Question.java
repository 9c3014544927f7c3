package io.tidemark.sim;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.read.ReadView;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ReadOptions;
import io.tidemark.wire.v1.View;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One read or status poll on one node, asked as the front end would, and judged against what was
 * final anywhere when it began. Its thread may be held up between any two calls.
 */
final class Question {
  private final World world;
  private final History history;
  private final Node node;
  private final TxId watermarkAtStart;
  private @Nullable TxId version;
  private @Nullable TxStatus status;
  private @Nullable ErrorCode error;
  private Consumer<Bank.State> onRead = _ -> {};

  private Question(Cluster cluster, Node node) {
    this.node = node;
    world = cluster.world();
    history = cluster.history();
    watermarkAtStart = history.watermark();
  }

  static Question status(Cluster cluster, Node node, TxId id) {
    var question = new Question(cluster, node);
    boolean issued = cluster.history().isIssued(id);
    node.now(() -> question.then(node.service().status(id), s -> question.told(id, s), id, issued));
    return question;
  }

  static Question read(Cluster cluster, Node node, ReadView view, @Nullable TxId after) {
    ReadOptions.Builder options = options(view);
    if (after != null) {
      options.setAfter(Wire.version(after));
    }
    return new Question(cluster, node).ask(options.build(), after);
  }

  /** Reads exactly the named version. */
  static Question readAt(Cluster cluster, Node node, ReadView view, TxId at) {
    return new Question(cluster, node).ask(options(view).setAt(Wire.version(at)).build(), at);
  }

  private static ReadOptions.Builder options(ReadView view) {
    return ReadOptions.newBuilder().setView(View.valueOf("VIEW_" + view));
  }

  /** {@code named} is the ID that the read must include. */
  private Question ask(ReadOptions options, @Nullable TxId named) {
    node.now(
        () -> {
          boolean issued = named == null || history.isIssued(named);
          try {
            ReadVersions versions = node.reads().versions();
            // An event loop opens the version of a small get at once, if it can.
            boolean onLoop = !options.hasAt() && world.now() % 2 == 0;
            Snapshot ready = onLoop ? versions.openIfReady(options) : null;
            if (ready != null) {
              opened(ready, options, named);
            } else {
              ReadVersions.Choice choice = versions.choose(options);
              then(choice.ready(), _ -> open(choice, options, named), named, issued);
            }
          } catch (TidemarkException refused) {
            failed(refused, named, issued);
          }
        });
    return this;
  }

  /** Gives the client what a read saw, if it succeeds. */
  void thenUse(Consumer<Bank.State> client) {
    onRead = client;
  }

  boolean answered() {
    return version != null || status != null || error != null;
  }

  /** The version that a read saw. */
  @Nullable TxId version() {
    return version;
  }

  /** The status that a poll was told. */
  @Nullable TxStatus answer() {
    return status;
  }

  @Nullable ErrorCode error() {
    return error;
  }

  /** Goes on from a future as an event of its own, where what a check throws is not swallowed. */
  private <T> void then(
      CompletableFuture<T> future, Consumer<T> next, @Nullable TxId about, boolean issued) {
    var _ =
        future.whenComplete(
            (value, thrown) ->
                soon(
                    () -> {
                      if (thrown == null) {
                        next.accept(value);
                      } else {
                        failed(thrown, about, issued);
                      }
                    }));
  }

  private void soon(Runnable next) {
    node.later(world.chance(0.1) ? world.millis(5, 1500) : 0, next);
  }

  private void told(TxId id, TxStatus told) {
    TxStatus truth =
        history.status(id, told == TxStatus.PENDING ? watermarkAtStart : history.watermark());
    Violation.unless(told == truth, Rule.STATUS_MOVES_FORWARD, node, id, told, "but is", truth);
    status = told;
    world.tally().count("status " + told);
  }

  private void open(ReadVersions.Choice choice, ReadOptions options, @Nullable TxId after) {
    Snapshot snapshot;
    try {
      snapshot = choice.open().get();
    } catch (TidemarkException refused) {
      failedInStore(refused);
      return;
    }
    opened(snapshot, options, after);
  }

  private void opened(Snapshot snapshot, ReadOptions options, @Nullable TxId after) {
    if (options.getView() == View.VIEW_CURRENT && !options.hasAt()) {
      node.reads().judgeOwnWrites(snapshot.version());
    }
    soon(() -> read(snapshot, options, after));
  }

  private void read(Snapshot snapshot, ReadOptions options, @Nullable TxId after) {
    Bank.State state;
    try (snapshot) {
      state = Bank.read(snapshot);
      node.reads().judgeRights(snapshot);
    } catch (TidemarkException refused) {
      failedInStore(refused);
      return;
    }
    soon(() -> vouch(snapshot.version(), state, options, after));
  }

  private void vouch(TxId seen, Bank.State state, ReadOptions options, @Nullable TxId after) {
    boolean committed;
    try {
      committed = node.reads().versions().vouch(seen).getCommitted();
    } catch (TidemarkException refused) {
      failed(refused, seen, true);
      return;
    }
    var view = ReadView.valueOf(options.getView().name().substring("VIEW_".length()));
    Violation.unless(!options.hasAt() || seen.equals(after), Rule.READS_ONE_VERSION, node, seen);
    Bank.State expected = history.version(seen).state();
    Violation.unless(state.equals(expected), Rule.READS_ONE_VERSION, node, seen, state, expected);
    TxStatus truth = history.status(seen);
    Violation.unless(truth != TxStatus.INVALID, Rule.INVALID_IS_GONE, node, "shows", seen);
    boolean claimed = committed || view != ReadView.CURRENT;
    Violation.unless(!claimed || truth == TxStatus.COMMITTED, Rule.COMMITTED_READS, node, seen);
    boolean fresh =
        view != ReadView.LINEARIZABLE
            || options.hasAt()
            || seen.seqno() >= watermarkAtStart.seqno();
    Violation.unless(fresh, Rule.COMMITTED_READS, node, seen, "lacks", watermarkAtStart);
    boolean own = after == null || history.version(seen).includes(after);
    Violation.unless(own, Rule.OWN_WRITES, node, "shows", seen, "without", after);
    version = seen;
    world.tally().count("read " + view + (committed ? "" : ", uncommitted"));
    onRead.accept(state);
  }

  private void failedInStore(TidemarkException refused) {
    TidemarkException told = node.reads().versions().explain(refused);
    failed(told, told.version().orElse(null), false);
  }

  private void failed(Throwable thrown, @Nullable TxId about, boolean issued) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    error =
        switch (cause) {
          case TidemarkException refused -> refused.code();
          case TimeoutException _ -> ErrorCode.UNAVAILABLE;
          case null, default -> throw new IllegalStateException("a question failed", thrown);
        };
    world.tally().count("error " + error);
    if (about == null) {
      return;
    }
    boolean invalid = history.status(about) == TxStatus.INVALID;
    Violation.unless(
        error != ErrorCode.ROLLED_BACK || invalid, Rule.STATUS_MOVES_FORWARD, node, about, error);
    Violation.unless(
        error != ErrorCode.NOT_FOUND || !issued || !history.isIssued(about),
        Rule.STATUS_MOVES_FORWARD,
        node,
        about,
        error);
  }
}
