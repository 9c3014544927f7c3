package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Under a light load each flush of release 0.4.0 added a small file of values. Each stays open. */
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
    try (var earlier = new EarlierState(folder.resolve("state"))) {
      var random = new SplittableRandom(1);
      byte[] value = new byte[1000];
      for (int i = 1; i <= MOST_FILES + 100; i++) {
        random.nextBytes(value);
        byte[] key = Rig.key(DETAILS, "k" + (keysRise ? 10_000 + i : random.nextLong()));
        earlier.flush(new TxId(1, i), Map.of(Bytes.wrap(key), new Versioned(1, i, value)));
      }
    }
    try (RocksEngine engine = RocksEngine.open(folder.resolve("state"), options, clock)) {

      engine.state().upkeep().finish();

      var files = new ColumnFiles(engine.state().database(), Column.LARGE);
      assertThat(files.property("num-blob-files")).isBetween(1L, (long) MOST_FILES);
      assertThat(engine.state().database().files())
          .as("with the tables")
          .hasSizeLessThan(MOST_FILES + 100);
    }
  }
}
