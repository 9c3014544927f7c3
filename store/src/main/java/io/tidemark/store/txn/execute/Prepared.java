package io.tidemark.store.txn.execute;

import io.tidemark.api.TidemarkException;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.flat.RunBytes;
import io.tidemark.store.txn.request.RequestRecord;
import io.tidemark.store.window.Lineage;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that has run against a snapshot and waits for the {@link
 * io.tidemark.store.txn.sequence.Sequencer}. It holds no resource, so it may be dropped, and then
 * has no effect.
 *
 * @param <T> the caller's token, which comes back with the outcome
 */
public final class Prepared<T> {
  /** How a run ended. */
  public sealed interface Ending {
    /** It becomes a transaction. */
    record Ran(Result result, RequestRecord record) implements Ending {
      /** A call that only reads keeps its result if that costs about what a payment does. */
      private static final int LONGEST_READ_RESULT = 1024;

      Verdict verdict(boolean writes) {
        if (result instanceof Result.Declined) {
          return record.isCancellation() ? Verdict.CANCELLED : Verdict.DECLINED;
        }
        return !writes && result.json().length() > LONGEST_READ_RESULT
            ? Verdict.READ
            : Verdict.RETURNED;
      }
    }

    /** It did not run: its request ID was taken, or the run is of no use. */
    record Answered(Outcome outcome) implements Ending {}

    /**
     * It is refused, unless another attempt at its request has been sequenced meanwhile.
     *
     * @param record null if the request is too malformed to have one
     */
    record Failed(TidemarkException error, @Nullable RequestRecord record) implements Ending {}

    /** What the run leaves on record about its request, if another attempt could matter to it. */
    default @Nullable RequestRecord record() {
      return null;
    }

    /** What the run returned, or null if it becomes no transaction. */
    default @Nullable Result result() {
      return null;
    }

    /** The earlier attempt that its snapshot holds, if that is why it did not run. */
    default Outcome.@Nullable Applied duplicate() {
      return this instanceof Answered(Outcome.Applied earlier) ? earlier : null;
    }
  }

  public final Attempt<T> attempt;
  public final Ending ending;
  public final Lineage lineage;
  public final List<Span> ranges;
  public final Spans rangeUnion;

  /** The ranges to the ends that were asked for, which a scan with a limit may not have reached. */
  final List<Span> asked;

  /** The run's version, or a later one up to which no write has touched the ranges. */
  public long rangesSeqno;

  public final long runNanos;

  private final RunBytes flat;
  private final int keys;

  Prepared(
      Attempt<T> attempt,
      Snapshot snapshot,
      Ending ending,
      ReadWriteSet readWriteSet,
      RunBytes flat,
      long runNanos) {
    this.attempt = attempt;
    this.ending = ending;
    this.lineage = snapshot.lineage();
    this.flat = flat;
    this.keys = readWriteSet.accesses().size();
    this.ranges = List.copyOf(readWriteSet.ranges());
    this.asked = List.copyOf(readWriteSet.asked());
    this.rangeUnion = Spans.of(ranges);
    // The quick calls of a rerun are cheaper to check all at once.
    boolean later = attempt.wasDeferred() && runNanos <= RerunLimits.LATE_NANOS;
    this.rangesSeqno =
        ranges.isEmpty() || later ? snapshot.version().seqno() : snapshot.unchangedUpTo(rangeUnion);
    this.runNanos = runNanos;
  }

  /** Another replica's run, on a version that this lineage holds. */
  Prepared(Attempt<T> attempt, Lineage lineage, Ending ending, FlatRun run, RunBytes flat) {
    this.attempt = attempt;
    this.ending = ending;
    this.lineage = lineage;
    this.flat = flat;
    this.keys = run.keyCount();
    this.ranges = List.of();
    this.asked = List.of();
    this.rangeUnion = Spans.NONE;
    this.rangesSeqno = run.seqno();
    this.runNanos = run.runNanos();
  }

  public T token() {
    return attempt.token;
  }

  /** What the run returned, or null if it ended in a refusal or as a duplicate. */
  public @Nullable Result result() {
    return ending.result();
  }

  /** What it read and would write, for {@link FlatRun#open}. */
  public RunBytes flat() {
    return flat;
  }

  /** How many keys the sequencer has to look at, which is what its time depends on. */
  public int keys() {
    return keys;
  }

  /** About the heap that the run's keys, values and result take. */
  public long bytes() {
    return flat.size() + (result() instanceof Result.Returned(var json) ? json.length() : 0);
  }

  public boolean isClientTransaction() {
    return attempt.request.operation() instanceof Operation.Commit commit
        && !(commit.reads().isEmpty() && commit.ranges().isEmpty());
  }
}
