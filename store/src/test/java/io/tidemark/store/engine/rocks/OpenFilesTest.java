package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a light load each flush adds a small file of large values, and each stays open. */
class OpenFilesTest {
  private static final Space DETAILS = Rig.SPACES.get(2);

  /** The manual's bound, for under 2 MiB of such values. */
  private static final int MOST_FILES = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void smallFilesOfValuesAreJoinedThoughNoValueDies(boolean keysRise, @TempDir Path folder)
      throws IOException {
    var options = Rig.SMALLEST.withHistory(Duration.ZERO, 1 << 20);
    var clock = InstantSource.fixed(Instant.parse("2030-01-31T08:00:00Z"));
    try (RocksEngine engine = RocksEngine.open(folder.resolve("state"), options, clock)) {
      var random = new SplittableRandom(1);
      byte[] value = new byte[1000];
      for (int i = 1; i <= MOST_FILES + 100; i++) {
        var writer = new BatchWriter();
        writer.begin(1, i, 0);
        random.nextBytes(value);
        writer.insert(Rig.key(DETAILS, "k" + (keysRise ? 10_000 + i : random.nextLong())), value);
        writer.endTransaction();
        engine.apply(List.of(writer.seal()));
        engine.flush();
      }

      engine.state().upkeep().finish();

      var files = new ColumnFiles(engine.state().database(), Column.LARGE);
      assertThat(files.property("num-blob-files")).isBetween(1L, (long) MOST_FILES);
      assertThat(engine.state().database().files())
          .as("with the tables")
          .hasSizeLessThan(MOST_FILES + 100);
    }
  }
}
