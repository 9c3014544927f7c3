package io.tidemark.store.engine.rocks.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.hook.CompactionHook;
import io.tidemark.store.engine.rocks.table.TableWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** RocksDB asks for each merge, and then reads its tables. A plain map says what they must hold. */
class TableMergesTest {
  private static final byte[] FIRST_KEY = {};
  private static final byte[] PAST_ALL_KEYS = {(byte) 0xFF};

  private record Held(RecordReader snapshot, NavigableMap<Bytes, Bytes> rows) {}

  private final Random random = new Random(1);
  private final NavigableMap<Bytes, Bytes> model = new TreeMap<>();
  @TempDir Path temp;
  private Database database;
  private TableMerges merges;
  private Column column = Column.SMALL;

  @BeforeEach
  void open() {
    CompactionHook.setEnabled(true);
    database = new Database(temp.resolve("db"), EngineOptions.LEAST_MEMORY_BYTES);
    merges = TableMerges.start(database);
  }

  @AfterEach
  void close() {
    CompactionHook.setEnabled(false);
    database.close();
  }

  @ParameterizedTest
  @CsvSource({"SMALL, 40", "SMALL, 6000", "REMEMBERED, 6000", "UNDATED, 6000"})
  void everySnapshotReadsAsBeforeThroughMergesOfManyLevels(Column tested, int keys)
      throws IOException {
    column = tested;
    files().set(o -> o.setLevel0FileNumCompactionTrigger(4).setMaxBytesForLevelBase(16 << 10));
    List<Held> held = new ArrayList<>();
    for (int flush = 0; flush < 60; flush++) {
      ingest(randomRows(keys, 1 + random.nextInt(keys / 4), 30));
      if (random.nextInt(3) == 0) {
        held.add(new Held(database.snapshot(), new TreeMap<>(model)));
      }
      if (held.size() > (flush % 20 < 15 ? 3 : 0)) {
        database.release(held.remove(random.nextInt(held.size())).snapshot);
      }
      awaitCompactions();
      if (flush % 25 == 24) {
        files().compact(FIRST_KEY, PAST_ALL_KEYS); // Later merges read what RocksDB has written.
      }
      held.forEach(each -> assertHolds(each.snapshot, each.rows, keys));
      assertHolds(database.live(), model, keys);
    }

    assertThat(merges.merges()).isGreaterThan(5);
    assertThat(merges.failures()).isZero();
    close();
    open();
    database.endCompactions();
    assertHolds(database.live(), model, keys);
    database
        .files()
        .forEach((name, sum) -> DataFiles.check(database.folder().resolve(name), sum, _ -> {}));
  }

  @Test
  void aMergeIntoTheLastLevelKeepsOneRowOfEachKeyAndNoDelete() throws IOException {
    ingestAndMerge(3000, 30);

    assertThat(merges.merges()).isPositive();
    assertThat(tables().stream().mapToLong(SstFileMetaData::numEntries).sum())
        .isEqualTo(model.size());
  }

  @Test
  void aMergeThatKeepsNoRowLeavesNoTable() throws IOException {
    files().set(options -> options.setDisableAutoCompactions(true));
    ingest(Map.of(key(1), Optional.of(Bytes.EMPTY)));
    for (int flush = 0; flush < 12; flush++) {
      ingest(Map.of(key(1), Optional.empty()));
    }
    compactByItself();

    assertThat(merges.merges()).isPositive();
    assertThat(tables()).isEmpty();
  }

  @Test
  void aLargeMergeEndsItsTablesAtTheColumnsSize() throws IOException {
    column = Column.REMEMBERED;
    ingestAndMerge(40_000, 1000);

    assertThat(merges.failures()).isZero();
    assertThat(tables()).hasSizeGreaterThan(1).allMatch(table -> table.size() < 9 << 20);
    assertHolds(database.live(), model, 40_000);
  }

  @Test
  void tablesWithVeryLongRowsAreLeftToRocksDb() throws IOException {
    ingestAndMerge(8, 900_000);

    assertThat(merges.failures()).isPositive();
    assertHolds(database.live(), model, 8);
    assertNothingIsLeftBehind();
  }

