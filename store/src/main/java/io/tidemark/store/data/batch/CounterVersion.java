package io.tidemark.store.data.batch;

import io.tidemark.store.data.VersionSlice;

/** One write of a counter, as numbers. It is filled in anew for each use. */
public final class CounterVersion {
  public long term;
  public long seqno;
  public long number;

  /** Takes a value of eight bytes. */
  public void set(VersionSlice version) {
    term = version.term();
    seqno = version.seqno();
    number = version.asLong();
  }
}
