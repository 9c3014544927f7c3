package io.tidemark.store.period;

import io.tidemark.api.Bytes;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Summary} of each sealed period in turn, a few thousand rows at a step. Sealed
 * rows never change, so it holds no version between steps, and any replica comes to the same hash.
 * One thread.
 */
public final class Summariser {
  private static final int STEP_ROWS = 4096;
  private static final int STEP_BYTES = 4 << 20;

  /** A row takes 40 bytes of heap until its stretch ends. */
  private static final int MOST_STRETCH_ROWS = 1 << (Stretch.INDEX_BITS - 1);

  /** What a step came to. */
  public sealed interface Step {
    /** No period lacks its summary, or this replica's engine does not have its rows yet. */
    record Idle() implements Step {}

    record Busy() implements Step {}

    /** The summary is made, and this stores it. It is offered until the state has it. */
    record Done(Operation write) implements Step {}
  }

  private final int mostStretchRows;

  /** All earlier periods have their summaries. */
  private long next;

  private @Nullable Work work;

  public Summariser() {
    this(MOST_STRETCH_ROWS);
  }

  Summariser(int mostStretchRows) {
    this.mostStretchRows = mostStretchRows;
  }

  public Step step(Snapshot committed, Catalog catalog) {
    Horizon horizon = Horizon.decode(committed.get(Horizon.TABLE, Horizon.KEY));
    next = Math.max(next, horizon.retiredPeriods());
    while (committed.get(Summary.TABLE, Period.key(next)) != null) {
      next++;
    }
    if (next >= horizon.period()) {
      work = null;
      return new Step.Idle();
    }
    if (work == null || work.period.number() != next) {
      long after = next == 0 ? 0 : Period.read(committed, next - 1).last().seqno();
      work = new Work(Period.read(committed, next), after);
    }
    return work.step(committed, catalog);
  }

  private final class Work {
    private final Period period;
    private final RecordHash hash = new RecordHash();
    private final Tally tally = new Tally();
    private long span = 1 << Stretch.SEQNO_BITS;
    private Stretch stretch;
    private Step.@Nullable Done done;

    Work(Period period, long after) {
      this.period = period;
      this.stretch = stretchAfter(after);
    }

    Step step(Snapshot committed, Catalog catalog) {
      if (done != null) {
        return done;
      }
      try (Cursor inOrder =
          committed.drainedAppendsInOrder(stretch.after, stretch.through).orElse(null)) {
        return inOrder == null
            ? stepInKeyOrder(committed, catalog)
            : stepInCommitOrder(inOrder, catalog);
      }
    }

    /** The record's files give a whole stretch in one step. */
    private Step stepInCommitOrder(Cursor rows, Catalog catalog) {
      var read = new Stretch(stretch.after, stretch.through);
      long through = stretch.through;
      for (long bytes = 0, seqno = 0; rows.next(); ) {
        Versioned row = rows.value();
        if (row.seqno() > seqno && (read.rows() >= STEP_ROWS || bytes >= STEP_BYTES)) {
          through = seqno;
          break;
        }
        seqno = row.seqno();
        bytes += row.value().length;
        read.add(rows.key(), row, catalog);
      }
      stretch = read;
      return endStretchAt(through);
    }

    private Step stepInKeyOrder(Snapshot committed, Catalog catalog) {
      var found = committed.drainedAppends(stretch.from(), stretch.after, stretch.through);
      if (found.isEmpty()) {
        return new Step.Idle();
      }
      try (Cursor rows = found.get()) {
        for (long count = 0, bytes = 0; count < STEP_ROWS && bytes < STEP_BYTES; count++) {
          if (!rows.next()) {
            return endStretchAt(stretch.through);
          }
          Versioned row = rows.value();
          bytes += row.value().length;
          stretch.add(rows.key(), row, catalog);
        }
      }
      if (stretch.rows() > mostStretchRows && span > 1) {
        span = Math.max(1, (stretch.through - stretch.after) / 4);
        stretch = stretchAfter(stretch.after);
      }
      return new Step.Busy();
    }

    private Step endStretchAt(long through) {
      stretch.finish(hash);
      tally.addAll(stretch.tally);
      if (stretch.rows() < mostStretchRows / 4) {
        span = Math.min(2 * span, 1 << Stretch.SEQNO_BITS);
      }
      stretch = stretchAfter(through);
      if (stretch.after < period.last().seqno()) {
        return new Step.Busy();
      }
      String digest = hash.finish();
      Bytes value =
          new Summary(period.number(), period.last(), digest, tally.rows(), tally.totals())
              .encode();
      var put = new Mutation.Put(Summary.TABLE.name(), Period.key(period.number()), value);
      done = new Step.Done(new Operation.ServerWrite(List.of(put)));
      return done;
    }

    private Stretch stretchAfter(long seqno) {
      return new Stretch(seqno, Math.min(seqno + span, period.last().seqno()));
    }
  }
}
