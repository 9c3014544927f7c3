package io.tidemark.sim;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.status.ReplicaStatus;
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
  private final Wait wait;
  private final TxId watermarkAtStart;
  private @Nullable TxId id;
  private @Nullable TxStatus status;
  private @Nullable TidemarkException refusal;
  private boolean unknown;

  Attempt(Cluster cluster, Node node, Bank.Move move, Wait wait) {
    this.cluster = cluster;
    this.node = node;
    this.move = move;
    history = cluster.history();
    history.requested(move);
    request = move.request();
    this.wait = wait;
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

  @Nullable TidemarkException refusal() {
    return refusal;
  }

  boolean unknown() {
    return unknown;
  }

  /** Whether it was told that it has no effect, ever. */
  boolean inVain() {
    return refusal != null || status == TxStatus.INVALID;
  }

  /** Whether it will be told nothing more. */
  boolean over() {
    return !node.alive()
        || refusal != null
        || unknown
        || (status != null && status != TxStatus.PENDING);
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public Wait waitsFor() {
    return wait;
  }

  @Override
  public void pending(Outcome.Applied outcome) {
    answered(outcome, TxStatus.PENDING);
    node.reads().answeredPending(outcome.id());
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus settled) {
    answered(outcome, settled);
  }

  @Override
  public void refused(TidemarkException reason) {
    Violation.unless(id == null && !over(), Rule.ONCE_ONLY, move, "refused after", id);
    boolean failed = reason.code() == ErrorCode.PROCEDURE_FAILED && move.kind() != Bank.Kind.BLOCKS;
    failed |= reason.code() == ErrorCode.FORBIDDEN || reason.code() == ErrorCode.BAD_REQUEST;
    Violation.unless(!failed, Rule.SERIALIZABLE, move, reason);
    Violation.unless(reason.code() != ErrorCode.UNKNOWN, Rule.ONCE_ONLY, move, reason);
    cluster.world().trace(node, "refuses move " + move.number() + ": " + reason.getMessage());
    if (reason.code() == ErrorCode.CONFLICT) {
      cluster
          .contract()
          .judge(
              () ->
                  Violation.unless(
                      history.hasConflict(move, watermarkAtStart),
                      Rule.SERIALIZABLE,
                      move,
                      "has no cause for",
                      reason));
      cluster.world().tally().count("conflict");
    }
    refusal = reason;
    cluster.world().tally().count("write refused");
  }

  @Override
  public void unknown(TidemarkException reason) {
    Violation.unless(!over(), Rule.ONCE_ONLY, move, "is answered twice");
    unknown = true;
    cluster.world().trace(node, "cannot tell of move " + move.number());
    cluster.world().tally().count("write unknown");
  }

  private void answered(Outcome.Applied outcome, TxStatus told) {
    boolean follows = !over() && (id == null || id.equals(outcome.id()));
    Violation.unless(follows, Rule.STATUS_MOVES_FORWARD, move, id, status, "then", outcome, told);
    id = outcome.id();
    status = told;
    cluster.world().trace(node, "answers move " + move.number() + ": " + id + " " + told);
    cluster.world().tally().count((outcome.duplicate() ? "duplicate " : "write ") + told);
    if (outcome.duplicate() && history.status(outcome.id(), watermarkAtStart) == TxStatus.PENDING) {
      cluster.world().tally().count("duplicate of a Pending write");
    }
    judge(outcome, told);
  }

  private void judge(Outcome.Applied outcome, TxStatus told) {
    TxId named = outcome.id();
    TxStatus truth =
        history.status(named, told == TxStatus.PENDING ? watermarkAtStart : history.watermark());
    Violation.unless(told == truth, Rule.STATUS_MOVES_FORWARD, node, named, told, "but is", truth);
    boolean wasInvalid = history.status(named, watermarkAtStart) == TxStatus.INVALID;
    Violation.unless(!wasInvalid, Rule.INVALID_IS_GONE, node, "answers", move, "with", named);
    if (told != TxStatus.INVALID && wait != Wait.FINAL_AHEAD_OF_READS) {
      ReplicaStatus replicaStatus = node.replicaStatus();
      TxId readable =
          told == TxStatus.PENDING ? replicaStatus.applied() : replicaStatus.committed();
      boolean included = history.version(readable).includes(named);
      Violation.unless(included, Rule.OWN_WRITES, node, "answers", named, "at", readable);
    }
    History.Version version = history.version(named);
    Violation.unless(
        !outcome.duplicate() || history.attemptsAt(move) > 1,
        Rule.ONCE_ONLY,
        move,
        "is its own duplicate");
    Violation.unless(move.equals(version.move()), Rule.ONCE_ONLY, named, "is not", move);
    Result expected = version.parent().state().resultOf(move);
    Violation.unless(
        expected.equals(outcome.result()), Rule.SERIALIZABLE, outcome, "should be", expected);
    if (expected instanceof Result.Declined declined) {
      cluster.world().tally().count("declined: " + declined.reason());
    } else if (move.booking() != null) {
      cluster.world().tally().count("client transaction that read " + move.booking().basis());
    }
  }
}
