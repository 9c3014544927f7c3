package io.tidemark.api;

/** A key, its value, and the transaction that last wrote it. */
public record Row(Bytes key, Bytes value, TxId version) {
  @Override
  public TxId version() {
    if (version.seqno() == VersionNotYetKnown.SEQNO) {
      throw new VersionNotYetKnown();
    }
    return version;
  }

  @Override
  public String toString() {
    return "Row[key=" + key + ", value=" + value + ", version=" + version() + "]";
  }
}
