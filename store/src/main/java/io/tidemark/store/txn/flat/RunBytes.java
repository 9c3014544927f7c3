package io.tidemark.store.txn.flat;

import java.util.List;

/**
 * One run that waits in this process, for {@link FlatRun#open}. Nothing in it is ever changed.
 *
 * @param flat starts with the run in the {@link RunFormat}
 * @param attached its long values, which crossed no link and so were not copied
 */
@SuppressWarnings("ArrayRecordComponent") // Shared uncopied, and never compared.
public record RunBytes(byte[] flat, List<byte[]> attached) {
  /** A run that came from another node. */
  public RunBytes(byte[] flat) {
    this(flat, List.of());
  }

  public long size() {
    long size = flat.length;
    for (byte[] value : attached) {
      size += value.length;
    }
    return size;
  }
}
