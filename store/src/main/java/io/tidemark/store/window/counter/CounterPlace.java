package io.tidemark.store.window.counter;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;

/**
 * Where a key belongs among the slots and their tags, as one number that is the same on every node.
 * A member can so choose keys that collide, which only makes those keys be fetched.
 */
public final class CounterPlace {
  /** The place of a key that gets no slot. */
  public static final long NONE = 0;

  /** Slots are made and opened so many at a time. */
  static final int CHUNK_BITS = 15;

  static final int LONGEST_KEY = 47;

  private CounterPlace() {}

  public static long of(byte[] array, int offset, int length) {
    return array[offset] == Family.SMALL.code() && length <= LONGEST_KEY
        ? of(KeyHash.unseeded(array, offset, length))
        : NONE;
  }

  static long of(long unseededHash) {
    return unseededHash | 1L << Integer.SIZE;
  }

  /** Its slot among so many, which are a power of two. */
  static int slot(long place, int slots) {
    return (int) place & (slots - 1);
  }

  /** It differs in each term, since a new leader has none of the last one's slots. */
  static short tag(long place, long term) {
    return (short) ((place >>> 48) + term);
  }
}
