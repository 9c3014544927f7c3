package io.tidemark.store.engine.rocks.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LargeValueCacheTest {
  private static final byte[] KEY = {1, 2, 3};
  private static final long HASH = KeyHash.of(KEY);
  private static final byte[] NOTHING = {};

  private final LargeValueCache cache = new LargeValueCache(1 << 20, 10);

  @AfterEach
  void close() {
    cache.close();
  }

  @Test
  void aKeyThatWasNotFoundIsAbsentUntilAFlushWritesIt() {
    cache.fill(KEY, HASH, NOTHING, 12);
    assertThat(cache.get(KEY, HASH, 10)).isSameAs(HotCache.ABSENT);

    var empty = new Versioned(1, 15, NOTHING);
    var stored = new ByteWriter(8);
    StoredValue.append(empty, stored);
    cache.advance(20);
    cache.put(KEY, HASH, stored);

    assertThat(cache.get(KEY, HASH, 20)).isEqualTo(empty);
  }

  @Test
  void aViewFromBeforeTheLastFlushNeitherTellsNorIsToldThatAKeyIsAbsent() {
    cache.advance(20);

    cache.fill(KEY, HASH, NOTHING, 19);
    assertThat(cache.get(KEY, HASH, 20)).isNull();

    cache.fill(KEY, HASH, NOTHING, 20);
    assertThat(cache.get(KEY, HASH, 19)).isNull();
  }
}
