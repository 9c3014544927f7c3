package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;

/**
 * A row of one of {@link Entry#TABLES}.
 *
 * @param suffix its key without its owner, by which a statement sorts it
 */
record OwnedRow(RecordOwner owner, Row row, Bytes suffix) {
  OwnedRow(RecordOwner owner, Row row) {
    this(owner, row, owner.suffixOf(row));
  }
}
