package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * A Bloom filter of keys' hashes, outside the heap, in which a look-up costs one cache miss. Its
 * size is fixed, and as it fills it rules out fewer keys. With one key for each byte it misses a
 * few in a hundred, and with two about one in six. Thread-safe.
 */
public final class BloomBits implements AutoCloseable {
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();
  private static final int PAGE_BYTES = 4096;
  private static final int MOST_KEYS_PER_BYTE = 4;
  private static final int PREFETCHED_KEYS = 128;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment words;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private long prefetchSink;

  public BloomBits(long bytes) {
    words = Platform.untouched(bytes / Long.BYTES * Long.BYTES, Long.BYTES, arena);
  }

  public long sizeBytes() {
    return words.byteSize();
  }

  /** With more keys than this it would rule out too few to be worth filling. */
  public long capacity() {
    return MOST_KEYS_PER_BYTE * words.byteSize();
  }

  public void add(long hash) {
    long _ = (long) WORD.getAndBitwiseOr(words, offsetOf(hash), bitsOf(hash));
  }

  /** Plain reads wait for memory side by side, which atomic writes cannot, so it reads first. */
  public void addAll(TableWrites keys) {
    long[] offsets = new long[PREFETCHED_KEYS];
    for (int from = 0; from < keys.keyCount(); from += PREFETCHED_KEYS) {
      int count = Math.min(PREFETCHED_KEYS, keys.keyCount() - from);
      for (int i = 0; i < count; i++) {
        offsets[i] = offsetOf(keys.hash(from + i));
      }
      prefetch(offsets, count);
      for (int i = 0; i < count; i++) {
        add(keys.hash(from + i));
      }
    }
  }

  /** False only if the hash has not been added. */
  public boolean mayHold(long hash) {
    try {
      return (bitsOf(hash) & ~(long) WORD.getAcquire(words, offsetOf(hash))) == 0;
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  /** Loads the words of the first of these hashes, side by side. Keep the result. */
  public long prefetchHashes(long[] hashes, int count) {
    long bits = 0;
    try {
      for (int i = 0; i < count; i++) {
        bits ^= words.get(ValueLayout.JAVA_BYTE, offsetOf(hashes[i]));
      }
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
    return bits;
  }

  public void clear() {
    words.fill((byte) 0);
  }

  /** A page's first touch can take long, which the drain should not wait for. */
  public void touchPages() {
    Thread thread = Thread.currentThread();
    for (long at = 0; at < words.byteSize() && !thread.isInterrupted(); at += PAGE_BYTES) {
      long _ = (long) WORD.getAndBitwiseOr(words, at, 0L);
    }
  }

  @Override
  public void close() {
    arena.close();
  }

  private void prefetch(long[] offsets, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits ^= words.get(ValueLayout.JAVA_BYTE, offsets[i]);
    }
    prefetchSink ^= bits;
  }

  private long offsetOf(long hash) {
    return Math.unsignedMultiplyHigh(hash, words.byteSize() / Long.BYTES) * Long.BYTES;
  }

  /** Three bits, which is the best number when the filter is nearly as full as is useful. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
