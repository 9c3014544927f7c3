package io.tidemark.store.window.counter;

import io.tidemark.store.data.batch.CounterVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some of the counters that a leader wrote in its term, each in one cache line. Only the window's
 * writer uses it.
 *
 * <p>Invariant: a slot holds its key's newest write. So it must be shown every write of a key that
 * has a place, and be {@linkplain #clear cleared} whenever the state changes in any other way. It
 * is a cache and undoes nothing.
 */
public final class CounterSlots {
  public static final int SLOT_BYTES = 64;
  private static final int SLOT_WORDS = SLOT_BYTES / Long.BYTES;

  // A slot's words. The key's are those of a PlacedKey.
  private static final int NUMBER = 0;
  private static final int SEQNO = 1;
  private static final int FIRST = 2;
  private static final int SECOND = 3;
  private static final int SECOND_LAST = 4;
  private static final int LAST = 5;
  private static final int MIDDLE = 6;

  /** Zero in a free slot. */
  private static final int MIDDLE_AND_LENGTH = 7;

  /** A large array begins a cache line, and its header takes two words. */
  private static final int FIRST_SLOT = SLOT_WORDS - 2;

  private static final int CHUNK_SLOTS = 1 << CounterPlace.CHUNK_BITS;

  private final int slots;
  private final long[] @Nullable [] chunks;
  private boolean isEmpty = true;
  private long term;

  /** At most so many, which are a power of two. */
  public CounterSlots(int slots) {
    this.slots = slots;
    this.chunks = new long[Math.ceilDiv(slots, CHUNK_SLOTS)][];
  }

  /** The most slots that fit in so much memory. */
  public static int fitting(long bytes) {
    return Integer.highestOneBit(Math.clamp(bytes / SLOT_BYTES, 1, Integer.MAX_VALUE));
  }

  /**
   * Takes a counter's newest write.
   *
   * @param mayGrow whether to take memory for its slot if that has none yet
   * @return whether the key has only now got the slot
   */
  public boolean write(long seqno, PlacedKey key, long number, boolean mayGrow) {
    long[] chunk = chunkOf(key.place());
    if (chunk == null) {
      return mayGrow && writeInNewChunk(seqno, key, number);
    }
    int at = offsetOf(key.place());
    chunk[at + NUMBER] = number;
    chunk[at + SEQNO] = seqno;
    if (holds(chunk, at, key)) {
      return false;
    }
    take(chunk, at, key);
    return true;
  }

  /** Takes note that the key now holds something other than a counter, or nothing. */
  public void forget(PlacedKey key) {
    long[] chunk = chunkOf(key.place());
    int at = offsetOf(key.place());
    if (chunk != null && holds(chunk, at, key)) {
      chunk[at + MIDDLE_AND_LENGTH] = 0;
    }
  }

  /** Copies the newest write of a key that has a place, and returns false if no slot has that. */
  public boolean find(PlacedKey key, CounterVersion into) {
    long[] chunk = chunkOf(key.place());
    int at = offsetOf(key.place());
    if (chunk == null || !holds(chunk, at, key)) {
      return false;
    }
    into.term = term;
    into.seqno = chunk[at + SEQNO];
    into.number = chunk[at + NUMBER];
    return true;
  }

  /** Starts loading these slots, and returns a number to be kept so that the compiler does. */
  public int prefetch(long[] places, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long[] chunk = chunkOf(places[i]);
      sum += chunk == null ? 0 : chunk[offsetOf(places[i])];
    }
    return (int) sum;
  }

  /** Call it before each write. */
  public void enter(long writersTerm) {
    if (writersTerm != term) {
      clear();
      term = writersTerm;
    }
  }

  /** Forgets every counter, and lets go of the memory. */
  public void clear() {
    if (!isEmpty) {
      Arrays.fill(chunks, null);
      isEmpty = true;
    }
  }

  private boolean writeInNewChunk(long seqno, PlacedKey key, long number) {
    chunks[CounterPlace.slot(key.place(), slots) / CHUNK_SLOTS] =
        new long[FIRST_SLOT + Math.min(slots, CHUNK_SLOTS) * SLOT_WORDS];
    isEmpty = false;
    return write(seqno, key, number, false);
  }

  private long @Nullable [] chunkOf(long place) {
    return chunks[CounterPlace.slot(place, slots) >>> CounterPlace.CHUNK_BITS];
  }

  private int offsetOf(long place) {
    return FIRST_SLOT + (CounterPlace.slot(place, slots) & (CHUNK_SLOTS - 1)) * SLOT_WORDS;
  }

  private static boolean holds(long[] chunk, int at, PlacedKey key) {
    return ((chunk[at + MIDDLE_AND_LENGTH] ^ key.middleAndLength)
            | (chunk[at + FIRST] ^ key.first)
            | (chunk[at + SECOND] ^ key.second)
            | (chunk[at + SECOND_LAST] ^ key.secondLast)
            | (chunk[at + LAST] ^ key.last)
            | (chunk[at + MIDDLE] ^ key.middle))
        == 0;
  }

  private static void take(long[] chunk, int at, PlacedKey key) {
    chunk[at + FIRST] = key.first;
    chunk[at + SECOND] = key.second;
    chunk[at + SECOND_LAST] = key.secondLast;
    chunk[at + LAST] = key.last;
    chunk[at + MIDDLE] = key.middle;
    chunk[at + MIDDLE_AND_LENGTH] = key.middleAndLength;
  }
}
