package io.tidemark.sim;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.server.replica.Write;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import org.jspecify.annotations.Nullable;

/** One attempt at a write on one node, which judges the answers that it gets. */
final class Attempt implements Write {
  private final Cluster cluster;
  private final History history;
  private final Node node;
  private final Bank.Move move;
  private final Request request;
  private final TxId watermarkAtStart;
  private @Nullable TxId id;
  private @Nullable TxStatus status;
  private @Nullable TidemarkException refusal;

  Attempt(Cluster cluster, Node node, Bank.Move move, Request request) {
    this.cluster = cluster;
    this.node = node;
    this.move = move;
    history = cluster.history();
    this.request = request;
    watermarkAtStart = history.watermark();
  }

  Bank.Move move() {
    return move;
  }

  @Nullable TxId id() {
    return id;
  }

  /** The latest status that it was told. */
  @Nullable TxStatus status() {
    return status;
  }

  boolean refused() {
    return refusal != null;
  }

  /** Whether it will be told nothing more. */
  boolean over() {
    return !node.alive() || refusal != null || (status != null && status != TxStatus.PENDING);
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public void pending(Outcome.Applied outcome) {
    answered(outcome, TxStatus.PENDING);
    node.finals().await(outcome.id(), status -> settled(outcome, status));
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus settled) {
    answered(outcome, settled);
  }

  @Override
  public void refused(TidemarkException reason) {
    Violation.unless(id == null && refusal == null, Rule.ONCE_ONLY, move, "refused after", id);
    Violation.unless(reason.code() != ErrorCode.PROCEDURE_FAILED, Rule.SERIALIZABLE, move, reason);
    refusal = reason;
    cluster.world().tally().count("write refused");
  }

  private void answered(Outcome.Applied outcome, TxStatus told) {
    boolean follows = id == null ? refusal == null : id.equals(outcome.id()) && !over();
    Violation.unless(follows, Rule.STATUS_MOVES_FORWARD, move, id, status, "then", outcome, told);
    if (id == null && !outcome.duplicate()) {
      cluster.contract().record(() -> history.executed(outcome.id(), move));
    }
    id = outcome.id();
    status = told;
    cluster.world().trace(node, "answers move " + move.number() + ": " + id + " " + told);
    cluster.world().tally().count((outcome.duplicate() ? "duplicate " : "write ") + told);
    cluster.contract().judge(() -> judge(outcome, told));
  }

  private void judge(Outcome.Applied outcome, TxStatus told) {
    TxId named = outcome.id();
    TxStatus truth =
        history.status(named, told == TxStatus.PENDING ? watermarkAtStart : history.watermark());
    Violation.unless(told == truth, Rule.STATUS_MOVES_FORWARD, node, named, told, "but is", truth);
    boolean wasInvalid = history.status(named, watermarkAtStart) == TxStatus.INVALID;
    Violation.unless(!wasInvalid, Rule.INVALID_IS_GONE, node, "answers", move, "with", named);
    History.Version version = history.version(named);
    Violation.unless(move.equals(version.move()), Rule.ONCE_ONLY, named, "is not", move);
    Result expected = version.parent().state().resultOf(move);
    Violation.unless(
        expected.equals(outcome.result()), Rule.SERIALIZABLE, outcome, "should be", expected);
  }
}
