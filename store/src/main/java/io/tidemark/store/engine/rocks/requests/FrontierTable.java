package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Space;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Frontiers} by prefix. One thread writes, and any thread looks a key up without copying
 * its prefix.
 *
 * <p>Invariant: a prefix is followed from its first key on, or never.
 */
final class FrontierTable {
  /** The greatest tails under a prefix that ends in a key's first slash. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and a wrapper is a cache miss.
  record Frontier(byte[] prefix, byte[] afterFirstSlash, byte[] afterSecondSlash) {
    /** The frontier of a prefix that has no key yet. */
    static Frontier first(byte[] prefix) {
      return new Frontier(prefix, new byte[0], new byte[0]);
    }

    boolean isExceededBy(byte[] key) {
      return exceeds(key, prefix.length, afterFirstSlash)
          || exceeds(key, afterSlash(key, prefix.length), afterSecondSlash);
    }
  }

  private static final int MOST_PREFIXES = 4096;
  private static final int SLOTS = 2 * MOST_PREFIXES;

  private final AtomicReferenceArray<@Nullable Frontier> slots = new AtomicReferenceArray<>(SLOTS);
  private int size;

  /** Whether a prefix has been passed over. Then no new one can be known to be new. */
  private volatile boolean closed;

  /** Just past the next slash, or the key's end if there is none. */
  static int afterSlash(byte[] key, int from) {
    for (int i = from; i < key.length; i++) {
      if (key[i] == '/') {
        return i + 1;
      }
    }
    return key.length;
  }

  /** How long the key's prefix is, or zero if it has no slash and so is never followed. */
  static int prefixLength(byte[] key) {
    int end = afterSlash(key, Space.prefixLength(key, 0));
    return key[end - 1] == '/' ? end : 0;
  }

  static boolean exceeds(byte[] key, int from, byte[] tail) {
    return Arrays.compareUnsigned(key, from, key.length, tail, 0, tail.length) > 0;
  }

  /** Whether the key lies beyond all that this table has been told of. */
  boolean provesAbsent(byte[] key) {
    int first = prefixLength(key);
    if (first == 0) {
      return false;
    }
    Frontier frontier = get(key, first);
    return frontier == null ? !closed : frontier.isExceededBy(key);
  }

  @Nullable Frontier get(byte[] key, int prefixLength) {
    for (int slot = firstSlot(key, prefixLength); ; slot = (slot + 1) % SLOTS) {
      Frontier frontier = slots.get(slot);
      if (frontier == null
          || Arrays.equals(frontier.prefix, 0, frontier.prefix.length, key, 0, prefixLength)) {
        return frontier;
      }
    }
  }

  boolean takesNewPrefixes() {
    return !closed && size < MOST_PREFIXES;
  }

  void close() {
    closed = true;
  }

  void put(Frontier frontier) {
    int slot = firstSlot(frontier.prefix, frontier.prefix.length);
    Frontier held = slots.get(slot);
    while (held != null && !Arrays.equals(held.prefix, frontier.prefix)) {
      slot = (slot + 1) % SLOTS;
      held = slots.get(slot);
    }
    size += held == null ? 1 : 0;
    slots.set(slot, frontier);
  }

  private static int firstSlot(byte[] key, int prefixLength) {
    return Math.floorMod(KeyHash.of(key, 0, prefixLength), SLOTS);
  }
}
