package io.tidemark.api.procedure;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import java.nio.ByteBuffer;

/**
 * The key that the store gives an {@linkplain Transaction#append appended} row: its owner, and then
 * a <em>stamp</em>. The stamp is the byte 0xFF, the transaction's sequence number in eight bytes,
 * and the row's number within the transaction in two. So an owner's rows sort in commit order.
 */
public final class RecordKey {
  /** Ends the owner. UTF-8 text never has this byte, and an owner may not. */
  public static final byte MARK = (byte) 0xFF;

  public static final int STAMP_BYTES = 1 + Long.BYTES + Character.BYTES;

  /** No store gets further: it would take a century at 90,000 transactions a second. */
  private static final int SEQNO_BITS = 48;

  private RecordKey() {}

  public static Bytes of(Bytes owner, long seqno, int number) {
    ByteBuffer key = ByteBuffer.allocate(owner.length() + STAMP_BYTES);
    return Bytes.wrap(
        key.put(owner.array()).put(MARK).putLong(seqno).putChar((char) number).array());
  }

  /** The owner's rows from the transactions after this sequence number. Zero gives them all. */
  public static KeyRange after(Bytes owner, long seqno) {
    Bytes marked = owner.concat(Bytes.wrap(new byte[] {MARK}));
    return new KeyRange(of(owner, seqno + 1, 0), KeyRange.prefix(marked).to());
  }

  /** The owner's rows from the transactions after one sequence number, up to and with another. */
  public static KeyRange between(Bytes owner, long afterSeqno, long throughSeqno) {
    return new KeyRange(of(owner, afterSeqno + 1, 0), of(owner, throughSeqno + 1, 0));
  }

  /**
   * Whether the key has the shape of an appended row's. A row that was put while its table had the
   * layout {@code APPEND} keeps the key that it was given.
   */
  public static boolean isStamped(Bytes key) {
    int mark = key.length() - STAMP_BYTES;
    return mark >= 0 && markIn(key.array(), 0) == mark && seqno(key) >>> SEQNO_BITS == 0;
  }

  public static Bytes owner(Bytes key) {
    return key.slice(0, key.length() - STAMP_BYTES);
  }

  public static long seqno(Bytes key) {
    return ByteBuffer.wrap(key.array()).getLong(key.length() - STAMP_BYTES + 1);
  }

  /** The row's place among those that its transaction appended. */
  public static int number(Bytes key) {
    return ByteBuffer.wrap(key.array()).getChar(key.length() - Character.BYTES);
  }

  /** Where the first {@link #MARK} at or after an index is, or -1. */
  public static int markIn(byte[] key, int from) {
    for (int i = from; i < key.length; i++) {
      if (key[i] == MARK) {
        return i;
      }
    }
    return -1;
  }
}
