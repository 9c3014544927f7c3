package io.tidemark.store.engine.rocks.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.engine.rocks.buffer.KeyState;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HotCacheTest {
  @Test
  void aCrowdedCacheGivesTheNewestValueOrNone() {
    Random random = new Random(1);
    Map<Integer, Versioned> newest = new HashMap<>();
    int hits = 0;
    try (HotCache cache = new HotCache(2048, 0)) {
      for (int seqno = 1; seqno < 200_000; seqno++) {
        int number = random.nextInt(60);
        byte[] key = Rig.key(Rig.BALANCES, "k".repeat(number));
        if (random.nextBoolean()) {
          Versioned value = new Versioned(1, seqno, new byte[random.nextInt(250)]);
          ByteWriter stored = StoredValue.encode(KeyState.of(value), new ByteWriter(16));
          cache.put(key, KeyHash.of(key), stored.array(), stored.size());
          newest.put(number, value);
        } else if (cache.get(key, KeyHash.of(key), seqno) != null) {
          assertThat(cache.get(key, KeyHash.of(key), seqno)).isEqualTo(newest.get(number));
          hits++;
        }
      }
    }
    assertThat(hits).isPositive();
  }

  @Test
  void aKeyIsCalledAbsentOnlyIfTheViewLacksIt() {
    Random random = new Random(2);
    int proofs = 0;
    for (int trial = 0; trial < 50; trial++) {
      List<Set<Integer>> views = new ArrayList<>(List.of(Set.of(0, 1, 2)));
      try (HotCache cache = new HotCache(2048, 0)) {
        views.getFirst().forEach(number -> cache.noteStored(KeyHash.of(keyOf(number))));
        cache.endSurvey();
        for (int seqno = 1; seqno < 400; seqno++) {
          Set<Integer> present = new HashSet<>(views.getLast());
          int number = random.nextInt(150);
          int length = 0;
          ByteWriter stored = new ByteWriter(16);
          if (!present.remove(number)) {
            present.add(number);
            Versioned value = new Versioned(1, seqno, new byte[random.nextInt(220)]);
            length = StoredValue.encode(KeyState.of(value), stored).size();
          }
          cache.advance(seqno);
          cache.put(keyOf(number), KeyHash.of(keyOf(number)), stored.array(), length);
          views.add(present);

          int view = Math.max(0, seqno - random.nextInt(8));
          for (int asked = 0; asked < 150; asked++) {
            if (HotCache.ABSENT.equals(cache.get(keyOf(asked), KeyHash.of(keyOf(asked)), view))) {
              assertThat(views.get(view).contains(asked)).isFalse();
              proofs++;
            }
          }
        }
      }
    }
    assertThat(proofs).isPositive();
  }

  @Test
  void aMissProvesNothingUntilTheStoredKeysAreSurveyed() {
    try (HotCache cache = new HotCache(2048, 5)) {
      assertThat(cache.get(keyOf(1), 1, 5)).isNull();
      cache.endSurvey();
      assertThat(cache.get(keyOf(1), 1, 5)).isEqualTo(HotCache.ABSENT);
    }
  }

  private static byte[] keyOf(int number) {
    return Rig.key(Rig.BALANCES, "k" + number);
  }

  @Test
  void aSlowReaderCannotPutBackAnOldValue() {
    byte[] key = Rig.key(Rig.BALANCES, "a");
    try (HotCache cache = new HotCache(2048, 5)) {
      cache.advance(6);
      cache.fill(key, 0, new byte[] {1, 5, 'x'}, 5);
      assertThat(cache.get(key, 0, 6)).isNull();
    }
  }
}
