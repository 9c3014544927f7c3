package io.tidemark.store.window.counter;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;

/**
 * A stored key where it lies, with all that the window works out from it. Its bytes are loaded
 * once, so that finding and writing it take a few instructions and no branch on its length.
 */
public class PlacedKey extends ByteSlice {
  private static final int PAIR_BYTES = 2 * Long.BYTES;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  private int hash;
  private long place;

  // If the key has a place, these tell it from every other: its first and its last sixteen bytes,
  // which may overlap, and then the at most fifteen between them, below its length.
  long first;
  long second;
  long secondLast;
  long last;
  long middle;
  long middleAndLength;

  /** A new one for the whole array. */
  public static PlacedKey of(byte[] key) {
    var placed = new PlacedKey();
    placed.point(key, 0, key.length);
    return placed;
  }

  /** As {@link io.tidemark.store.window.StoredKey#hashCode} gives it. */
  public final int hash() {
    return hash;
  }

  /** See {@link CounterPlace}. */
  public final long place() {
    return place;
  }

  /** Use this and not {@link #set}, unless the window never gets the key. */
  public final void point(byte[] array, int offset, int length) {
    set(array, offset, length);
    if (length < PAIR_BYTES || length > 2 * PAIR_BYTES) {
      readAnyLength(array, offset, length);
      return;
    }
    long one = (long) Words.WORD.get(array, offset);
    long two = (long) Words.WORD.get(array, offset + Long.BYTES);
    long three = (long) Words.WORD.get(array, offset + length - PAIR_BYTES);
    long four = (long) Words.WORD.get(array, offset + length - Long.BYTES);
    first = one;
    second = two;
    secondLast = three;
    last = four;
    middle = 0;
    middleAndLength = (long) length << LENGTH_SHIFT;
    hash = (int) KeyHash.of(one, two, three, four, length);
    place =
        (byte) one == Family.SMALL.code()
            ? CounterPlace.of(KeyHash.unseeded(one, two, three, four, length))
            : CounterPlace.NONE;
  }

  /** Copies it to the end of what an array holds, and may overwrite up to 32 bytes after that. */
  public final void appendTo(byte[] target, int at) {
    int length = length();
    if (length < PAIR_BYTES || length > 2 * PAIR_BYTES) {
      Words.append(array(), offset(), target, at, length);
      return;
    }
    Words.WORD.set(target, at, first);
    Words.WORD.set(target, at + Long.BYTES, second);
    Words.WORD.set(target, at + length - PAIR_BYTES, secondLast);
    Words.WORD.set(target, at + length - Long.BYTES, last);
  }

  private void readAnyLength(byte[] array, int offset, int length) {
    hash = (int) KeyHash.of(array, offset, length);
    place = CounterPlace.of(array, offset, length);
    if (place == CounterPlace.NONE) {
      return;
    }
    boolean isShort = length < PAIR_BYTES;
    int end = offset + length;
    first = Words.head(array, offset, length);
    second = isShort ? 0 : (long) Words.WORD.get(array, offset + Long.BYTES);
    secondLast = isShort ? 0 : (long) Words.WORD.get(array, end - PAIR_BYTES);
    last = length < Long.BYTES ? 0 : (long) Words.WORD.get(array, end - Long.BYTES);
    middle = isShort ? 0 : (long) Words.WORD.get(array, offset + PAIR_BYTES);
    long rest = isShort ? 0 : Words.head(array, offset + PAIR_BYTES + Long.BYTES, Long.BYTES - 1);
    middleAndLength = rest | (long) length << LENGTH_SHIFT;
  }
}
