package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;

/**
 * A committed write of one row, as an {@link EventType} sees it.
 *
 * @param value empty if the row was deleted
 * @param atMs the transaction's {@linkplain LedgerTime date}, in milliseconds since 1970
 * @param appended whether the table was a {@linkplain Table.Layout#RECORD record table} then
 */
public record RowChange(Bytes key, Bytes value, boolean deleted, long atMs, boolean appended) {
  public RowChange(Bytes key, Bytes value, boolean deleted, long atMs) {
    this(key, value, deleted, atMs, false);
  }
}
