package io.tidemark.api;

import io.tidemark.api.json.StoredReads;
import org.jspecify.annotations.Nullable;

/** A key, its value, and the transaction that last wrote it. */
public record Row(Bytes key, Bytes value, TxId version) {
  @Override
  public TxId version() {
    if (version.seqno() == VersionNotYetKnown.SEQNO) {
      throw new VersionNotYetKnown();
    }
    return version;
  }

  /** For the store: an equal row, as it is handed to a run of a procedure. */
  public Row handedTo(StoredReads run) {
    return new Row(key, value.handedTo(run), version);
  }

  // The generated methods would read the field, and so pass by the check above.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row
        && key.equals(row.key)
        && value.equals(row.value)
        && version().equals(row.version());
  }

  @Override
  public int hashCode() {
    return 31 * (31 * key.hashCode() + value.hashCode()) + version().hashCode();
  }

  @Override
  public String toString() {
    return "Row[key=" + key + ", value=" + value + ", version=" + version() + "]";
  }
}
