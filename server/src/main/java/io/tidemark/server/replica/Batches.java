package io.tidemark.server.replica;

import io.tidemark.log.Entry;
import io.tidemark.store.data.Batch;

/** The log's entries as the store takes them. */
public final class Batches {
  private Batches() {}

  /** The entry's writes. Only entries of data have any. */
  public static Batch of(Entry entry) {
    byte[] writes = entry.kind() == Entry.Kind.DATA ? entry.payload() : new byte[0];
    return new Batch(entry.term(), entry.firstSeqno(), entry.count(), writes);
  }
}
