package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.cache.KeySurvey;
import io.tidemark.store.engine.rocks.db.Platform;
import io.tidemark.store.engine.rocks.db.RecordReader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * One Bloom filter of every key of a family, such as the undated request IDs, so that a new one
 * costs one cache miss and not a probe of each layer and each of RocksDB's runs. It is only a
 * cache: its size is fixed, and as it fills it passes more look-ups on. With one key for each byte
 * that is a few in a hundred, and with two about one in six.
 *
 * <p>It is not stored. After a start it proves nothing until its own thread has read the stored
 * keys in, while the drain thread adds the new ones. Any thread asks.
 */
public final class FamilyFilter implements AutoCloseable {
  private static final VarHandle WORD = ValueLayout.JAVA_LONG.varHandle();
  private static final int PAGE_BYTES = 4096;

  /** Beyond this it would pass most look-ups on, and is not worth the reading. */
  private static final int MOST_KEYS_PER_BYTE = 4;

  private final Arena arena = Arena.ofShared();

  private final MemorySegment words;
  private volatile boolean complete;

  private @Nullable KeySurvey survey;

  public FamilyFilter(long bytes) {
    words = Platform.untouched(bytes / Long.BYTES * Long.BYTES, Long.BYTES, arena);
  }

  /** Begins to read the stored keys in, unless there are too many. */
  public void survey(RecordReader stored, Family family, long estimatedKeys) {
    if (estimatedKeys <= MOST_KEYS_PER_BYTE * words.byteSize()) {
      survey = new KeySurvey(stored, family, Long.MAX_VALUE, this::add, this::endSurvey);
      survey.start();
    }
  }

  public long sizeBytes() {
    return words.byteSize();
  }

  /** Whether the hash's bits are all set. */
  private boolean mayHold(long hash) {
    return (bitsOf(hash) & ~(long) WORD.getAcquire(words, offsetOf(hash))) == 0;
  }

  /** Call it before the keys' write is published. */
  void addAll(TableWrites keys) {
    for (int from = 0; from < keys.keyCount(); from += Long.SIZE) {
      // Plain reads wait for memory side by side, which atomic writes cannot.
      long lacking = 0;
      for (int key = from; key < Math.min(from + Long.SIZE, keys.keyCount()); key++) {
        lacking |= mayHold(keys.hash(key)) ? 0 : 1L << (key - from);
      }
      for (; lacking != 0; lacking &= lacking - 1) {
        add(keys.hash(from + Long.numberOfTrailingZeros(lacking)));
      }
    }
  }

  private void add(long hash) {
    long _ = (long) WORD.getAndBitwiseOr(words, offsetOf(hash), bitsOf(hash));
  }

  boolean provesAbsent(byte[] key) {
    long hash = KeyHash.of(key);
    try {
      return complete && !mayHold(hash);
    } catch (IllegalStateException arenaClosed) {
      throw Refusals.closed();
    }
  }

  @Override
  public void close() {
    if (survey != null) {
      survey.close();
    }
    arena.close();
  }

  private void endSurvey() {
    complete = true;
    // A first touch can take long, which the drain should not wait for.
    for (long at = 0; at < words.byteSize() && !Thread.interrupted(); at += PAGE_BYTES) {
      long _ = (long) WORD.getAndBitwiseOr(words, at, 0L);
    }
  }

  private long offsetOf(long hash) {
    return Math.unsignedMultiplyHigh(hash, words.byteSize() / Long.BYTES) * Long.BYTES;
  }

  /** Three bits, which is the best number when the filter is nearly as full as is useful. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
