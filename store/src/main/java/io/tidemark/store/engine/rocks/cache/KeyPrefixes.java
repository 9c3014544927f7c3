package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Space;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Short codes for the beginnings that many stored keys share: the table and the owner, such as
 * {@code l.av} and {@code bank-001/}. A code never changes. Once a table has too many owners, its
 * other keys get the code of the table alone. Thread-safe.
 */
final class KeyPrefixes {
  static final int CODE_BITS = 13;

  private static final int SLOTS = 1 << CODE_BITS;
  private static final int MOST_PREFIXES = SLOTS * 3 / 4;
  private static final int MOST_OWNERS_IN_A_TABLE = 1024;
  private static final int LONGEST_OWNER = 65;

  /** The code of the empty prefix. */
  private static final int NONE = 0;

  /** A hash table, in which a prefix's slot is its code. */
  private final AtomicReferenceArray<byte[]> prefixes = new AtomicReferenceArray<>(SLOTS);

  /** By a prefix's code, how many longer ones were added to it. */
  private final int[] extensions = new int[SLOTS];

  private int count;

  KeyPrefixes() {
    prefixes.set(NONE, new byte[0]);
  }

  byte[] prefixOf(int code) {
    return prefixes.get(code);
  }

  /** The code of a prefix of the key, which is as long as there is room for. */
  int codeOf(byte[] key) {
    int tableEnd = Space.prefixLength(key, 0);
    int table = findOrAdd(key, tableEnd, NONE);
    for (int at = tableEnd; at < Math.min(key.length, tableEnd + LONGEST_OWNER); at++) {
      if (key[at] == '/') {
        return findOrAdd(key, at + 1, table);
      }
    }
    return table;
  }

  /** Returns {@code shorter} if the prefix is new and there is no room for it. */
  private int findOrAdd(byte[] key, int length, int shorter) {
    for (int slot = (int) KeyHash.of(key, 0, length); ; slot++) {
      int code = slot & (SLOTS - 1);
      if (prefixes.get(code) == null && !fill(code, key, length, shorter)) {
        return shorter;
      }
      byte[] prefix = prefixes.get(code);
      if (Arrays.equals(prefix, 0, prefix.length, key, 0, length)) {
        return code;
      }
    }
  }

  /** Puts the prefix in a slot that was empty, unless another thread was first. False if full. */
  private synchronized boolean fill(int code, byte[] key, int length, int shorter) {
    if (count == MOST_PREFIXES || extensions[shorter] == MOST_OWNERS_IN_A_TABLE) {
      return false;
    }
    if (prefixes.compareAndSet(code, null, Arrays.copyOf(key, length))) {
      count++;
      extensions[shorter]++;
    }
    return true;
  }
}
