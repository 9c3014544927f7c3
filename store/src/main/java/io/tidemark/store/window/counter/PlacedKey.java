package io.tidemark.store.window.counter;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;

/**
 * A stored key where it lies, with all that the window works out from it. Its bytes are loaded
 * once, so that finding and writing it take few instructions.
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
    if (!hasWords(length)) {
      readShortOrLong(array, offset, length);
      return;
    }
    boolean hasMiddle = length > 2 * PAIR_BYTES;
    long w0 = (long) Words.WORD.get(array, offset);
    long w1 = (long) Words.WORD.get(array, offset + Long.BYTES);
    long w2 = hasMiddle ? (long) Words.WORD.get(array, offset + PAIR_BYTES) : 0;
    long w3 = hasMiddle ? (long) Words.WORD.get(array, offset + PAIR_BYTES + Long.BYTES) : 0;
    long w4 = (long) Words.WORD.get(array, offset + length - PAIR_BYTES);
    long w5 = (long) Words.WORD.get(array, offset + length - Long.BYTES);
    keep(w0, w1, w2, w3, w4, w5, length);
    hash = (int) KeyHash.of(w0, w1, w2, w3, w4, w5, length);
    place =
        (byte) w0 == Family.SMALL.code()
            ? CounterPlace.of(KeyHash.unseeded(w0, w1, w2, w3, w4, w5, length))
            : CounterPlace.NONE;
  }

  /** Copies it to the end of what an array holds, and may overwrite up to 32 bytes after that. */
  public final void appendTo(byte[] target, int at) {
    int length = length();
    if (!hasWords(length)) {
      Words.append(array(), offset(), target, at, length);
      return;
    }
    Words.WORD.set(target, at, first);
    Words.WORD.set(target, at + Long.BYTES, second);
    if (length > 2 * PAIR_BYTES) {
      Words.WORD.set(target, at + PAIR_BYTES, middle);
      Words.WORD.set(target, at + PAIR_BYTES + Long.BYTES, middleAndLength);
    }
    // These come last, as they overwrite the length.
    Words.WORD.set(target, at + length - PAIR_BYTES, secondLast);
    Words.WORD.set(target, at + length - Long.BYTES, last);
  }

  private static boolean hasWords(int length) {
    return length >= PAIR_BYTES && length <= CounterPlace.LONGEST_KEY;
  }

  private void readShortOrLong(byte[] array, int offset, int length) {
    hash = (int) KeyHash.of(array, offset, length);
    place = CounterPlace.of(array, offset, length);
    if (place != CounterPlace.NONE) {
      long end = length < Long.BYTES ? 0 : (long) Words.WORD.get(array, end() - Long.BYTES);
      keep(Words.head(array, offset, length), 0, 0, 0, 0, end, length);
    }
  }

  private void keep(long w0, long w1, long w2, long w3, long w4, long w5, int length) {
    first = w0;
    second = w1;
    middle = w2;
    middleAndLength = (w3 & Words.mask(Long.BYTES - 1)) | (long) length << LENGTH_SHIFT;
    secondLast = w4;
    last = w5;
  }
}
