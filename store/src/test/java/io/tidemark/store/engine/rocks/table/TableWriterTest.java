package io.tidemark.store.engine.rocks.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.TableShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.PerfContext;
import org.rocksdb.RocksDB;

/** RocksDB itself is the judge of every file here. */
class TableWriterTest {
  private static final byte[] FIRST_KEY = {};
  private static final byte[] PAST_ALL_KEYS = {(byte) 0xFF};

  private final Random random = new Random(1);
  @TempDir Path folder;
  private Database database;

  @BeforeEach
  void open() {
    database = new Database(folder.resolve("db"), EngineOptions.LEAST_MEMORY_BYTES);
  }

  @AfterEach
  void close() {
    database.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"SMALL", "APPEND", "DATED", "UNDO"})
  void putsAndDeletesReadBackBeforeAndAfterACompaction(Column column) throws IOException {
    NavigableMap<Bytes, Optional<Bytes>> all = randomRows(30_000);
    ingest(column, all, true);
    NavigableMap<Bytes, Optional<Bytes>> later = randomRows(50);
    all.keySet().stream()
        .filter(_ -> random.nextInt(5) == 0)
        .forEach(key -> later.put(key, Optional.empty()));
    ingest(column, later, false);
    all.putAll(later);

    assertHolds(column, all);
    new ColumnFiles(database, column).compact(FIRST_KEY, PAST_ALL_KEYS);
    assertHolds(column, all);
  }

  @Test
  void aTableOfOneRowThatIsLargerThanAPieceOfTheFileReadsBack() throws IOException {
    byte[] value = new byte[1 << 20];
    random.nextBytes(value);
    var rows = new TreeMap<>(Map.of(Bytes.utf8("k"), Optional.of(Bytes.wrap(value))));

    ingest(Column.SMALL, rows, true);

    assertHolds(Column.SMALL, rows);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNDATED", "DATED"})
  void theFilterSparesNearlyAllAbsentKeysTheirBlock(Column column) throws IOException {
    ingest(column, randomRows(20_000), true);
    PerfContext counters = database.call(RocksDB::getPerfContext);
    long before = counters.getBloomSstMissCount();

    for (int i = 0; i < 10_000; i++) {
      assertThat(database.live().get(column, Bytes.utf8("absent-" + i).array())).isNull();
    }

    assertThat(counters.getBloomSstMissCount() - before).isGreaterThan(9_800);
  }

  @Test
  void aFlippedBitInAnyKindOfBlockIsDamage() throws IOException {
    Path file = write(Column.DATED, randomRows(8000), true);
    byte[] sound = Files.readAllBytes(file);
    DataFiles.check(file, OptionalInt.empty(), _ -> {});

    // The blocks get smaller toward the footer, and so do the steps.
    for (int fromEnd = 60; fromEnd < sound.length; fromEnd += fromEnd / 3) {
      byte[] damaged = sound.clone();
      damaged[sound.length - fromEnd] ^= 4;
      Files.write(file, damaged);

      assertThatThrownBy(() -> DataFiles.check(file, OptionalInt.empty(), _ -> {}))
          .isInstanceOfSatisfying(
              EngineException.class,
              e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
    }
  }

  @Test
  void aKeyThatDoesNotFollowTheLastIsRefused() throws IOException {
    try (var table = new TableWriter(folder.resolve("t"), TableShape.of(Column.SMALL), 0)) {
      table.delete(new byte[] {1, (byte) 200}, 2);

      for (byte[] key : List.of(new byte[] {1, (byte) 200}, new byte[] {1}, new byte[] {1, 5, 9})) {
        assertThatThrownBy(() -> table.delete(key, key.length)).hasMessageContaining("ascend");
      }
    }
  }

  /** Keys have every length up to 40, and any bytes. Half of each value compresses. */
  private NavigableMap<Bytes, Optional<Bytes>> randomRows(int count) {
    NavigableMap<Bytes, Optional<Bytes>> rows = new TreeMap<>();
    while (rows.size() < count) {
      byte[] key = new byte[1 + random.nextInt(40)];
      random.nextBytes(key);
      key[0] = (byte) random.nextInt(0xFF);
      byte[] noise = new byte[random.nextInt(80)];
      random.nextBytes(noise);
      rows.put(
          Bytes.wrap(key),
          Optional.of(Bytes.wrap(noise).concat(Bytes.wrap(new byte[noise.length]))));
    }
    return rows;
  }

  private void ingest(Column column, Map<Bytes, Optional<Bytes>> rows, boolean direct)
      throws IOException {
    database.ingest(column, List.of(write(column, rows, direct)));
  }

  private Path write(Column column, Map<Bytes, Optional<Bytes>> rows, boolean direct)
      throws IOException {
    Path file = folder.resolve("table.sst");
    try (var table =
        new TableWriter(file, TableShape.of(column), direct ? database.directBlockBytes() : 0)) {
      for (var row : rows.entrySet()) {
        byte[] key = row.getKey().array();
        if (row.getValue().isEmpty()) {
          table.delete(key, key.length);
        } else {
          byte[] value = row.getValue().orElseThrow().array();
          table.put(key, key.length, new ByteWriter(0).put(value, 0, value.length));
        }
      }
      table.finish();
    }
    return file;
  }

  private void assertHolds(Column column, NavigableMap<Bytes, Optional<Bytes>> rows) {
    rows.forEach(
        (key, value) ->
            assertThat(
                    Optional.ofNullable(database.live().get(column, key.array())).map(Bytes::wrap))
                .isEqualTo(value));
    var present = rows.entrySet().stream().filter(row -> row.getValue().isPresent()).toList();
    assertThat(scan(column, false)).isEqualTo(present);
    assertThat(scan(column, true)).isEqualTo(present.reversed());
  }

  private List<Map.Entry<Bytes, Optional<Bytes>>> scan(Column column, boolean reverse) {
    List<Map.Entry<Bytes, Optional<Bytes>>> found = new ArrayList<>();
    database
        .live()
        .scan(
            column,
            new ScanRange(FIRST_KEY, PAST_ALL_KEYS, reverse),
            false,
            (key, value) -> found.add(Map.entry(Bytes.wrap(key), Optional.of(Bytes.wrap(value)))));
    return found;
  }
}
