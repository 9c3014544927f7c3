package io.tidemark.ledger;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Transaction;
import java.nio.ByteBuffer;

/**
 * The request behind a stored payment or netting, which also ends its key.
 *
 * <p>A request ID alone would not do, as it may be used again once its retention has passed. With
 * the time in front, a key is new without being looked up, and keys sort by time.
 *
 * @param atMs the transaction's wall-clock time, in milliseconds since 1970
 * @param sender who sent the request
 */
public record Origin(long atMs, String sender, String requestId) {
  private static final int TIME_BYTES = 6;

  /** The prefix, the time, the sender unless it is {@code owner}, a slash and the request ID. */
  static Bytes key(Bytes prefix, String owner, Transaction tx) {
    String sender = tx.caller().name();
    byte[] other = sender.equals(owner) ? Bytes.EMPTY.array() : sender.getBytes(US_ASCII);
    byte[] requestId = tx.requestId().array();
    ByteBuffer key =
        ByteBuffer.allocate(prefix.length() + TIME_BYTES + other.length + 1 + requestId.length);
    putTime(key.put(prefix.array()), tx.now().toEpochMilli());
    return Bytes.wrap(key.put(other).put((byte) '/').put(requestId).array());
  }

  /** Sorts before the keys under the prefix that were written at this time or later. */
  static Bytes firstKeyAt(Bytes prefix, long atMs) {
    ByteBuffer key = ByteBuffer.allocate(prefix.length() + TIME_BYTES).put(prefix.array());
    putTime(key, Math.clamp(atMs, 0, (1L << (TIME_BYTES * Byte.SIZE)) - 1));
    return Bytes.wrap(key.array());
  }

  static Origin decode(Bytes key, int prefixLength, String owner) {
    ByteBuffer time = ByteBuffer.wrap(key.array(), prefixLength, TIME_BYTES);
    long atMs = ((long) time.getChar() << Integer.SIZE) | Integer.toUnsignedLong(time.getInt());
    String sender = requireNonNull(Keys.segment(key, prefixLength + TIME_BYTES));
    Bytes requestId = key.slice(prefixLength + TIME_BYTES + sender.length() + 1, key.length());
    return new Origin(atMs, sender.isEmpty() ? owner : sender, requestId.asUtf8());
  }

  private static void putTime(ByteBuffer key, long atMs) {
    key.putChar((char) (atMs >>> Integer.SIZE)).putInt((int) atMs);
  }
}
