package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * RocksDB moves the large values of an earlier release, and the disk stores one bit of the new file
 * wrongly.
 */
class BadlyStoredValuesTest {
  private static final Space DETAILS = Rig.SPACES.get(2);

  /** What comes after the bad write. */
  enum Next {
    CRASH,
    STOP,
    FLUSH,
    READ,
    UPKEEP,
    CHECKPOINT
  }

  private final Random random = new Random(1);
  private final List<TxBatch> log = new ArrayList<>();
  @TempDir Path temp;

  @ParameterizedTest
  @EnumSource
  @Timeout(120)
  void valuesOutliveABadWriteOfACompaction(Next next) throws IOException {
    try (Rig rig = withFlushedValues()) {
      List<Path> before = valueFiles(rig);
      moveAllValues(rig);
      spoilNewFile(rig, before);

      switch (next) {
        case CRASH -> {}
        case STOP -> rig.engine.close();
        case FLUSH -> {
          write(rig);
          assertNoticed(rig, rig.engine::flush);
        }
        case READ ->
            assertNoticed(
                rig,
                () ->
                    database(rig)
                        .live()
                        .scan(Column.LARGE, DETAILS.start(), DETAILS.end(), false, (_, _) -> true));
        case UPKEEP ->
            assertNoticed(
                rig,
                () -> {
                  while (!Thread.interrupted()) {
                    rig.engine.maintain();
                  }
                });
        case CHECKPOINT ->
            assertNoticed(
                rig, () -> rig.engine.verifiedCheckpoint(temp.resolve("copy"), _ -> false));
      }

      assertStartsWhole(rig);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "STOP"})
  void aFlushThatEndsBeforeABadFileHasBeenReadBackIsMadeAgain(Next next) throws IOException {
    try (Rig rig = withFlushedValues()) {
      List<Path> before = valueFiles(rig);
      write(rig);
      Path obstacle = Files.createDirectories(rig.folder.resolve("db/staged-link/obstacle"));
      assertThatThrownBy(rig.engine::flush).hasMessageContaining("staged-link");
      Files.delete(obstacle);
      Files.delete(rig.folder.resolve("db/staged-link"));
      moveAllValues(rig);
      spoilNewFile(rig, before);

      if (next == Next.STOP) {
        rig.engine.close();
      }

      assertStartsWhole(rig);
    }
  }

  @Test
  @Timeout(120)
  void theOldFilesGoOnceTheNewOnesHaveBeenReadBack() throws Exception {
    try (Rig rig = withFlushedValues()) {
      List<Path> before = valueFiles(rig);
      moveAllValues(rig);
      assertThat(valueFiles(rig)).containsAll(before);

      while (before.stream().anyMatch(Files::exists)) {
        rig.engine.maintain();
        Thread.sleep(10);
      }

      rig.engine.close();
      assertStartsWhole(rig);
    }
  }

  /** An earlier release leaves the record as it finds it. */
  @Test
  void aRecordFromBeforeTheLastFlushIsIgnored() throws IOException {
    try (Rig rig = withFlushedValues()) {
      Path record = rig.folder.resolve("db/checked");
      byte[] outdated = Files.readAllBytes(record);
      write(rig);
      rig.engine.flush();
      Files.write(record, outdated);

      assertStartsWhole(rig);
    }
  }

  private Rig withFlushedValues() {
    Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
    for (int flush = 0; flush < 2; flush++) {
      prepare(rig);
      rig.flushAsEarlierRelease();
    }
    log.clear();
    return rig;
  }

  private void write(Rig rig) {
    prepare(rig);
    rig.engine.apply(log);
  }

  private void prepare(Rig rig) {
    for (int row = 0; row < 10; row++) {
      String key = "k" + rig.model.position().seqno();
      byte[] value = new byte[4000];
      random.nextBytes(value);
      log.add(
          rig.prepare(
              writer -> {
                writer.write(Rig.key(DETAILS, key), value);
                writer.write(Rig.key(Rig.BALANCES, key), new byte[8]);
              }));
    }
  }

  private static void moveAllValues(Rig rig) {
    var files = new ColumnFiles(database(rig), Column.LARGE);
    files.set(
        options ->
            options.setEnableBlobGarbageCollection(true).setBlobGarbageCollectionAgeCutoff(1));
    files.compact(DETAILS.start(), DETAILS.end());
  }

  private static void spoilNewFile(Rig rig, List<Path> before) throws IOException {
    Path file = valueFiles(rig).getLast();
    assertThat(before).doesNotContain(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 3] ^= 1;
    Files.write(file, bytes);
  }

  private static void assertNoticed(Rig rig, ThrowingCallable step) {
    assertThatThrownBy(step)
        .isInstanceOfSatisfying(
            EngineException.class, e -> assertThat(e).matches(DataFiles::isBadlyStored));
    assertThat(rig.engine.damage()).isEmpty();
  }

  /** The log has only what came after the last whole flush. */
  private void assertStartsWhole(Rig rig) throws IOException {
    try (var engine = RocksEngine.open(rig.filesOnDisk(temp.resolve("left")), Rig.SMALLEST)) {
      assertThat(engine.position()).isEqualTo(rig.engine.flushed());
      engine.apply(log);
      try (View view = engine.view();
          View expected = rig.model.view()) {
        assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(expected));
      }
      assertThat(engine.verifiedCheckpoint(temp.resolve("sound"), _ -> false))
          .isEqualTo(rig.model.position());
    }
  }

  private static Database database(Rig rig) {
    return rig.engine.state().database();
  }

  private static List<Path> valueFiles(Rig rig) throws IOException {
    return MoreFiles.listFiles(rig.folder.resolve("db")).stream()
        .filter(file -> file.getFileName().toString().matches("\\d+\\.blob"))
        .sorted()
        .toList();
  }
}
