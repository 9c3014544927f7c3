package io.tidemark.store.engine.rocks.db;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.files.Checkpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Files as release 0.1.0 wrote them, without a checksum of the whole. */
class UnsummedFilesTest {
  @TempDir Path folder;

  @BeforeEach
  void write() throws RocksDBException {
    Platform.prepare();
    try (Tuning tuning = new Tuning(EngineOptions.LEAST_MEMORY_BYTES);
        DBOptions options =
            new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
        FlushOptions flush = new FlushOptions()) {
      List<ColumnFamilyDescriptor> wanted =
          Column.stored().stream()
              .map(column -> new ColumnFamilyDescriptor(column.storedName(), tuning.column(column)))
              .toList();
      List<ColumnFamilyHandle> handles = new ArrayList<>();
      try (RocksDB rocks = RocksDB.open(options, folder.toString(), wanted, handles)) {
        ColumnFamilyHandle large = handles.get(Column.stored().indexOf(Column.LARGE));
        for (int i = 0; i < 10_000; i++) {
          rocks.put(large, ("k" + i).getBytes(UTF_8), new byte[i == 0 ? 2000 : 1]);
        }
        rocks.flush(flush, large);
        // Out of level 0, whose filters every opening reads.
        rocks.compactRange(large);
      }
    }
    assertThat(Checkpoints.filesOf(folder)).isNotEmpty();
  }

  @Test
  void aFlippedBitAnywhereInAFileOfValuesKeepsItFromBeingOffered() throws IOException {
    Path file = only(".blob");
    assertEachFlipIsFound(file, IntStream.range(0, (int) Files.size(file)).filter(i -> i % 2 == 1));
  }

  @Test
  void aFlippedBitInABlockOrAFilterKeepsItsFileFromBeingOffered() throws IOException {
    Path file = only(".sst");
    int size = (int) Files.size(file);
    assertEachFlipIsFound(file, IntStream.iterate(0, at -> at < size - 100, at -> at + size / 40));
  }

  private void assertEachFlipIsFound(Path file, IntStream offsets) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    for (int at : offsets.toArray()) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 1;
      Files.write(file, flipped);
      assertThatThrownBy(() -> Checkpoints.filesOf(folder), "byte %d of %d", at, whole.length)
          .isInstanceOfSatisfying(
              EngineException.class,
              e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
    }
  }

  private Path only(String ending) throws IOException {
    return MoreFiles.listFiles(folder).stream()
        .filter(file -> file.toString().endsWith(ending))
        .findFirst()
        .orElseThrow();
  }
}