  @ParameterizedTest
  @CsvSource({"0.2", "0.5", "0.97"})
  void aFlippedBitInAnInputReachesNoNewTableAndIsReportedAsDamage(double share) throws IOException {
    column = Column.UNDATED; // Its blocks are not compressed, so only a checksum can tell.
    files().set(options -> options.setDisableAutoCompactions(true));
    for (int flush = 0; flush < 20; flush++) {
      ingest(randomRows(1000, 300, 3000));
    }
    List<String> before = tables().stream().map(DataFiles::nameOf).toList();
    try (var file = new RandomAccessFile(database.folder().resolve(before.get(3)).toFile(), "rw")) {
      long at = (long) (share * file.length());
      file.seek(at);
      int flipped = file.read() ^ 4;
      file.seek(at);
      file.write(flipped);
    }
    files().set(options -> options.setDisableAutoCompactions(false));

    awaitCompactions();
    assertThatThrownBy(database::requireWritable)
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
    assertThat(merges.failures()).isPositive();
    assertThat(tables().stream().map(DataFiles::nameOf)).contains(before.get(3));
    assertNothingIsLeftBehind();
  }

  @Test
  void aStartDeletesTheTablesOfAMergeThatACrashBrokeOff() throws IOException {
    close();
    Files.createFile(temp.resolve("db/merged-7"));
    open();

    assertNothingIsLeftBehind();
  }

  private void ingestAndMerge(int keys, int mostValueBytes) throws IOException {
    files().set(options -> options.setDisableAutoCompactions(true));
    for (int flush = 0; flush < 24; flush++) {
      ingest(randomRows(keys, Math.max(4, keys / 10), mostValueBytes));
    }
    compactByItself();
  }

  /** With one level below the first, all goes into the last. */
  private void compactByItself() {
    files()
        .set(
            options ->
                options.setLevel0FileNumCompactionTrigger(1).setDisableAutoCompactions(false));
    awaitCompactions();
  }

  /** Waits for those that are due. Any that they make due then run beside the test's reads. */
  private void awaitCompactions() {
    database.run(RocksDB::pauseBackgroundWork);
    database.run(RocksDB::continueBackgroundWork);
  }

  private ColumnFiles files() {
    return new ColumnFiles(database, column);
  }

  private List<SstFileMetaData> tables() {
    return files().levels().stream().flatMap(List::stream).toList();
  }

  /** Some keys begin others, and some go on with bytes that a row's tag could have. */
  private static Bytes key(int number) {
    byte[] key = Bytes.utf8("table/" + number / 3).array();
    return Bytes.wrap(Arrays.copyOf(key, key.length + number % 3 * 5));
  }

  private Map<Bytes, Optional<Bytes>> randomRows(int keys, int count, int mostValueBytes) {
    Map<Bytes, Optional<Bytes>> rows = new TreeMap<>();
    for (int i = 0; i < count; i++) {
      byte[] value = new byte[random.nextInt(mostValueBytes)];
      random.nextBytes(value);
      rows.put(
          key(random.nextInt(keys)),
          Optional.of(Bytes.wrap(value)).filter(_ -> random.nextInt(4) > 0));
    }
    return rows;
  }

  private void ingest(Map<Bytes, Optional<Bytes>> rows) throws IOException {
    Path file = temp.resolve("flushed");
    try (var table = new TableWriter(file, TableShape.of(column), 0)) {
      for (Map.Entry<Bytes, Optional<Bytes>> row : rows.entrySet()) {
        byte[] key = row.getKey().array();
        Bytes value = row.getValue().orElse(null);
        if (value == null) {
          table.delete(key, key.length);
          model.remove(row.getKey());
        } else {
          table.put(key, key.length, new ByteWriter(0).put(value.array(), 0, value.length()));
          model.put(row.getKey(), value);
        }
      }
      table.finish();
    }
    database.ingest(column, List.of(file));
  }

  private void assertHolds(RecordReader reader, NavigableMap<Bytes, Bytes> rows, int keys) {
    List<Map.Entry<Bytes, Bytes>> scanned = new ArrayList<>();
    reader.scan(
        column,
        ScanRange.forward(FIRST_KEY, PAST_ALL_KEYS),
        false,
        (key, value) -> scanned.add(Map.entry(Bytes.wrap(key), Bytes.wrap(value))));
    assertThat(Iterables.elementsEqual(scanned, rows.entrySet())).isTrue();
    for (int i = 0; i < 300; i++) {
      Bytes key = key(random.nextInt(keys));
      byte[] value = reader.get(column, key.array());
      assertThat(value == null ? null : Bytes.wrap(value)).isEqualTo(rows.get(key));
    }
  }

  private void assertNothingIsLeftBehind() throws IOException {
    assertThat(MoreFiles.listFiles(database.folder()))
        .noneMatch(file -> file.toString().contains("merged-"));
  }
}
