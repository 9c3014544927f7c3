package io.tidemark.store.engine.rocks.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tidemark.store.data.KeyHash;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValueRingTest {
  private final ValueRing ring = new ValueRing(Arena.ofAuto().allocate(8192, 64));

  /** The second mask leaves four tags, so keys share slots. One of those tags is zero. */
  @ParameterizedTest
  @ValueSource(longs = {-1, ~0xFFFCL})
  void aCrowdedRingGivesTheNewestValueOrNone(long hashMask) {
    Random random = new Random(1);
    Map<Integer, byte[]> newest = new HashMap<>();
    int hits = 0;
    for (int step = 0; step < 300_000; step++) {
      int number = random.nextInt(40);
      byte[] key = Ints.toByteArray(number);
      long hash = KeyHash.of(key) & hashMask;
      int action = random.nextInt(10);
      if (action == 0) {
        ring.remove(hash);
        newest.remove(number);
      } else if (action < 5) {
        byte[] value = new byte[action == 1 ? random.nextInt(1500) : 300 + random.nextInt(12)];
        random.nextBytes(value);
        ring.put(key, hash, value, 0, value.length);
        newest.put(number, Bytes.concat(key, value));
      } else if (entryOf(ring, key, hash) != null) {
        assertThat(entryOf(ring, key, hash)).isEqualTo(newest.get(number));
        hits++;
      }
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void anEntryThatIsReadOftenOutlivesManyLaps() {
    byte[] key = {1};
    ring.put(key, -1, new byte[100], 0, 100);
    for (int number = 0; number < 1000; number++) {
      ring.put(Ints.toByteArray(number), number, new byte[500], 0, 500);
      assertThat(entryOf(ring, key, -1)).hasSize(101);
    }
  }

  @Test
  void aSlowReaderCannotPutBackAnOldLargeValue() {
    byte[] key = {1};
    try (LargeValueCache cache = new LargeValueCache(1 << 20, 5)) {
      cache.advance(6);
      cache.fill(key, 7, new byte[] {1, 5, 'x'}, 5);
      assertThat(cache.get(key, 7, 6)).isNull();

      cache.fill(key, 7, new byte[] {1, 6, 'y'}, 6);
      assertThat(cache.get(key, 7, 6)).isNotNull();
      assertThat(cache.get(key, 7, 5)).isNull();
    }
  }

  @Test
  void aPutThatIsBrokenOffLeavesNoEntry() {
    byte[] key = {1};
    assertThatThrownBy(() -> ring.put(key, 7, new byte[10], 5, 10))
        .isInstanceOf(IndexOutOfBoundsException.class);

    assertThat(entryOf(ring, key, 7)).isNull();
  }

  /** The key and then its value, or null. */
  private static byte @Nullable [] entryOf(ValueRing ring, byte[] key, long hash) {
    return ring.get(
        key, hash, true, value -> Bytes.concat(key, value.toArray(ValueLayout.JAVA_BYTE)));
  }
}
