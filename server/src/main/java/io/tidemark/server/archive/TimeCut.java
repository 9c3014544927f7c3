package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.Engine;
import java.io.IOException;
import java.util.List;

/**
 * Finds where a restore to a time ends: before the first entry that is dated later. Dates never
 * fall, so that is exact, except in log that a release up to 0.2.0 wrote.
 */
final class TimeCut {
  private static final int READ_BYTES = 8 << 20;

  private final BatchReader reader = new BatchReader();
  private final long lastMillis;
  private boolean isInOrder;

  /** For a replay that starts from this engine's state. */
  TimeCut(long lastMillis, Engine start) throws IOException {
    this.lastMillis = lastMillis;
    try (Snapshot state = Snapshot.of(start.view())) {
      long latestMillis = LedgerTime.latestMillis(state);
      if (latestMillis > lastMillis) {
        throw new IOException(
            "the archive's copy of the state at %s is dated after that time. Give the ID to restore to"
                .formatted(state.version()));
      }
      isInOrder = latestMillis > 0;
    }
  }

  /** Takes each batch in turn. Among dated ones, the mark of an earlier restore has no date. */
  boolean admits(TxBatch batch) {
    isInOrder |= reader.open(batch).isDated();
    return reader.wallMillis() <= lastMillis || (isInOrder && !reader.isDated());
  }

  /**
   * If the clocks went back under an earlier release, the time names several places in the log, and
   * to take the first would drop commits in silence. So this reads all the rest of that log.
   */
  void requireNothingLaterInTime(ArchivedLog log, TermHistory terms, TxId reached, long lastSeqno)
      throws IOException {
    TxId inTime = reached;
    boolean isPast = isInOrder;
    for (long seqno = reached.seqno(); seqno < lastSeqno && !isPast; ) {
      for (LogEntry entry : entriesAfter(seqno, log, terms, reached)) {
        isPast |= !admits(Batches.of(entry)) && isInOrder;
        long millis = reader.wallMillis();
        long disorder = isInOrder ? 0 : LedgerTime.OLD_DISORDER_MILLIS;
        if (!isPast && millis > 0 && millis <= lastMillis - disorder) {
          inTime = entry.lastId();
        }
        seqno = entry.lastSeqno();
      }
    }
    if (!inTime.equals(reached)) {
      throw new IOException(
          ("the clocks went back: what follows %s is dated after that time, and the later %s before"
                  + " it. Give the ID to restore to")
              .formatted(reached, inTime));
    }
  }

  private static List<LogEntry> entriesAfter(
      long seqno, ArchivedLog log, TermHistory terms, TxId reached) throws IOException {
    String doubt =
        ("the archive cannot give the log after %s, where an earlier release may have dated commits"
                + " before that time. If the clocks never went back, restore to %s")
            .formatted(new TxId(terms.termAt(seqno), seqno), reached);
    try {
      List<LogEntry> entries = log.read(terms, seqno, READ_BYTES);
      if (entries.isEmpty()) {
        throw new IOException(doubt);
      }
      return entries;
    } catch (DamagedObjectException e) {
      throw new IOException(doubt, e);
    }
  }
}
