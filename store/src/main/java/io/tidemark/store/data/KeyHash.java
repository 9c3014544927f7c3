package io.tidemark.store.data;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * Hashes keys for tables in memory, eight bytes at a time and without allocating. The seed differs
 * in each process so that a member cannot choose colliding keys; never store or send a hash, and
 * never let an answer depend on one.
 */
public final class KeyHash {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SEED = new SecureRandom().nextLong();
  private static final long ODD = 0x9E3779B97F4A7C15L;

  private KeyHash() {}

  public static long of(byte[] key) {
    return of(key, 0, key.length);
  }

  /** For a key of one word. It differs from the hash of the same bytes in an array. */
  public static long of(long word) {
    return mix(SEED ^ word);
  }

  public static long of(byte[] array, int offset, int length) {
    return of(SEED, array, offset, length);
  }

  /** The same in every process, for a table in which chosen collisions do no harm. */
  public static long unseeded(byte[] array, int offset, int length) {
    return of(0, array, offset, length);
  }

  private static long of(long seed, byte[] array, int offset, int length) {
    long hash = seed + length;
    int end = offset + length;
    int at = offset;
    for (; at + Long.BYTES < end; at += Long.BYTES) {
      hash = mix(hash ^ (long) WORD.get(array, at));
    }
    long tail = 0;
    if (length >= Long.BYTES) {
      tail = (long) WORD.get(array, end - Long.BYTES);
    } else {
      for (; at < end; at++) {
        tail = tail << 8 | (array[at] & 0xFF);
      }
    }
    return mix(mix(hash ^ tail));
  }

  private static long mix(long word) {
    return word * ODD ^ Math.unsignedMultiplyHigh(word, ODD);
  }
}
