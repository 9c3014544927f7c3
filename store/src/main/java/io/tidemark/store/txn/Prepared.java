package io.tidemark.store.txn;

import io.tidemark.store.Snapshot;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that has run against a snapshot and waits for the {@link Sequencer}. It holds no
 * resource, so it may be dropped, and then has no effect.
 *
 * @param <T> the caller's token, which comes back with the outcome
 */
public final class Prepared<T> {
  /** How a run ended. */
  sealed interface Ending {
    /** It becomes a transaction, with this record if the request has an ID. */
    record Ran(Result result, @Nullable RequestRecord record) implements Ending {}

    /** It is a duplicate or a refusal, and writes nothing. */
    record Answered(Outcome outcome) implements Ending {}
  }

  final Attempt<T> attempt;
  final Ending ending;
  final Lineage lineage;
  final long seqno;
  final List<Access> accesses;
  final List<Span> ranges;
  final Spans rangeUnion;

  /** No write touched the ranges up to here, as the executor has checked already. */
  final long rangesSeqno;

  final long runNanos;

  Prepared(
      Attempt<T> attempt,
      Snapshot snapshot,
      Ending ending,
      List<Access> accesses,
      List<Span> ranges,
      long runNanos) {
    this.attempt = attempt;
    this.ending = ending;
    this.lineage = snapshot.lineage();
    this.seqno = snapshot.version().seqno();
    this.accesses = accesses;
    this.ranges = ranges;
    this.rangeUnion = Spans.of(ranges);
    this.rangesSeqno = ranges.isEmpty() ? seqno : snapshot.unchangedUpTo(rangeUnion);
    this.runNanos = runNanos;
  }

  /** Another replica's run, on a version that this lineage holds. */
  Prepared(Attempt<T> attempt, Lineage lineage, Shipment shipment) {
    this.attempt = attempt;
    this.ending = shipment.ending();
    this.lineage = lineage;
    this.seqno = shipment.version().seqno();
    this.accesses = shipment.accesses();
    this.ranges = List.of();
    this.rangeUnion = Spans.NONE;
    this.rangesSeqno = seqno;
    this.runNanos = shipment.runNanos();
  }

  public T token() {
    return attempt.token;
  }

  /** How many keys the sequencer has to look at, which is what its time depends on. */
  public int keys() {
    return accesses.size();
  }

  boolean isClientTransaction() {
    return attempt.request.operation() instanceof Operation.Commit commit
        && !(commit.reads().isEmpty() && commit.ranges().isEmpty());
  }
}
