package io.tidemark.store.data;

import java.util.Arrays;

/** A row that a batch appends to a record table. Its value lies in an array that never changes. */
@SuppressWarnings("ArrayRecordComponent") // Shared with the batch uncopied, and never compared.
public record AppendedSlice(byte[] storedKey, byte[] valueArray, int valueOffset, int valueLength) {
  public long seqno() {
    return Stamp.seqno(storedKey, storedKey.length);
  }

  /** Its place among the rows of its transaction. */
  public int number() {
    return Stamp.number(storedKey, storedKey.length);
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(valueArray, valueOffset, valueOffset + valueLength);
  }
}
