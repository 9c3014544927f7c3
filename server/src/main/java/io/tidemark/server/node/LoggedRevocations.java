package io.tidemark.server.node;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.SegmentedLog;
import io.tidemark.store.Catalog;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The certificates that release 0.1.0 revoked in entries which the engine has not taken yet. That
 * release replaced a machine by revocation alone, so the old one and its successor are both of
 * generation 0, and nothing else tells them apart.
 */
final class LoggedRevocations {
  private static final int READ_BYTES = 4 << 20;

  private LoggedRevocations() {}

  /** Their serial numbers, committed or not, from the entries before the first list of members. */
  static Set<String> read(SegmentedLog log, TxId engine, Catalog catalog) {
    Space revoked = Space.of(catalog.table("sys.revoked"));
    var steps = log.log().members().steps();
    long end = steps.isEmpty() ? log.log().last().seqno() : steps.getFirst().seqno();
    var serials = new HashSet<String>();
    for (long seqno = engine.seqno(); seqno < end; ) {
      List<LogEntry> entries = log.reader().read(seqno, READ_BYTES);
      for (LogEntry entry : entries) {
        if (entry.kind() == LogEntry.Kind.DATA && entry.lastSeqno() <= end) {
          collect(entry, revoked, serials);
        }
      }
      seqno = entries.getLast().lastSeqno();
    }
    return Set.copyOf(serials);
  }

  private static void collect(LogEntry entry, Space revoked, Set<String> serials) {
    var batch = new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload());
    for (var writes = new BatchReader().open(batch); writes.next(); ) {
      byte[] key = writes.copyKey();
      if (revoked.contains(key)) {
        serials.add(Space.userKey(key).asUtf8());
      }
    }
  }
}
