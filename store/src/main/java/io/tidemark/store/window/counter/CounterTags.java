package io.tidemark.store.window.counter;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Two bytes for each of the leader's {@link CounterSlots}, which tell nearly for sure whose it is.
 * The window's writer notes every counter that is written, and any thread asks, without a lock.
 *
 * <p>A term's slots open a chunk at a time as counters are written. So a store that has few never
 * takes the memory, and a new leader does not wait for it.
 */
public final class CounterTags {
  /** Suggests nothing. Nothing may be noted in it. */
  public static final CounterTags NONE = new CounterTags(1);

  private static final int MOST_WAITING = 64;

  private final int slots;
  private final int writesPerChunk;

  /** After so many writes in a term, all slots are open. */
  private final long lastOpening;

  private final Writer writer = new Writer();
  private volatile short @Nullable [] tags;

  /** What changes with each write lies apart from what readers need. */
  private static final class Writer {
    final int[] slots = new int[MOST_WAITING];
    final short[] tags = new short[MOST_WAITING];
    int waiting;
    long term;
    long writes;
  }

  /** For so many slots, which are a power of two. */
  public CounterTags(int slots) {
    this.slots = slots;
    this.writesPerChunk = Math.ceilDiv(Math.min(slots, 1 << CounterPlace.CHUNK_BITS), 4);
    this.lastOpening = (long) Math.ceilDiv(slots, 1 << CounterPlace.CHUNK_BITS) * writesPerChunk;
  }

  /**
   * Any thread: leaves the places whose counters this term's leader is likely to have, and makes
   * the others {@link CounterPlace#NONE}. No branch depends on a tag, so the waits for them
   * overlap.
   */
  public void retainSuggested(long[] places, long term) {
    short[] known = tags;
    if (known == null) {
      Arrays.fill(places, CounterPlace.NONE);
      return;
    }
    for (int i = 0; i < places.length; i++) {
      int differences =
          known[CounterPlace.slot(places[i], slots)] ^ CounterPlace.tag(places[i], term);
      places[i] &= ((differences & 0xFFFF) - 1) >> 31; // All bits if there is none.
    }
  }

  /** Counts the write of a counter that has a place, and returns whether its slot is open. */
  public boolean opens(long place, long term) {
    Writer own = writer;
    return (term == own.term && own.writes >= lastOpening) || countWrite(place, term);
  }

  private boolean countWrite(long place, long term) {
    Writer own = writer;
    own.writes = term == own.term ? own.writes + 1 : 1;
    own.term = term;
    int chunk = CounterPlace.slot(place, slots) >>> CounterPlace.CHUNK_BITS;
    return own.writes >= (chunk + 1L) * writesPerChunk;
  }

  /** Notes that a counter has its slot. {@link #show} must follow. */
  public void note(long place, long term) {
    Writer own = writer;
    own.slots[own.waiting] = CounterPlace.slot(place, slots);
    own.tags[own.waiting] = CounterPlace.tag(place, term);
    if (++own.waiting == MOST_WAITING) {
      show();
    }
  }

  /** Stores the noted tags, all at once so that their waits for memory overlap. */
  public void show() {
    Writer own = writer;
    short[] known = tags;
    if (own.waiting == 0) {
      return;
    }
    if (known == null) {
      known = new short[slots];
      tags = known;
    }
    for (int i = 0; i < own.waiting; i++) {
      known[own.slots[i]] = own.tags[i];
    }
    own.waiting = 0;
  }
}
