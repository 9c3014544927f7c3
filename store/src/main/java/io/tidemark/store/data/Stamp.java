package io.tidemark.store.data;

import io.tidemark.api.procedure.RecordKey;

/** The end of a stored key of {@link Family#RECORD}, which {@link RecordKey} describes. */
public final class Stamp {
  /** What an appended row's key holds until its transaction has a sequence number. */
  public static final long UNSEQUENCED = Long.MAX_VALUE;

  public static final int BYTES = RecordKey.STAMP_BYTES;

  private static final int AFTER_SEQNO = Long.BYTES + Character.BYTES;

  private Stamp() {}

  /** The sequence number in the key that ends at {@code end}. */
  public static long seqno(byte[] array, int end) {
    return (long) ByteWriter.LONG.get(array, end - AFTER_SEQNO);
  }

  /** Whether a row was appended after one sequence number, and up to and with another. */
  public static boolean isBetween(byte[] key, long after, long through) {
    long seqno = seqno(key, key.length);
    return after < seqno && seqno <= through;
  }

  /** Whether this stored key is that of an appended row which still waits for its ID. */
  public static boolean isUnsequenced(byte[] key) {
    return isUnsequenced(key, 0, key.length);
  }

  public static boolean isUnsequenced(byte[] array, int offset, int length) {
    return array[offset] == Family.RECORD.code() && seqno(array, offset + length) == UNSEQUENCED;
  }

  /** A copy of a key with another stamp. */
  public static byte[] restamped(byte[] key, long seqno, int number) {
    byte[] stamped = key.clone();
    put(stamped, key.length - BYTES, seqno, number);
    return stamped;
  }

  public static int number(byte[] array, int end) {
    return (array[end - 2] & 0xFF) << Byte.SIZE | (array[end - 1] & 0xFF);
  }

  public static void put(byte[] array, int offset, long seqno, int number) {
    array[offset] = RecordKey.MARK;
    ByteWriter.LONG.set(array, offset + 1, seqno);
    array[offset + BYTES - 2] = (byte) (number >>> Byte.SIZE);
    array[offset + BYTES - 1] = (byte) number;
  }
}
