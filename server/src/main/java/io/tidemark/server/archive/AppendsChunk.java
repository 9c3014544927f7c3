package io.tidemark.server.archive;

import io.tidemark.api.procedure.RecordKey;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import java.util.ArrayList;
import java.util.Comparator;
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
  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final ScanRange RECORD =
      ScanRange.forward(
          new byte[] {Family.RECORD.code()}, new byte[] {Family.RECORD.code(), RecordKey.MARK});

  @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
  private record Appended(long seqno, int number, byte[] key, byte[] value) {}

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
    List<Appended> rows = new ArrayList<>();
    long through = gather(state, after, Math.min(end, after + MOST_TRANSACTIONS), rows);
    rows.sort(Comparator.comparingLong(Appended::seqno).thenComparingInt(Appended::number));
    var writer = new BatchWriter();
    writer.begin(term, after + 1, 0);
    int next = 0;
    for (long seqno = after + 1; seqno <= through; seqno++) {
      for (; next < rows.size() && rows.get(next).seqno == seqno; next++) {
        writer.insert(rows.get(next).key, rows.get(next).value);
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

  /**
   * Rows come in key order, so the span is halved whenever they outgrow a chunk. Returns its end.
   */
  private static long gather(View state, long after, long limit, List<Appended> rows) {
    long through = limit;
    long bytes = 0;
    try (Cursor cursor = state.scanAppended(RECORD, after, limit)) {
      while (cursor.next()) {
        byte[] key = cursor.key();
        var stored = cursor.value();
        if (stored.seqno() <= through && !RequestKeys.RESULTS.contains(key)) {
          int number = RecordKey.number(Space.userKey(key));
          rows.add(new Appended(stored.seqno(), number, key, stored.value()));
          bytes += bytesOf(rows.getLast());
        }
        while (bytes > MOST_BYTES && through > after + 1) {
          long half = after + (through - after) / 2;
          rows.removeIf(row -> row.seqno > half);
          bytes = rows.stream().mapToLong(AppendsChunk::bytesOf).sum();
          through = half;
        }
      }
    }
    return through;
  }

  private static long bytesOf(Appended row) {
    return (long) row.key.length + row.value.length + ROW_OVERHEAD_BYTES;
  }
}
