package io.tidemark.store.window.counter;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.VersionSlice;
import io.tidemark.store.data.Words;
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
  private static final int SLOT_BYTES = 64;
  private static final int VALUE = 0;
  private static final int SEQNO = 8;

  /** Zero in a free slot. */
  private static final int KEY_LENGTH = 16;

  private static final int KEY = SLOT_BYTES - CounterPlace.LONGEST_KEY;

  /** On a node, a large array begins a cache line and its header takes 12 bytes. */
  private static final int FIRST_SLOT = SLOT_BYTES - 12;

  private static final int CHUNK_SLOTS = 1 << CounterPlace.CHUNK_BITS;

  private final int slots;
  private final byte[] @Nullable [] chunks;
  private boolean isEmpty = true;
  private long term;

  /** At most so many, which are a power of two. */
  public CounterSlots(int slots) {
    this.slots = slots;
    this.chunks = new byte[Math.ceilDiv(slots, CHUNK_SLOTS)][];
  }

  /** The most slots that fit in so much memory. */
  public static int fitting(long bytes) {
    return Integer.highestOneBit(Math.clamp(bytes / SLOT_BYTES, 1, Integer.MAX_VALUE));
  }

  /**
   * Takes a key's newest write, which need not be a counter.
   *
   * @param mayGrow whether to take memory for its slot if that has none yet
   * @return whether the key has only now got the slot
   */
  public boolean write(
      long newTerm, long seqno, ByteSlice key, long place, ByteSlice value, boolean mayGrow) {
    if (newTerm != term) {
      clear();
      term = newTerm;
    }
    byte[] chunk = chunkOf(place);
    if (chunk == null) {
      if (!mayGrow) {
        return false;
      }
      chunk = grow(place);
    }
    int at = offsetOf(place);
    boolean isHeld = holds(chunk, at, key);
    if (value.length() != Long.BYTES) {
      if (isHeld) {
        chunk[at + KEY_LENGTH] = 0;
      }
      return false;
    }
    ByteWriter.LONG.set(chunk, at + VALUE, value.asLong());
    ByteWriter.LONG.set(chunk, at + SEQNO, seqno);
    if (!isHeld) {
      chunk[at + KEY_LENGTH] = (byte) key.length();
      System.arraycopy(key.array(), key.offset(), chunk, at + KEY, key.length());
    }
    return !isHeld;
  }

  /**
   * Points {@code into} at the key's newest write, and returns false if no slot has that.
   *
   * @param room eight bytes for the value, since another key may take the slot at any write
   */
  public boolean find(ByteSlice key, long place, byte[] room, VersionSlice into) {
    byte[] chunk = chunkOf(place);
    int at = offsetOf(place);
    if (chunk == null || !holds(chunk, at, key)) {
      return false;
    }
    ByteWriter.LONG.set(room, 0, (long) ByteWriter.LONG.get(chunk, at + VALUE));
    into.set(room, 0, Long.BYTES);
    into.setVersion(term, (long) ByteWriter.LONG.get(chunk, at + SEQNO));
    return true;
  }

  /** Starts loading these slots, and returns a number to be kept so that the compiler does. */
  public int prefetch(long[] places, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] chunk = chunkOf(places[i]);
      sum += chunk == null ? 0 : chunk[offsetOf(places[i]) + KEY_LENGTH];
    }
    return sum;
  }

  /** Forgets every counter, and lets go of the memory. */
  public void clear() {
    if (!isEmpty) {
      Arrays.fill(chunks, null);
      isEmpty = true;
    }
  }

  private byte[] grow(long place) {
    byte[] chunk = new byte[FIRST_SLOT + Math.min(slots, CHUNK_SLOTS) * SLOT_BYTES];
    chunks[CounterPlace.slot(place, slots) / CHUNK_SLOTS] = chunk;
    isEmpty = false;
    return chunk;
  }

  private byte @Nullable [] chunkOf(long place) {
    return chunks[CounterPlace.slot(place, slots) >>> CounterPlace.CHUNK_BITS];
  }

  private int offsetOf(long place) {
    return FIRST_SLOT + (CounterPlace.slot(place, slots) & (CHUNK_SLOTS - 1)) * SLOT_BYTES;
  }

  private static boolean holds(byte[] chunk, int at, ByteSlice key) {
    return chunk[at + KEY_LENGTH] == key.length()
        && Words.areEqual(chunk, at + KEY, key.array(), key.offset(), key.length());
  }
}
