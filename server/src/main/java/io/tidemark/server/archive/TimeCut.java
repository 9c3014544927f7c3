package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.server.transfer.Restoration.Point;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.Engine;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Finds where a restore to a time ends: before the first entry that is dated later. Dates never
 * fall, so that is exact, except in log that a release up to 0.2.0 wrote.
 */
final class TimeCut {
  private static final int READ_BYTES = 8 << 20;
  private static final int SEARCH_BYTES = 64 << 10;
  private static final int MOST_UNDATED = 1000;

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

  /** What comes first after a sequence number, leaving out entries that have no date. */
  private sealed interface Next {}

  private record Dated(LogEntry entry, long millis) implements Next {}

  /** The entry after this sequence number is missing or damaged. */
  private record Hole(long after) implements Next {}

  private record Nothing() implements Next {}

  /**
   * Searches the log by halves for the last ID at or before both limits, and refuses a time before
   * the history's first date.
   *
   * @param copied the replay begins here. So a hole before this is passed, and no cut lies beyond
   *     one after it
   */
  static Point find(
      ArchivedLog log, TermHistory terms, long copied, long lastSeqno, long lastMillis)
      throws IOException {
    long cut = lastSeqno;
    long millis = 0;
    long firstLateMillis = 0;
    // For an ID only its date is sought, so older log need not be at hand.
    long low = lastMillis == Long.MAX_VALUE ? Math.max(0, lastSeqno - MOST_UNDATED) : 0;
    for (long high = lastSeqno; low < high; ) {
      long middle = low + (high - low) / 2;
      switch (nextAfter(middle, log, terms, high)) {
        case Dated next when next.millis <= lastMillis -> {
          millis = next.millis;
          low = next.entry.lastSeqno();
        }
        case Dated next -> {
          cut = next.entry.firstSeqno() - 1;
          firstLateMillis = next.millis;
          high = middle;
        }
        case Hole hole when hole.after < copied -> low = hole.after + 1;
        case Hole _ -> {
          firstLateMillis = 0;
          high = middle;
        }
        // Most often the history ends with entries that have no date, such as an election's.
        case Nothing _ -> high = middle;
      }
    }
    if (low == 0 && firstLateMillis > 0) {
      throw new IOException(
          "that time is before the cluster's first transaction, which is dated "
              + Instant.ofEpochMilli(firstLateMillis));
    }
    return new Point(new TxId(terms.termAt(cut), cut), terms.truncateAfter(cut), millis);
  }

  private static Next nextAfter(long seqno, ArchivedLog log, TermHistory terms, long limit)
      throws IOException {
    var reader = new BatchReader();
    for (long after = seqno; after < limit; ) {
      List<LogEntry> entries = entriesIfWhole(after, log, terms);
      if (entries.isEmpty()) {
        return new Hole(after);
      }
      for (LogEntry entry : entries) {
        long millis = reader.open(Batches.of(entry)).wallMillis();
        if (entry.firstSeqno() <= limit && millis > 0) {
          return new Dated(entry, millis);
        }
        after = entry.lastSeqno();
      }
    }
    return new Nothing();
  }

  private static List<LogEntry> entriesIfWhole(long seqno, ArchivedLog log, TermHistory terms)
      throws IOException {
    try {
      return log.read(terms, seqno, SEARCH_BYTES);
    } catch (DamagedObjectException _) {
      return List.of(); // The load says so, if it needs that chunk.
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
