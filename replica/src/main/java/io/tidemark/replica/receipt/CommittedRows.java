package io.tidemark.replica.receipt;

import com.google.common.primitives.Longs;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.Batches;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import io.tidemark.store.tree.RowSource;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads committed record rows from the engine, or from the log if they are retired or undrained.
 */
public final class CommittedRows implements RowSource {
  private static final int MOST_BYTES = 8 << 20;
  private static final int MOST_TRANSACTIONS = 1 << 20;
  private static final int LOG_BYTES_PER_TRANSACTION = 512;

  private final Engine engine;
  private final LogReader log;
  private final TermHistory terms;

  /** Ask it only about transactions that are Committed in this history of terms. */
  public CommittedRows(Engine engine, LogReader log, TermHistory terms) {
    this.engine = engine;
    this.log = log;
    this.terms = terms;
  }

  @Override
  public AppendedRows read(long after, long through) {
    long retired;
    try (View state = engine.view()) {
      retired = Horizon.read(state::get).retiredThrough().seqno();
      long limit = Longs.min(through, state.position().seqno(), after + MOST_TRANSACTIONS);
      if (after >= retired && after < limit) {
        return AppendedRows.read(state, after, limit, MOST_BYTES);
      }
    }
    try {
      return fromLog(after, after < retired ? Math.min(through, retired) : through);
    } catch (TrimmedException e) {
      throw after < retired
          ? new TidemarkException(
              ErrorCode.TOO_OLD,
              "the rows that this needs are retired, and the archive has given them up")
          : notOnDisk().withCause(e);
    }
  }

  /** False only if the log still has the transaction, and shows no write of it in the space. */
  boolean mayHaveWritten(TxId id, Space space) {
    try {
      return log.read(id.seqno() - 1, LOG_BYTES_PER_TRANSACTION).stream()
          .filter(entry -> entry.term() == id.term())
          .noneMatch(entry -> showsNoWrite(entry, id.seqno(), space));
    } catch (TrimmedException | DamagedLogException | TidemarkException outOfReach) {
      return true;
    }
  }

  private static boolean showsNoWrite(LogEntry entry, long seqno, Space space) {
    for (var batch = new BatchReader().openCold(Batches.of(entry)); batch.nextTransaction(); ) {
      boolean wrote = false;
      while (batch.nextWriteIn(space.family())) {
        wrote |= space.contains(batch.copyKey());
      }
      if (batch.seqno() == seqno) {
        return !wrote;
      }
    }
    return false;
  }

  private AppendedRows fromLog(long after, long through) {
    List<AppendedRows.Appended> rows = new ArrayList<>();
    var key = new ByteSlice();
    long reached = after;
    int bytes = (int) Math.min(MOST_BYTES, (through - after) * LOG_BYTES_PER_TRANSACTION);
    for (LogEntry entry : log.read(after, bytes)) {
      // The disk may still hold a deposed leader's entry where a committed one now belongs.
      if (reached == through || terms.termAt(entry.lastSeqno()) != entry.term()) {
        break;
      }
      Appends listed = AppendFinder.rowsOf(Batches.of(entry));
      for (int row = listed.firstAbove(reached), end = listed.firstAbove(through);
          row < end;
          row++) {
        rows.add(new AppendedRows.Appended(listed.key(row, key).toArray(), listed.version(row)));
      }
      reached = Math.min(through, entry.lastSeqno());
    }
    if (reached <= after) {
      throw notOnDisk();
    }
    return new AppendedRows(rows, reached);
  }

  private static TidemarkException notOnDisk() {
    return TidemarkException.unavailable("this node's disk has not taken what is committed");
  }
}
