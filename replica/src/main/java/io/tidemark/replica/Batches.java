package io.tidemark.replica;

import io.tidemark.log.LogEntry;
import io.tidemark.store.data.TxBatch;

/** The log's entries as the store takes them. */
public final class Batches {
  private Batches() {}

  /** The entry's writes. Only entries of data have any. */
  public static TxBatch of(LogEntry entry) {
    byte[] writes = entry.kind() == LogEntry.Kind.DATA ? entry.payload() : new byte[0];
    return new TxBatch(entry.term(), entry.firstSeqno(), entry.count(), writes);
  }
}
