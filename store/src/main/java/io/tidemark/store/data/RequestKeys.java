package io.tidemark.store.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.api.procedure.RecordKey;
import java.util.Arrays;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * The stored keys under which requests are remembered.
 *
 * <pre>
 * dated   = six bytes of the ID's date, 96 bits of its hash, caller
 * undated = caller, a slash, 96 bits of the ID's hash
 * </pre>
 *
 * <p>The hash is not cryptographic. The caller's name stands beside it in full, so a member who
 * searches for two IDs with one hash can only have its own request refused.
 */
public final class RequestKeys {
  public static final Space DATED = new Space(Family.DATED, "");
  public static final Space UNDATED = new Space(Family.UNDATED, "");

  /** Results too long for a {@link RequestRow}. No table can have a name with a slash. */
  public static final Space RESULTS = new Space(Family.RECORD, "/results");

  /** Holds {@code CALLER/REQUEST_ID}, unhashed, for each request that release 0.1.0 stored. */
  public static final Space FROZEN = new Space(Family.REQUESTS, "");

  private static final int PREFIX_BYTES = 2;
  private static final int DATE_BYTES = 6;
  private static final int HASH_BYTES = 12;

  /** Where the caller's name starts in a key of {@link #DATED}. */
  public static final int DATED_CALLER_OFFSET = PREFIX_BYTES + DATE_BYTES + HASH_BYTES;

  private RequestKeys() {}

  public static byte[] of(String caller, Bytes packedId) {
    byte[] name = caller.getBytes(US_ASCII);
    byte[] key = new byte[DATED_CALLER_OFFSET + name.length];
    int length = put(ByteSlice.of(name), packedId.array(), 0, packedId.length(), key);
    return length == key.length ? key : Arrays.copyOf(key, length);
  }

  /**
   * Writes the key at the start of an array that has room for a dated one, and returns its length.
   */
  public static int put(ByteSlice caller, byte[] id, int idOffset, int idLength, byte[] key) {
    long[] hash = MurmurHash3.hash128x64(id, idOffset, idLength, 0);
    long millis = RequestId.packedDateMillis(id, idOffset, idLength);
    if (millis == RequestId.UNDATED) {
      int slash = PREFIX_BYTES + caller.length();
      key[0] = Family.UNDATED.code();
      key[1] = 0;
      Words.appendName(caller.array(), caller.offset(), key, PREFIX_BYTES, caller.length());
      key[slash] = '/';
      putHash(hash, key, slash + 1);
      return slash + 1 + HASH_BYTES;
    }
    ByteWriter.LONG.set(key, 0, datedStart(millis));
    putHash(hash, key, PREFIX_BYTES + DATE_BYTES);
    Words.appendName(caller.array(), caller.offset(), key, DATED_CALLER_OFFSET, caller.length());
    return DATED_CALLER_OFFSET + caller.length();
  }

  /** Each half lies with its least significant byte first, and of the second only four fit. */
  private static void putHash(long[] hash, byte[] key, int at) {
    ByteWriter.LONG.set(key, at + Integer.BYTES, Long.reverseBytes(hash[1] << Integer.SIZE));
    ByteWriter.LONG.set(key, at, Long.reverseBytes(hash[0]));
  }

  /** The key under which release 0.1.0 would have stored the request. */
  public static byte[] frozen(String caller, Bytes requestId) {
    return FROZEN.key(Bytes.utf8(caller + '/').concat(requestId));
  }

  /** The key of the long result of the transaction with this sequence number. */
  public static byte[] result(long seqno) {
    return RESULTS.key(RecordKey.of(Bytes.EMPTY, seqno, 0));
  }

  /** A bound above the keys of all IDs dated before this time, and below the others. */
  public static byte[] datedFrom(long millis) {
    return Bytes.ofLong(datedStart(millis)).array();
  }

  /** The caller in a key of {@link #UNDATED}. */
  static String callerOfUndated(byte[] key) {
    return new String(key, PREFIX_BYTES, key.length - PREFIX_BYTES - 1 - HASH_BYTES, US_ASCII);
  }

  /** The date in a key of {@link #DATED}. */
  public static long dateOf(byte[] key) {
    return (long) ByteWriter.LONG.get(key, 0) & ((1L << (DATE_BYTES * Byte.SIZE)) - 1);
  }

  /** The first eight bytes of a dated key: the space's two, and then the date. */
  private static long datedStart(long millis) {
    return (long) Family.DATED.code() << 56 | millis;
  }
}
