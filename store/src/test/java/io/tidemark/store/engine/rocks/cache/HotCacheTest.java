package io.tidemark.store.engine.rocks.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.EveryDepth;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
          ByteWriter stored = new ByteWriter(16);
          StoredValue.append(value, stored);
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
        views
            .getFirst()
            .forEach(number -> offer(cache, keyOf(number), stored(0, new byte[number * 150])));
        cache.endSurvey();
        for (int seqno = 1; seqno < 400; seqno++) {
          Set<Integer> present = new HashSet<>(views.getLast());
          int number = random.nextInt(150);
          int length = 0;
          ByteWriter stored = new ByteWriter(16);
          if (!present.remove(number)) {
            present.add(number);
            Versioned value = new Versioned(1, seqno, new byte[random.nextInt(220)]);
            StoredValue.append(value, stored);
            length = stored.size();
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

  @Test
  void theSurveyBringsBackNoRowThatWasDeletedRewrittenOrPushedOutMeanwhile() {
    try (HotCache cache = new HotCache(2048, 1)) {
      cache.advance(2);
      IntStream.range(0, 200).forEach(number -> put(cache, number, stored(2, new byte[20])));
      IntStream.range(180, 220).forEach(number -> put(cache, number, new byte[0]));

      IntStream.range(0, 220)
          .map(number -> 219 - number)
          .forEach(number -> offer(cache, keyOf(number), stored(1, new byte[1])));

      assertThat(IntStream.range(0, 220).mapToObj(number -> get(cache, number, 2)))
          .allMatch(found -> found == null || found.seqno() == 2);
    }
  }

  @Test
  void aCacheTakesMemoryOnlyAsItFillsAndThenHoldsACounterInFortyBytes() {
    int counters = (4 << 20) / 40;
    IntFunction<byte[]> key =
        number -> Rig.key(Rig.BALANCES, "bank-%03d/%09d,EUR".formatted(number % 180, number));
    var balance = new Versioned(1, 5_000_000_000L, Bytes.ofLong(10_000_000_000L).array());
    byte[] stored = stored(balance.seqno(), balance.value());
    try (HotCache cache = new HotCache(16 << 10, 4 << 20, balance.seqno())) {
      for (int number = 0; number < counters; number++) {
        offer(cache, key.apply(number), stored);
        assertThat(cache.sizeBytes()).isLessThanOrEqualTo((16 << 10) + 200L * number);
      }

      assertThat(cache.sizeBytes()).isEqualTo(4 << 20);
      assertThat(
              IntStream.range(0, counters)
                  .mapToObj(key)
                  .filter(
                      each -> balance.equals(cache.get(each, KeyHash.of(each), balance.seqno())))
                  .count())
          .isGreaterThan(counters * 98L / 100);
    }
  }

  @Test
  void keysWithMoreOwnersThanThereAreCodesAreCachedToo() {
    try (HotCache cache = new HotCache(4 << 20, 1)) {
      List<byte[]> keys =
          IntStream.range(0, 20_000)
              .mapToObj(owner -> Rig.key(Rig.BALANCES, owner + "/a"))
              .toList();
      keys.forEach(key -> offer(cache, key, stored(1, new byte[] {(byte) Arrays.hashCode(key)})));

      for (byte[] key : keys) {
        assertThat(cache.get(key, KeyHash.of(key), 1))
            .isEqualTo(new Versioned(1, 1, new byte[] {(byte) Arrays.hashCode(key)}));
      }
    }
  }

  /**
   * Write number N sets key N / 4, and rewrites some earlier key. A value's size keeps changing.
   */
  @Test
  void aReaderSeesWholeValuesAndMissesNoKeyWhileEntriesMoveAndBucketsSplit() {
    int writes = 400_000;
    var published = new AtomicInteger();
    try (HotCache cache = new HotCache(2048, 4 << 20, 0)) {
      cache.endSurvey();
      put(cache, 0, stored(0, valueOf(0, 0)));
      var writer =
          CompletableFuture.runAsync(
              () -> {
                var random = new Random(3);
                for (int seqno = 1; seqno <= writes; published.set(seqno++)) {
                  cache.advance(seqno);
                  for (int number : new int[] {seqno / 4, random.nextInt(seqno / 4 + 1)}) {
                    put(cache, number, stored(seqno, valueOf(number, seqno)));
                  }
                }
              });
      try {
        for (var random = new Random(4); !writer.isDone(); ) {
          int view = published.get();
          int number = random.nextInt(view / 4 + 1);
          Versioned found = get(cache, number, view);
          if (found != null && !Arrays.equals(found.value(), valueOf(number, found.seqno()))) {
            throw new AssertionError("key " + number + " at " + view + " is " + found);
          }
        }
      } finally {
        writer.join();
      }
    }
  }

  private static byte[] valueOf(int number, long seqno) {
    return Arrays.copyOf(Bytes.ofLong(seqno << 20 | number).array(), 8 + (int) (seqno % 5));
  }

  private static byte[] stored(long seqno, byte[] value) {
    ByteWriter stored = new ByteWriter(16);
    StoredValue.append(new Versioned(1, seqno, value), stored);
    return stored.toArray();
  }

  private static void put(HotCache cache, int number, byte[] stored) {
    cache.put(keyOf(number), KeyHash.of(keyOf(number)), stored, stored.length);
  }

  private static Versioned get(HotCache cache, int number, long viewSeqno) {
    return cache.get(keyOf(number), KeyHash.of(keyOf(number)), viewSeqno);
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

  @Test
  void aChangeThatAnErrorBreaksOffHidesNoKey() throws Exception {
    List<HotCache> caches = new ArrayList<>();
    byte[] stored = stored(1, new byte[40]);
    byte[] longer = stored(1, new byte[90]);
    byte[] key = keyOf(3);
    try {
      for (int i = 0; i < 400; i++) {
        HotCache cache = new HotCache(2048, 0);
        caches.add(cache);
        IntStream.range(0, 30).forEach(number -> put(cache, number, stored));
        put(cache, 3, stored(1, new byte[300]));
        put(cache, 3, stored);
        cache.endSurvey();
      }
      long hash = KeyHash.of(key);

      EveryDepth.run(
          run -> caches.get(run % caches.size()).replace(key, hash, longer, longer.length));

      for (HotCache cache : caches) {
        for (int number = 0; number < 30; number++) {
          assertThat(get(cache, number, 1))
              .isIn(null, StoredValue.decode(stored), StoredValue.decode(longer));
        }
      }
    } finally {
      caches.forEach(HotCache::close);
    }
  }

  private static void offer(HotCache cache, byte[] key, byte[] stored) {
    cache.noteStored(new byte[][] {key}, new byte[][] {stored}, 1);
  }
}
