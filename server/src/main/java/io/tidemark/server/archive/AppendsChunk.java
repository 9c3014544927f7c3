package io.tidemark.server.archive;

import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.View;
import java.util.List;
import java.util.Optional;

/**
 * Stands in for log that the archive lacks, so that the record can retire all the same. It is a
 * {@link LogChunk} of one entry, made from the state, whose transactions have only the rows that
 * they appended. No restore reads it.
 */
final class AppendsChunk {
  private static final int MOST_TRANSACTIONS = 1 << 18;
  private static final int MOST_BYTES = 2 * Archiver.CHUNK_BYTES;

  private AppendsChunk() {}

  /**
   * The first chunk after one sequence number, which ends no later than another. None if this state
   * does not have all their rows.
   */
  static Optional<LogChunk> cut(View state, TermHistory terms, long after, long limit) {
    long term = terms.termAt(after + 1);
    long termEnd = terms.firstSeqnoAfter(term).orElse(Long.MAX_VALUE) - 1;
    long end = Math.min(Math.min(limit, termEnd), state.position().seqno());
    if (end <= after || Horizon.read(state::get).retiredThrough().seqno() > after) {
      return Optional.empty();
    }
    var found =
        AppendedRows.read(state, after, Math.min(end, after + MOST_TRANSACTIONS), MOST_BYTES);
    List<AppendedRows.Appended> rows = found.rows();
    long through = found.through();
    var writer = new BatchWriter();
    writer.begin(term, after + 1, 0);
    int next = 0;
    for (long seqno = after + 1; seqno <= through; seqno++) {
      for (; next < rows.size() && rows.get(next).seqno() == seqno; next++) {
        writer.insert(rows.get(next).key(), rows.get(next).stored().value());
      }
      writer.endTransaction();
    }
    var entry =
        new LogEntry(term, after + 1, writer.count(), LogEntry.Kind.DATA, writer.seal().payload());
    return Optional.of(
        new LogChunk(
            entry.lastId(),
            0,
            terms.truncateAfter(through),
            0,
            List.of(LogChunk.Packed.of(entry))));
  }
}
