package io.tidemark.store.engine;

import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;

/**
 * A part of the whole state: the stored keys of one family from {@code from} up to but not
 * including {@code to}. Of {@link Family#RECORD}, it has only the rows that were appended after the
 * sequence number {@code after}, up to and with {@code through}.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StateSection(byte[] from, byte[] to, long after, long through) {
  /** All rows that were appended after one sequence number, up to and with another. */
  public static StateSection ofRecord(long after, long through) {
    byte code = Family.RECORD.code();
    return new StateSection(new byte[] {code}, new byte[] {code, RecordKey.MARK}, after, through);
  }

  public Family family() {
    return Family.ofKey(from);
  }

  public ScanRange range() {
    return ScanRange.forward(from, to);
  }

  public StateSection endingBefore(byte[] key) {
    return new StateSection(from, key, after, through);
  }

  public StateSection startingAt(byte[] key) {
    return new StateSection(key, to, after, through);
  }
}
