package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import org.jspecify.annotations.Nullable;

/**
 * A committed change to one key.
 *
 * @param value null if the key was deleted
 */
public record Change(TxId id, String table, Bytes key, @Nullable Bytes value) {
  /** Whether it appended a row to a record table. */
  public boolean isAppend() {
    return value != null && RecordKey.isStamped(key) && RecordKey.seqno(key) == id.seqno();
  }
}
