package io.tidemark.store.engine.rocks.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.Store;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.Rig;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeySurveyTest {
  private static final int KEYS = 120_000;

  @Test
  void noKeyGoesMissingWhileOrAfterARestartedEngineSurveysThem(@TempDir Path folder) {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      rig.commit(
          writer -> IntStream.range(0, KEYS).forEach(i -> writer.insert(key(i), new byte[8])));
      rig.engine.flush();
      rig.restart();
      for (int step = 0; step < 4; step++) {
        int deleted = KEYS - 1 - step;
        try (View before = rig.engine.view()) {
          rig.commit(writer -> writer.write(key(deleted), null));
          rig.engine.maintain();
          // Other keys at each step, since a read puts its key in the cache.
          IntStream unread = IntStream.iterate(step, i -> i < deleted, i -> i + 4);
          assertThat(unread.filter(i -> before.get(key(i)) == null)).isEmpty();
          assertThat(before.get(key(deleted))).isNotNull();
        }
        try (View after = rig.engine.view()) {
          assertThat(after.get(key(deleted))).isNull();
        }
      }
    }
  }

  @Test
  void onlyTheLastSliceLetsTheCacheCallAKeyAbsentAndNeverAStoredOne(@TempDir Path folder) {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      rig.commit(
          writer -> IntStream.range(0, KEYS).forEach(i -> writer.insert(key(i), new byte[8])));
    }
    try (var database = new Database(folder.resolve("db"), Rig.SMALLEST.memoryBytes());
        var hot = new HotCache(8 << 20, 1);
        var survey = new KeySurvey(database.live(), hot, () -> false)) {
      IntPredicate absent = i -> HotCache.ABSENT.equals(hot.get(key(i), KeyHash.of(key(i)), 1));
      int slices = 1;
      for (; survey.step(); slices++) {
        assertThat(IntStream.range(0, 2 * KEYS).filter(absent).count()).isZero();
      }

      assertThat(slices).isGreaterThan(1);
      assertThat(IntStream.range(0, KEYS).filter(absent).count()).isZero();
      assertThat(IntStream.range(KEYS, 2 * KEYS).filter(absent).count()).isGreaterThan(KEYS / 2);
      assertThat(hot.get(key(0), KeyHash.of(key(0)), 1))
          .as("a row that nobody has read")
          .isEqualTo(new Versioned(1, 1, new byte[8]));
    }
  }

  @Test
  void threadsShareTheFilesAndLeaveEveryRowInACacheOfTheRightSize(@TempDir Path folder)
      throws InterruptedException {
    int files = 6;
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      for (int file = 0; file < files; file++) {
        IntStream numbers = IntStream.iterate(file, i -> i < KEYS, i -> i + files);
        rig.commit(writer -> numbers.forEach(i -> writer.insert(key(i), new byte[8])));
        rig.engine.flush();
      }
    }
    try (var database = new Database(folder.resolve("db"), Rig.SMALLEST.memoryBytes());
        var hot = new HotCache(64 << 10, 1L << 30, files);
        var survey = new KeySurvey(database.live(), hot, () -> false)) {
      survey.start();
      while (survey.isRunning()) {
        Thread.sleep(5);
      }

      for (int i = 0; i < KEYS; i++) {
        assertThat(hot.get(key(i), KeyHash.of(key(i)), files))
            .isEqualTo(new Versioned(1, 1 + i % files, new byte[8]));
      }
      assertThat(hot.get(key(KEYS), KeyHash.of(key(KEYS)), files)).isEqualTo(HotCache.ABSENT);
      assertThat(hot.sizeBytes()).isLessThan(200L * KEYS);
    }
  }

  @Test
  void aStoreThatIsCatchingUpFillsNoCacheUntilItHasDoneSo(@TempDir Path folder)
      throws InterruptedException {
    try (var engine = RocksEngine.open(folder, Rig.SMALLEST)) {
      var store = new Store(engine, WindowLimits.defaults());
      store.catchUpTo(1_000_000);
      engine.reopen();
      while (!isASurveyResting()) {
        assertThat(engine.isWarmingUp()).isTrue();
        Thread.sleep(5);
      }

      store.apply(1, 1, 900_000, new byte[0]);
      store.commit(store.head());
      var _ = store.drain();

      assertThat(store.isCatchingUp()).isFalse();
      while (engine.isWarmingUp()) {
        Thread.sleep(5);
      }
    }
  }

  private static boolean isASurveyResting() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(
            thread ->
                thread.getName().startsWith("survey-")
                    && thread.getState() == Thread.State.TIMED_WAITING);
  }

  private static byte[] key(int number) {
    return Rig.key(Rig.BALANCES, "k" + number);
  }
}
