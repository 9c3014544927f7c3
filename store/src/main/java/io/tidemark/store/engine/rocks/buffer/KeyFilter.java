package io.tidemark.store.engine.rocks.buffer;

/**
 * A Bloom filter of key hashes. It has sixteen bits a key and sets four of them, all in one word,
 * which gives about one false hit in two hundred for one cache miss.
 */
public final class KeyFilter {
  private final long[] words;

  public KeyFilter(int keys) {
    words = new long[keys / 4 + 1];
  }

  public void add(long hash) {
    words[wordOf(hash)] |= bitsOf(hash);
  }

  public boolean mayHold(long hash) {
    return (bitsOf(hash) & ~words[wordOf(hash)]) == 0;
  }

  private int wordOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
