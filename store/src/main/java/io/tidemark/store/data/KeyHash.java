package io.tidemark.store.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * Hashes keys for tables in memory, sixteen bytes at a time and without allocating. The seed
 * differs in each process so that a member cannot choose colliding keys; never store or send a
 * hash, and never let an answer depend on one.
 */
public final class KeyHash {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SEED = new SecureRandom().nextLong();
  private static final long OTHER_SEED = new SecureRandom().nextLong();
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final long OTHER_ODD = 0xD6E8FEB86659FD93L;
  private static final int PAIR_BYTES = 2 * Long.BYTES;

  private KeyHash() {}

  public static long of(byte[] key) {
    return of(key, 0, key.length);
  }

  /** For a key of one word. It differs from the hash of the same bytes in an array. */
  public static long of(long word) {
    return mix(SEED ^ word);
  }

  public static long of(byte[] array, int offset, int length) {
    return of(SEED, OTHER_SEED, array, offset, length);
  }

  /** The same in every process, for a table in which chosen collisions do no harm. */
  public static long unseeded(byte[] array, int offset, int length) {
    return of(ODD, OTHER_ODD, array, offset, length);
  }

  /** For a key of up to two words. It differs from the hash of the same bytes in an array. */
  public static long of(long head, long tail) {
    return fold(SEED ^ head, OTHER_SEED ^ tail);
  }

  /**
   * That of a key of 16 to 48 bytes, from its words: the first two, the next two if it has over 32
   * bytes, and the last two.
   */
  public static long of(long w0, long w1, long w2, long w3, long w4, long w5, int length) {
    long hash = fold(SEED ^ w0, OTHER_SEED ^ w1);
    hash = length > 2 * PAIR_BYTES ? fold(hash ^ w2, OTHER_SEED ^ w3) : hash;
    return mix(fold(hash ^ w4, OTHER_SEED ^ w5) + length);
  }

  public static long unseeded(long w0, long w1, long w2, long w3, long w4, long w5, int length) {
    long hash = fold(ODD ^ w0, OTHER_ODD ^ w1);
    hash = length > 2 * PAIR_BYTES ? fold(hash ^ w2, OTHER_ODD ^ w3) : hash;
    return mix(fold(hash ^ w4, OTHER_ODD ^ w5) + length);
  }

  /** Keys of 16 to 32 bytes, which are most, all take the same branches. */
  private static long of(long seed, long otherSeed, byte[] array, int offset, int length) {
    if (length < PAIR_BYTES) {
      return ofShort(seed, otherSeed, array, offset, length);
    }
    long hash = withPair(seed, otherSeed, array, offset);
    if (length > 2 * PAIR_BYTES) {
      hash = withMiddle(hash, otherSeed, array, offset, length);
    }
    return mix(withPair(hash, otherSeed, array, offset + length - PAIR_BYTES) + length);
  }

  private static long ofShort(long seed, long otherSeed, byte[] array, int offset, int length) {
    long head = length == 0 ? 0 : Words.head(array, offset, length);
    long tail = length > Long.BYTES ? (long) WORD.get(array, offset + length - Long.BYTES) : 0;
    return mix(fold(seed ^ head, otherSeed ^ tail) + length);
  }

  private static long withMiddle(long start, long otherSeed, byte[] array, int offset, int length) {
    long hash = start;
    for (int at = PAIR_BYTES; at < length - PAIR_BYTES; at += PAIR_BYTES) {
      hash = withPair(hash, otherSeed, array, offset + at);
    }
    return hash;
  }

  private static long withPair(long hash, long otherSeed, byte[] array, int at) {
    return fold(
        hash ^ (long) WORD.get(array, at), otherSeed ^ (long) WORD.get(array, at + Long.BYTES));
  }

  private static long fold(long one, long other) {
    return one * other ^ Math.unsignedMultiplyHigh(one, other);
  }

  private static long mix(long word) {
    return fold(word, ODD);
  }
}
