package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.store.data.Stamp;

/** Where the frame of the row with a stored key lies in its file. */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
public record Place(byte[] key, int offset, int length) {
  /**
   * A sequence number and a row's number within its transaction, as one number that sorts alike.
   */
  public static long stamp(long seqno, int number) {
    return seqno << Character.SIZE | number;
  }

  public static long seqnoOf(long stamp) {
    return stamp >>> Character.SIZE;
  }

  public static int numberOf(long stamp) {
    return (char) stamp;
  }

  /** The stored key of a marked owner's row. */
  public static byte[] key(byte[] owner, int from, int to, long stamp) {
    int mark = to - from - 1;
    byte[] key = new byte[mark + Stamp.BYTES];
    System.arraycopy(owner, from, key, 0, mark);
    Stamp.put(key, mark, seqnoOf(stamp), numberOf(stamp));
    return key;
  }
}
