package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.cache.BloomBits;
import io.tidemark.store.engine.rocks.cache.KeySurvey;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordReader;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proves most keys that were never {@linkplain RememberedKeys remembered} absent, for one cache
 * miss in place of a probe of each of RocksDB's runs. It has a Bloom filter for each of the two
 * generations that are in use. The first key of a third empties the oldest, so it does not fill up
 * as the store ages.
 *
 * <p>It is not stored. After a start it proves nothing until its own thread has read the stored
 * keys in, while the drain thread adds the new ones. Any thread asks.
 */
public final class RememberedFilter implements AutoCloseable {
  private static final int NO_GENERATION = -1;

  /** Above every generation, so that a half proves nothing while it is being emptied. */
  private static final int EMPTYING = Integer.MAX_VALUE;

  /** Has every key of the newest even, or the newest odd, generation that it has been given. */
  private static final class Half {
    final BloomBits bits;
    volatile int generation = NO_GENERATION;

    Half(long bytes) {
      bits = new BloomBits(bytes);
    }

    synchronized void add(int keysGeneration, Consumer<BloomBits> adding) {
      if (keysGeneration > generation) {
        if (generation != NO_GENERATION) {
          generation = EMPTYING;
          VarHandle.fullFence();
          bits.clear();
        }
        generation = keysGeneration;
      }
      if (keysGeneration == generation) {
        adding.accept(bits);
      }
    }

    boolean provesAbsent(int keysGeneration, long hash) {
      int held = generation;
      return keysGeneration > held
          || (keysGeneration == held && !bits.mayHold(hash) && generation == held);
    }
  }

  private final Half even;
  private final Half odd;
  private volatile boolean complete;
  private @Nullable KeySurvey survey;

  public RememberedFilter(long bytes) {
    even = new Half(bytes / 2);
    odd = new Half(bytes / 2);
  }

  /** Begins to read the stored keys in, unless there are too many. */
  public void survey(RecordReader stored) {
    if (stored.estimatedKeys(Column.REMEMBERED) <= 2 * even.bits.capacity()) {
      survey = new KeySurvey(stored, Family.REMEMBERED, this::add, this::endSurvey);
      survey.start();
    }
  }

  public long sizeBytes() {
    return 2 * even.bits.sizeBytes();
  }

  /** Call it before the keys' write is published. */
  void addAll(TableWrites keys) {
    int generation = RememberedKeys.generationOf(keys.prefix());
    halfOf(generation).add(generation, bits -> bits.addAll(keys));
  }

  void add(byte[] key) {
    int generation = RememberedKeys.generationOf(key);
    halfOf(generation).add(generation, bits -> bits.add(KeyHash.of(key)));
  }

  boolean provesAbsent(byte[] key) {
    int generation = RememberedKeys.generationOf(key);
    return complete && halfOf(generation).provesAbsent(generation, KeyHash.of(key));
  }

  /** Says that every stored key has been added. */
  void endSurvey() {
    complete = true;
    even.bits.touchPages();
    odd.bits.touchPages();
  }

  @Override
  public void close() {
    if (survey != null) {
      survey.close();
    }
    even.bits.close();
    odd.bits.close();
  }

  private Half halfOf(int generation) {
    return generation % 2 == 0 ? even : odd;
  }
}
