package io.tidemark.server.archive;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** The archive as one caller reads it. */
record ArchiveReader(ArchivedLog log, ArchiveRetention retention, Reading reading) {
  /**
   * None if the next entry is lacking, or is damaged and was given up. Throws {@code TOO_OLD} if
   * the retention has deleted it.
   */
  List<LogEntry> read(TermHistory terms, long seqno, int maxBytes) throws IOException {
    if (reading.fetchedOnly()) {
      return log.readFetched(terms, seqno, maxBytes, reading.appendsOnly());
    }
    List<LogEntry> entries = stored(terms, seqno, maxBytes);
    GivenUp.Edge edge = entries.isEmpty() ? retention.edgeFor(reading, terms).orElse(null) : null;
    if (edge == null || edge.last().seqno() <= seqno) {
      return entries;
    }
    TxId last = edge.last();
    if (edge.millis() < reading.sinceMillis()) {
      return List.of(new LogEntry(last.term(), last.seqno(), 1, LogEntry.Kind.LEADER, new byte[0]));
    }
    throw TidemarkException.about(
        ErrorCode.TOO_OLD,
        last,
        "the archive's retention has given up the log through %s (%s); ask for what follows that"
            .formatted(last, Instant.ofEpochMilli(edge.millis())));
  }

  private List<LogEntry> stored(TermHistory terms, long seqno, int maxBytes) throws IOException {
    try {
      return reading.appendsOnly()
          ? log.readAppends(terms, seqno, maxBytes)
          : log.read(terms, seqno, maxBytes);
    } catch (DamagedObjectException e) {
      if (!reading.archiveOnly() && !LogReach.ofLog(log, terms).isGivenUp(e, seqno)) {
        throw e;
      }
      return List.of();
    }
  }
}
