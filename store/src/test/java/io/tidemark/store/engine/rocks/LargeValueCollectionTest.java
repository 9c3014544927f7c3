package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One compaction of large values meets very many of their files, each of which spans all keys. */
class LargeValueCollectionTest {
  @Test
  void collectingGarbageTakesNoMemoryForEachFile(@TempDir Path temp) throws Exception {
    ChildProcess.Ended ended = ChildProcess.run(Child.class, temp, "32m");
    assertThat(ended.exitCode()).as(ended.output()).isZero();
  }

  /** A process of its own, so that nothing else moves its peak of resident memory. */
  static final class Child {
    private static final Space DETAILS = Rig.SPACES.get(2);
    private static final int FILES = 320;
    private static final int VALUES_EACH = 64;

    private Child() {}

    public static void main(String[] arguments) throws IOException {
      // By a real clock, a machine of middling speed writes these in a rush, which defers
      // collecting.
      var options = Rig.SMALLEST.withHistory(Duration.ZERO, 1 << 20);
      var clock = InstantSource.fixed(Instant.now());
      try (var earlier = new EarlierState(Path.of(arguments[0], "state"))) {
        var random = new SplittableRandom(1);
        for (int file = 0; file < FILES; file++) {
          Map<Bytes, Versioned> rows = new HashMap<>();
          for (int i = 0; i < VALUES_EACH; i++) {
            byte[] value = new byte[16 << 10];
            random.nextBytes(value);
            rows.put(
                Bytes.wrap(Rig.key(DETAILS, i + "/" + file)), new Versioned(1, file + 1, value));
          }
          earlier.flush(new TxId(1, file + 1), rows);
        }
      }
      try (RocksEngine engine = RocksEngine.open(Path.of(arguments[0], "state"), options, clock)) {
        // As inserts, so that no old value is read.
        flush(
            engine,
            writer -> {
              for (int i = 0; i < VALUES_EACH * FILES; i += 3) {
                writer.insert(Rig.key(DETAILS, i / FILES + "/" + i % FILES), new byte[1]);
              }
            });
        var files = new ColumnFiles(engine.state().database(), Column.LARGE);
        files.compact(DETAILS.start(), DETAILS.end());
        long bytesBefore = files.bytes();
        long residentBefore = statusMib("VmRSS");

        engine.state().upkeep().finish();

        assertThat(files.bytes()).as("collected").isLessThan(bytesBefore * 9 / 10);
        assertThat(statusMib("VmHWM") - residentBefore).as("growth in MiB").isLessThan(64);
      }
    }

    private static void flush(RocksEngine engine, Consumer<BatchWriter> writes) {
      BatchWriter writer = new BatchWriter();
      writer.begin(1, engine.position().seqno() + 1, 0);
      writes.accept(writer);
      writer.endTransaction();
      engine.apply(List.of(writer.seal()));
      engine.flush();
    }

    private static long statusMib(String field) throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith(field))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
          .sum();
    }
  }
}
