package io.tidemark.store.engine.rocks.requests;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.cache.BloomBits;
import io.tidemark.store.engine.rocks.cache.KeySurvey;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordReader;
import org.jspecify.annotations.Nullable;

/**
 * One Bloom filter of every key of a family, such as that of the append tables, so that a new one
 * costs one cache miss and not a probe of each layer and each of RocksDB's runs. It is only a
 * cache: its size is fixed, and as it fills it passes more look-ups on.
 *
 * <p>It is not stored. After a start it proves nothing until its own thread has read the stored
 * keys in, while the drain thread adds the new ones. Any thread asks.
 */
public final class FamilyFilter implements AutoCloseable {
  private final Family family;
  private final BloomBits bits;
  private volatile boolean complete;
  private @Nullable KeySurvey survey;

  public FamilyFilter(Family family, long bytes) {
    this.family = family;
    bits = new BloomBits(bytes);
  }

  /** Begins to read the stored keys in, unless there are too many. */
  public void survey(RecordReader stored) {
    if (stored.estimatedKeys(Column.ofKey(new byte[] {family.code()})) <= bits.capacity()) {
      survey = new KeySurvey(stored, family, key -> bits.add(KeyHash.of(key)), this::endSurvey);
      survey.start();
    }
  }

  public long sizeBytes() {
    return bits.sizeBytes();
  }

  /** Call it before the keys' write is published. */
  void addAll(TableWrites keys) {
    bits.addAll(keys);
  }

  boolean provesAbsent(byte[] key) {
    return complete && !bits.mayHold(KeyHash.of(key));
  }

  @Override
  public void close() {
    if (survey != null) {
      survey.close();
    }
    bits.close();
  }

  private void endSurvey() {
    complete = true;
    bits.touchPages();
  }
}
