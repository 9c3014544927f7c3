package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.engine.rocks.buffer.TableWrites;

/**
 * A Bloom filter of key hashes. It has sixteen bits a key and sets four of them, all in one word,
 * which gives about one false hit in two hundred for one cache miss.
 */
final class KeyFilter {
  private final long[] words;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private long prefetchSink;

  KeyFilter(int keys) {
    words = new long[keys / 4 + 1];
  }

  void add(long hash) {
    words[wordOf(hash)] |= bitsOf(hash);
  }

  boolean mayHold(long hash) {
    return (bitsOf(hash) & ~words[wordOf(hash)]) == 0;
  }

  /** Fetches the words of some keys together, so that their waits for memory overlap. */
  void prefetch(TableWrites keys, int from, int to) {
    long bits = 0;
    for (int key = from; key < to; key++) {
      bits ^= words[wordOf(keys.hash(key))];
    }
    prefetchSink ^= bits;
  }

  private int wordOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
