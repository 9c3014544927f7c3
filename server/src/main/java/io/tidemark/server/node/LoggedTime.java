package io.tidemark.server.node;

import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.SegmentedLog;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;

/** When the last transaction of a log that has just been opened was made. */
final class LoggedTime {
  /** An idle cluster's log ends with its elections and boots, which have no time. */
  private static final int MOST_ENTRIES = 256;

  private LoggedTime() {}

  /** In milliseconds since 1970, or zero if the end of the log does not tell. */
  static long read(SegmentedLog log) {
    long seqno = log.log().last().seqno();
    try {
      for (int i = 0; i < MOST_ENTRIES && seqno > log.reader().base().seqno(); i++) {
        LogEntry entry = log.reader().read(seqno - 1, 1).getFirst();
        if (entry.kind() == LogEntry.Kind.DATA) {
          var batch = new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload());
          return new BatchReader().open(batch).wallMillis();
        }
        seqno = entry.firstSeqno() - 1;
      }
    } catch (DamagedLogException _) {
      // The state has that entry, so the node starts without it.
    }
    return 0;
  }
}
