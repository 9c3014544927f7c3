package io.tidemark.store.txn.oracle;

import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that has run against a snapshot and waits for the {@link
 * io.tidemark.store.txn.oracle.OldSequencer}. It holds no resource, so it may be dropped, and then
 * has no effect.
 *
 * @param <T> the caller's token, which comes back with the outcome
 */
public final class OldPrepared<T> {
  static final long NEVER = Long.MAX_VALUE;

  /** How a run ended. */
  public sealed interface Ending {
    /** It becomes a transaction. */
    record Ran(Result result, OldRequestRecord record) implements Ending {}

    /** It did not run: its request ID was taken, or the run is of no use. */
    record Answered(Outcome outcome) implements Ending {}

    /**
     * It is refused, unless another attempt at its request has been sequenced meanwhile.
     *
     * @param record null if the request is too malformed to have one
     */
    record Failed(TidemarkException error, @Nullable OldRequestRecord record) implements Ending {}
  }

  public final OldAttempt<T> attempt;
  public final Ending ending;
  public final Lineage lineage;
  public final long seqno;
  public final List<OldKeyAccess> accesses;
  public final List<Span> ranges;
  public final Spans rangeUnion;

  /** The ranges to the ends that were asked for, which a scan with a limit may not have reached. */
  List<Span> asked = List.of();

  /** No write touched the ranges up to here, as has been checked already. */
  public long rangesSeqno;

  public final long runNanos;

  /** The wall time from which on the run no longer holds. */
  public long expiryMillis = NEVER;

  /** The run holds only if it gets this date or a later one. */
  public long earliestMillis;

  OldPrepared(
      OldAttempt<T> attempt,
      Snapshot snapshot,
      Ending ending,
      List<OldKeyAccess> accesses,
      List<Span> ranges,
      long runNanos) {
    this.attempt = attempt;
    this.ending = ending;
    this.lineage = snapshot.lineage();
    this.seqno = snapshot.version().seqno();
    this.accesses = accesses;
    this.ranges = ranges;
    this.rangeUnion = Spans.of(ranges);
    // The quick calls of a rerun are cheaper to check all at once.
    boolean later = attempt.wasDeferred() && runNanos <= OldRerunLimits.LATE_NANOS;
    this.rangesSeqno = ranges.isEmpty() || later ? seqno : snapshot.unchangedUpTo(rangeUnion);
    this.runNanos = runNanos;
  }

  /** Another replica's run, on a version that this lineage holds. */
  OldPrepared(OldAttempt<T> attempt, Lineage lineage, OldRunCodec encoded) {
    this.attempt = attempt;
    this.ending = encoded.ending();
    this.lineage = lineage;
    this.seqno = encoded.version().seqno();
    this.accesses = encoded.accesses();
    this.ranges = List.of();
    this.rangeUnion = Spans.NONE;
    this.rangesSeqno = seqno;
    this.runNanos = encoded.runNanos();
    this.expiryMillis = encoded.expiryMillis();
  }

  public T token() {
    return attempt.token;
  }

  /** What the run returned, or null if it ended in a refusal or as a duplicate. */
  public @Nullable Result result() {
    return ending instanceof Ending.Ran ran ? ran.result() : null;
  }

  /** The earlier attempt that its snapshot holds, if that is why it did not run. */
  public Outcome.@Nullable Applied duplicate() {
    return ending instanceof Ending.Answered(Outcome.Applied earlier) ? earlier : null;
  }

  /** How many keys the sequencer has to look at, which is what its time depends on. */
  public int keys() {
    return accesses.size();
  }

  /** About the heap that the run's keys, values and result take. */
  public long bytes() {
    long bytes = result() instanceof Result.Returned(var json) ? json.length() : 0;
    for (OldKeyAccess access : accesses) {
      bytes += access.bytes();
    }
    return bytes;
  }

  public boolean isClientTransaction() {
    return attempt.request.operation() instanceof Operation.Commit commit
        && !(commit.reads().isEmpty() && commit.ranges().isEmpty());
  }
}
