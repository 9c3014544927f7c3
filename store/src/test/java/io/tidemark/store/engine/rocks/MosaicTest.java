package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.files.SoundTables;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.history.RangeRepair;
import io.tidemark.store.history.StateDigest;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;

/** Two replicas that have flushed at different points, and stopped at different versions. */
class MosaicTest {
  private static final Space PAYMENTS = new Space(Family.RECORD, "payments");
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final int BEHIND = 240;
  private static final int AHEAD = 300;

  private final List<TxBatch> log = new ArrayList<>();
  private final List<UnusableState> opened = new ArrayList<>();
  private Random random = new Random(1);
  private boolean isOfEarlierRelease;
  @TempDir Path temp;

  @AfterEach
  void close() {
    opened.forEach(UnusableState::close);
  }

  @ParameterizedTest
  @EnumSource(names = {"META", "SMALL", "APPEND", "RECORD", "UNDATED", "UNDO"})
  void oneLacksAFileOfValuesAndTheOtherATable(Column column) throws Exception {
    Rig rig = run();
    Files.delete(files("ahead", ".blob").getFirst());
    Files.delete(tables("behind", column).getLast());

    assertWhole(rig, unusable("behind"), unusable("ahead"));
  }

  @Test
  void eachLacksAnotherPartOfTheRecord() throws Exception {
    Rig rig = run();
    Files.delete(tables("ahead", Column.RECORD, 1).getFirst());
    Files.delete(tables("behind", Column.RECORD, 1).getLast());

    assertWhole(rig, unusable("behind"), unusable("ahead"));
  }

  @Test
  void theRecordIsReadWithoutItsListOfSegments() throws Exception {
    Rig rig = run();
    for (Path file : tables("ahead", Column.META)) {
      Files.delete(file);
    }
    for (Path file : tables("behind", Column.RECORD)) {
      Files.delete(file);
    }

    assertWhole(rig, unusable("ahead"), unusable("behind"));
  }

  @Test
  void twoStatesThatLackDifferentTablesOfOneColumnArePutTogether() throws Exception {

    Rig rig = run();
    Files.delete(byAge(tables("ahead", Column.UNDATED)).getFirst());
    Files.delete(byAge(tables("behind", Column.UNDATED)).getLast());

    assertWhole(rig, unusable("behind"), unusable("ahead"));
  }

  @Test
  void twoStatesThatLackTheSameVersionsOfOneColumnAreRefused() throws Exception {
    Rig rig = run();
    Files.delete(byAge(tables("ahead", Column.UNDATED)).getFirst());
    Files.delete(byAge(tables("behind", Column.UNDATED)).getFirst());

    assertThatThrownBy(() -> assertWhole(rig, unusable("behind"), unusable("ahead")))
        .hasMessageContaining("can be read nowhere");
  }

  @ParameterizedTest
  @EnumSource(names = {"SMALL", "LARGE", "APPEND", "RECORD", "UNDATED"})
  void theLogStandsInForARecentTable(Column column) throws Exception {
    Rig rig = run(Database::endCompactions);
    Files.delete(byAge(tables("ahead", column)).get(2));

    assertThat(rewound("ahead", AHEAD)).as("once the log is trimmed").isEmpty();
    try (RewoundState rewound = rewound("ahead", 1).orElseThrow()) {
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  /** A row in the one may have been deleted in the table that the other lacks. */
  @Test
  void statesThatEachLackAnOldTableOfBalancesAreNotPutTogether() throws Exception {
    Rig rig = run(Database::endCompactions);
    Files.delete(byAge(tables("ahead", Column.SMALL)).getFirst());
    Files.delete(byAge(tables("behind", Column.SMALL)).getLast());

    assertThatThrownBy(() -> assertWhole(rig, unusable("behind"), unusable("ahead")))
        .hasMessageContaining("can be read nowhere");
  }

  /** So no repair is right in both, though the one row in question is sound where it is alive. */
  @Test
  void aDeletedRowAndALiveOneCanLeaveTheSameTables() throws Exception {
    assertThat(loseTwoTables("deleted-", true)).isFalse();
    assertThat(loseTwoTables("alive-", false)).isTrue();

    for (String replica : List.of("ahead", "behind")) {
      assertThat(remains("deleted-" + replica)).isNotEmpty().isEqualTo(remains("alive-" + replica));
    }
  }

  /**
   * One replica loses its table of versions 1 and 2, and the other its tables of 3 and 4, in which
   * a key came and went. Returns whether the row "k" of version 1 is alive at the end.
   */
  private boolean loseTwoTables(String prefix, boolean deletes) throws IOException {
    byte[] key = Rig.key(Rig.BALANCES, "k");
    byte[] fleeting = deletes ? key : Rig.key(Rig.BALANCES, "m");
    List<Consumer<BatchWriter>> steps =
        List.of(
            writer -> writer.insert(key, new byte[8]),
            writer -> writer.write(fleeting, null),
            writer -> writer.insert(fleeting, new byte[8]),
            writer -> writer.write(fleeting, null));
    Rig rig = new Rig(temp.resolve(prefix + "ahead"), Rig.SMALLEST);
    try (rig;
        var behind = RocksEngine.open(temp.resolve(prefix + "behind"), Rig.SMALLEST)) {
      for (int seqno = 1; seqno <= steps.size(); seqno++) {
        Consumer<BatchWriter> ends =
            writer ->
                List.of("a", "z")
                    .forEach(end -> writer.write(Rig.key(Rig.BALANCES, end), new byte[8]));
        List<TxBatch> batch = List.of(rig.prepare(steps.get(seqno - 1).andThen(ends)));
        rig.engine.apply(batch);
        behind.apply(batch);
        behind.flush();
        if (seqno % 2 == 0) {
          rig.engine.flush();
        } else if (seqno == 3) {
          joinTheNewest(new ColumnFiles(behind.state().database(), Column.SMALL));
        }
      }
    }
    Files.delete(byAge(tables(prefix + "ahead", Column.SMALL)).getFirst());
    for (Path file : byAge(tables(prefix + "behind", Column.SMALL)).subList(1, 3)) {
      Files.delete(file);
    }
    try (View end = rig.model.view()) {
      return end.get(key) != null;
    }
  }

  /** The entries of each table of balances that is left. The count includes deletes. */
  private List<String> remains(String replica) throws RocksDBException {
    List<String> entries = new ArrayList<>();
    for (Path file : byAge(tables(replica, Column.SMALL)).stream().filter(Files::exists).toList()) {
      try (var options = new Options();
          var reading = new ReadOptions();
          var table = new SstFileReader(options)) {
        table.open(file.toString());
        entries.add(table.getTableProperties().getNumEntries() + " entries");
        try (var rows = table.newIterator(reading)) {
          for (rows.seekToFirst(); rows.isValid(); rows.next()) {
            entries.add(Bytes.wrap(rows.key()) + "=" + Bytes.wrap(rows.value()));
          }
        }
      }
    }
    return entries;
  }

  /** A compaction drops the delete, as a later write hides it. That write is then lost. */
  @Test
  void aRowThatALostTableHadHiddenDoesNotComeBack() throws Exception {
    byte[] key = Rig.key(Rig.BALANCES, "k");
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST);
    try (rig) {
      for (int seqno = 1; seqno <= 4; seqno++) {
        boolean inserts = seqno % 2 == 1;
        log.add(
            rig.prepare(
                writer -> {
                  if (inserts) {
                    writer.insert(key, noise(8));
                  } else {
                    writer.write(key, null);
                  }
                  writer.write(Rig.key(Rig.BALANCES, "a"), noise(8));
                }));
        rig.engine.apply(List.of(log.getLast()));
        rig.engine.flush();
      }
      var files = new ColumnFiles(rig.engine.state().database(), Column.SMALL);
      assertThat(files.join(files.levels().getFirst(), 0, 1 << 20)).isTrue();
    }
    Files.delete(byAge(tables("ahead", Column.SMALL)).getLast());

    try (RewoundState rewound = rewound("ahead", 1).orElseThrow()) {
      assertWholeFrom(log.get(1).last(), rig, rewound);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStateThatWasCompactedAndRestartedAtRandomIsRewoundExactly(long seed) throws Exception {
    random = new Random(seed);
    List<Column> columns = List.of(Column.SMALL, Column.LARGE, Column.APPEND, Column.UNDATED);
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST);
    try (rig) {
      for (int seqno = 1; seqno <= AHEAD; seqno++) {
        try (View before = rig.model.view()) {
          log.add(rig.prepare(writer -> transact(writer, before)));
        }
        rig.engine.apply(List.of(log.getLast()));
        var files = new ColumnFiles(rig.engine.state().database(), columns.get(seqno % 4));
        switch (random.nextInt(60)) {
          case 0 -> rig.restart();
          case 1 -> files.compact(new byte[] {0}, new byte[] {-1});
          case 2, 3, 4, 5 -> joinTheNewest(files);
          case 6, 7, 8, 9, 10, 11 -> rig.engine.flush();
          default -> {}
        }
      }
      // Whatever was compacted in the background, the log can stand in for the newest table.
      rig.engine.state().database().endCompactions();
      rig.engine.flush();
      for (int more = 0; more < 20; more++) {
        try (View before = rig.model.view()) {
          log.add(rig.prepare(writer -> transact(writer, before)));
        }
        rig.engine.apply(List.of(log.getLast()));
      }
    }
    Column column = columns.get(random.nextInt(columns.size()));
    List<Path> newestFirst = byAge(tables("ahead", column)).reversed();

    for (Path table : newestFirst.stream().limit(4).toList()) {
      byte[] sound = Files.readAllBytes(table);
      spoil(table);
      try (RewoundState rewound = rewound("ahead", 1).orElse(null)) {
        if (rewound == null) {
          assertThat(table)
              .as("a table with rows of the first flush")
              .isNotEqualTo(newestFirst.getFirst());
        } else {
          assertWholeFrom(rewound.reach().least(), rig, rewound);
        }
      }
      Files.write(table, sound);
      Trees.delete(temp.resolve("links1"));
      Trees.delete(temp.resolve("whole"));
    }
  }

  @Test
  void theLogStandsInForATableWhoseReplacedValuesAreStillKept() throws Exception {
    assertLogStandsInForNewestLargeTable(rewriteLargeValues(Duration.ofHours(1)));
  }

  @Test
  void theLogStandsInForATableWhoseReplacedValuesHaveExpired() throws Exception {
    assertLogStandsInForNewestLargeTable(rewriteLargeValues(Duration.ZERO));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLogStandsInForTheNewestFileOfValues(boolean isOfEarlierRelease) throws Exception {
    this.isOfEarlierRelease = isOfEarlierRelease;
    Rig rig = rewriteLargeValues(Duration.ofHours(1));
    Path newest = files("ahead", ".blob").getLast();
    Files.write(newest, new byte[(int) Files.size(newest)]);

    assertThat(rewound("ahead", 3)).as("once the log is trimmed").isEmpty();
    try (RewoundState rewound = rewound("ahead", 1).orElse(null)) {
      assertThat(rewound).as("the state before the damaged file").isNotNull();
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  @Test
  void theLogStandsInForAFileOfValuesThatItBeginsWithin() throws Exception {
    Rig rig = writeLargeRows(List.of("a"), List.of("a", "a", "b"));
    Files.delete(files("ahead", ".blob").getLast());

    assertThat(rewound("ahead", 3)).isEmpty();
    try (RewoundState rewound = rewound("ahead", 2).orElseThrow()) {
      assertWholeFrom(log.get(1).last(), rig, rewound);
    }
  }

  @Test
  void aFileOfValuesThatOnlyTheHistoryNeedsIsGivenUp() throws Exception {
    Rig rig = writeLargeRows(List.of("a"), List.of("a"));
    Files.delete(files("ahead", ".blob").getFirst());

    try (RewoundState rewound = rewound("ahead", 2).orElseThrow()) {
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  @Test
  void aStateThatLacksATableOfItsHistoryIsItsOwnSource() throws Exception {
    Rig rig = writeLargeRows(List.of("a"), List.of("a"));
    Files.delete(tables("ahead", Column.UNDO).getFirst());

    try (RewoundState rewound = rewound("ahead", 2).orElseThrow()) {
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  @Test
  void aLostValueThatTheLogDoesNotWriteAgainIsNotPassedOver() throws Exception {
    Rig rig = writeLargeRows(List.of("a", "b"), List.of("a"));
    Files.delete(byAge(tables("ahead", Column.LARGE)).getLast());
    Files.delete(files("ahead", ".blob").getFirst());

    try (RewoundState rewound = rewound("ahead", 2).orElseThrow()) {
      assertThatThrownBy(() -> assertWholeFrom(rewound.reach().least(), rig, rewound))
          .hasMessageContaining("the log does not replace it");
    }
  }

  @Test
  void theLogStandsInForATableOfMovedValuesThatItHolds() throws Exception {
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST.withHistory(Duration.ZERO, 1 << 30));
    try (rig) {
      rig.engine.state().database().endCompactions();
      // The log begins after the first write. The third leaves few live values in the second's
      // file.
      for (int keys : new int[] {1, 120, 110}) {
        log.add(
            rig.prepare(
                writer -> {
                  for (int key = 0; key < keys; key++) {
                    writer.write(Rig.key(DETAILS, "k" + key), noise(50_000));
                  }
                }));
        rig.engine.apply(List.of(log.getLast()));
        rig.engine.flush();
      }
      for (int round = 0; round < 3; round++) {
        rig.pass(Duration.ofSeconds(1));
        rig.engine.state().collector().finish();
      }
      assertThat(ValueList.read(rig.engine.state().database().live()).movedAt()).isEqualTo(3);
    }
    Files.delete(byAge(tables("ahead", Column.LARGE)).getLast());

    assertThat(rewound("ahead", 2)).as("once the log lacks the moved values").isEmpty();
    try (RewoundState rewound = rewound("ahead", 1).orElse(null)) {
      assertThat(rewound).as("the state before the move").isNotNull();
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  /** Each key in a transaction of its own, and each list in a flush. */
  private Rig writeLargeRows(List<String> first, List<String> second) {
    try (Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST)) {
      rig.engine.state().database().endCompactions();
      for (List<String> keys : List.of(first, second)) {
        for (String key : keys) {
          log.add(rig.prepare(writer -> writer.write(Rig.key(DETAILS, key), noise(5_000))));
          rig.engine.apply(List.of(log.getLast()));
        }
        rig.engine.flush();
      }
      return rig;
    }
  }

  /** Values die, move and expire at random. Then one or two of their files or tables are lost. */
  @ParameterizedTest
  @MethodSource("seedsAndFormats")
  void aLoneStateThatLacksLargeValuesGivesTheTrueStateOrNone(long seed, boolean isUpgraded)
      throws Exception {
    random = new Random(seed);
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST.withHistory(Duration.ZERO, 1 << 30));
    try (rig) {
      for (int seqno = 1; seqno <= 24; seqno++) {
        log.add(rig.prepare(this::rewriteSomeLargeRows));
        if (isUpgraded && seqno <= 12) {
          rig.flushAsEarlierRelease();
        }
        rig.engine.apply(List.of(log.getLast()));
        if (random.nextInt(4) == 0) {
          rig.pass(Duration.ofSeconds(1));
          rig.engine.state().collector().finish();
        }
      }
    }
    List<Path> all = new ArrayList<>(tables("ahead", Column.LARGE));
    all.addAll(files("ahead", ".blob"));
    spoilSome(all, 1 + random.nextInt(2));

    try (RewoundState rewound = rewound("ahead", 1 + random.nextInt(20)).orElse(null)) {
      if (rewound != null) {
        assertWholeFrom(rewound.reach().least(), rig, rewound);
      }
    } catch (EngineException e) {
      assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED);
    }
  }

  private void rewriteSomeLargeRows(BatchWriter writer) {
    for (int key = 0; key < 40; key++) {
      if (random.nextInt(2 + key / 4) == 0) {
        writer.write(Rig.key(DETAILS, "k" + key), random.nextInt(8) == 0 ? null : noise(50_000));
      }
    }
  }

  private void assertLogStandsInForNewestLargeTable(Rig rig) throws Exception {
    Files.delete(byAge(tables("ahead", Column.LARGE)).getLast());

    try (RewoundState rewound = rewound("ahead", 1).orElseThrow()) {
      assertWholeFrom(rewound.reach().least(), rig, rewound);
    }
  }

  /** Three times, each with a flush of its own. */
  private Rig rewriteLargeValues(Duration history) {
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST.withHistory(history, 1 << 30));
    try (rig) {
      for (int version = 0; version < 3; version++) {
        log.add(
            rig.prepare(
                writer -> {
                  for (int key = 0; key < 120; key++) {
                    writer.write(Rig.key(DETAILS, "k" + key), noise(50_000));
                  }
                }));
        if (isOfEarlierRelease) {
          rig.flushAsEarlierRelease();
        } else {
          rig.engine.apply(List.of(log.getLast()));
          rig.engine.flush();
        }
      }
      for (int round = 0; !isOfEarlierRelease && round < 3; round++) {
        rig.pass(Duration.ofSeconds(1));
        rig.engine.state().collector().finish();
      }
    }
    return rig;
  }

  private static void joinTheNewest(ColumnFiles files) {
    List<SstFileMetaData> newest = new ArrayList<>();
    List<List<SstFileMetaData>> levels = files.levels();
    for (int level = 0; level < levels.size() && newest.size() < 2; level++) {
      newest.addAll(levels.get(level));
      var _ = newest.size() >= 2 && files.join(newest.subList(0, 2), level, 1 << 20);
    }
  }

  private Optional<RewoundState> rewound(String replica, int logBase) throws IOException {
    return RewoundState.of(
        temp.resolve(replica + "/db"),
        temp.resolve("links" + logBase),
        log.get(logBase - 1).last());
  }

  /** So the tables that are left do not show which versions a missing one held. */
  @Test
  void aLoadedStateDividesItsTablesByKeyAndNotByTime() throws Exception {
    Rig rig = run();
    TxId base = log.get(BEHIND - 1).last();
    List<Row> rows =
        unusable("behind")
            .read(new DamagedState.Wanted(Bytes.wrap(RequestKeys.UNDATED.start()), 0, BEHIND))
            .rows();
    try (var loaded = RocksEngine.open(temp.resolve("loaded"), Rig.SMALLEST)) {
      loaded.load(rows.subList(0, rows.size() / 2));
      loaded.flush();
      loaded.load(rows.subList(rows.size() / 2, rows.size()));
      loaded.finishLoad(base);
    }
    Files.delete(byAge(tables("ahead", Column.UNDATED)).getFirst());
    Files.delete(byAge(tables("loaded", Column.UNDATED)).getLast());

    assertThatThrownBy(() -> assertWhole(rig, unusable("ahead"), unusable("loaded")))
        .hasMessageContaining("can be read nowhere");
  }

  @ParameterizedTest
  @EnumSource(names = {"RECORD", "DATED", "REMEMBERED"})
  void aTableOfLevelZeroHidesOnlyItsOwnKeys(Column column) throws Exception {
    Rig rig = runUncompacted();
    Files.delete(levelZero("ahead", column).getFirst());
    Files.delete(levelZero("behind", column).getLast());

    assertWhole(rig, unusable("behind"), unusable("ahead"));
  }

  @Test
  void anotherTableInThePlaceOfOneIsNotRead() throws Exception {
    Rig rig = runUncompacted();
    List<Path> tables = levelZero("behind", Column.DATED);
    Files.copy(tables.getFirst(), tables.getLast(), StandardCopyOption.REPLACE_EXISTING);

    assertWhole(rig, unusable("behind"), unusable("ahead"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void damageToOneColumnOfBothGivesTheTrueStateOrNone(long seed) throws Exception {
    random = new Random(seed);
    Rig rig = runUncompacted();
    List<Column> columns = Column.stored().stream().filter(SoundTables::canRead).toList();
    Column column = columns.get((int) (seed % columns.size()));
    for (String replica : List.of("ahead", "behind")) {
      spoilSome(tables(replica, column), 1 + random.nextInt(2));
    }

    assertWholeOrRefused(rig);
  }

  private List<Path> levelZero(String replica, Column column) {
    List<Path> below = tables(replica, column, 1);
    return tables(replica, column).stream().filter(file -> !below.contains(file)).toList();
  }

  private static List<Path> byAge(List<Path> files) {
    return files.stream().sorted().toList();
  }

  @Test
  void aStateThatStillRunsIsASourceToo() throws Exception {
    Rig rig = run();
    Files.delete(files("ahead", ".blob").getFirst());
    Files.delete(tables("behind", Column.SMALL).getLast());

    try (var running = RocksEngine.open(temp.resolve("ahead"), Rig.SMALLEST)) {
      assertThat(running.damage()).isPresent();
      assertWhole(rig, running.damagedState(), unusable("behind"));
    }
  }

  @Test
  void rowsThatAreSoundNowhereAreNotPassedOver() throws Exception {
    Rig rig = run();
    Files.delete(tables("ahead", Column.RECORD).getFirst());
    Files.delete(tables("behind", Column.RECORD).getFirst());

    assertThatThrownBy(() -> assertWhole(rig, unusable("behind"), unusable("ahead")))
        .hasMessageContaining("can be read nowhere");
  }

  @Test
  void filesThatAreOlderThanTheirReachAreRefused() throws Exception {
    Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST);
    // The replica that is ahead flushes less often, but RocksDB must have counted more writes
    // there.
    for (int write = 0; write < 1000; write++) {
      rig.engine.state().database().write(rig.engine.state().head()::put);
    }
    run(rig, _ -> {});
    for (Path file : tables("behind", Column.META)) {
      Files.delete(file);
    }
    Files.copy(
        temp.resolve("ahead/db/reach"),
        temp.resolve("behind/db/reach"),
        StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> assertWhole(rig, unusable("behind")))
        .hasMessageContaining("different ages");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyDamageGivesTheTrueStateOrNone(long seed) throws Exception {
    random = new Random(seed);
    Rig rig = run();
    for (String replica : List.of("ahead", "behind")) {
      spoilSome(files(replica, ""), 1 + random.nextInt(3));
    }

    assertWholeOrRefused(rig);
  }

  private void spoilSome(List<Path> all, int count) throws IOException {
    List<Path> files = new ArrayList<>(all);
    files.removeIf(file -> file.toFile().length() == 0);
    for (int faults = count; faults > 0; faults--) {
      spoil(files.remove(random.nextInt(files.size())));
    }
  }

  private void assertWholeOrRefused(Rig rig) throws Exception {
    try {
      assertWhole(rig, unusable("behind"), unusable("ahead"));
    } catch (EngineException e) {
      assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED);
    }
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 4));
  }

  /** Each seed runs on a new state, and on one that an earlier release has begun. */
  static Stream<Arguments> seedsAndFormats() {
    return Stream.concat(
        seeds().mapToObj(seed -> Arguments.of(seed, false)),
        seeds().mapToObj(seed -> Arguments.of(seed, true)));
  }

  private void spoil(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(bytes.length);
    bytes[at] ^= 1;
    switch (random.nextInt(3)) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, bytes);
      default -> Files.write(file, Bytes.wrap(bytes).slice(0, at).array());
    }
  }

  /** Leaves both replicas closed. The rig is returned for its model. */
  private Rig run() {
    return run(_ -> {});
  }

  private Rig run(Consumer<Database> prepare) {
    return run(new Rig(temp.resolve("ahead"), Rig.SMALLEST), prepare);
  }

  private Rig run(Rig rig, Consumer<Database> prepare) {
    try (rig;
        var behind = RocksEngine.open(temp.resolve("behind"), Rig.SMALLEST)) {
      prepare.accept(rig.engine.state().database());
      prepare.accept(behind.state().database());
      for (int seqno = 1; seqno <= AHEAD; seqno++) {
        try (View before = rig.model.view()) {
          log.add(rig.prepare(writer -> transact(writer, before)));
        }
        rig.engine.apply(List.of(log.getLast()));
        if (seqno % 70 == 0) {
          rig.engine.flush();
        }
        if (seqno <= BEHIND) {
          behind.apply(List.of(log.getLast()));
        }
        if (seqno % 55 == 0) {
          behind.flush();
        }
      }
      return rig;
    }
  }

  /** The same with many tables that each overlap the one before, and so stay in level 0. */
  private Rig runUncompacted() {
    try (Rig rig = new Rig(temp.resolve("ahead"), Rig.SMALLEST);
        var behind = RocksEngine.open(temp.resolve("behind"), Rig.SMALLEST)) {
      rig.engine.state().database().endCompactions();
      behind.state().database().endCompactions();
      for (int seqno = 1; seqno <= AHEAD; seqno++) {
        int now = seqno;
        log.add(rig.prepare(writer -> insertNearly(now, writer)));
        rig.engine.apply(List.of(log.getLast()));
        // The first six tables of dated IDs find room below level 0.
        boolean fillsALevel = seqno <= 12 && seqno % 2 == 0;
        if (seqno % 35 == 0 || fillsALevel) {
          rig.engine.flush();
        }
        if (seqno <= BEHIND) {
          behind.apply(List.of(log.getLast()));
        }
        if (seqno % 22 == 0 || fillsALevel) {
          behind.flush();
        }
      }
      return rig;
    }
  }

  /** A row for each column that is written once, with keys that roughly ascend. */
  private void insertNearly(int seqno, BatchWriter writer) {
    long nearly = 1000L + seqno + (seqno % 2) * 10L;
    for (Bytes id : List.of(RequestId.uuid7(nearly, 0, seqno), Bytes.utf8("r" + seqno))) {
      writer.insert(RequestKeys.of("bank", RequestId.pack(id)), noise(200));
    }
    if (seqno == 1) {
      // A flush puts the IDs beyond the last one into a table that overlaps no other.
      Bytes last = RequestId.uuid7(1_000_000, 0, 0);
      writer.insert(RequestKeys.of("bank", RequestId.pack(last)), noise(200));
    }
    Bytes key = Bytes.ofLong(nearly);
    writer.insert(RememberedKeys.of(0, Table.of("holds", Table.Layout.SMALL), key), new byte[0]);
    Bytes owner = Bytes.utf8("owner" + random.nextInt(5));
    writer.insert(PAYMENTS.key(RecordKey.of(owner, seqno, 0)), noise(24_000));
  }

  /** Puts and deletes, with and without their priors, a request and a payment. */
  private void transact(BatchWriter writer, View before) {
    long seqno = before.position().seqno() + 1;
    for (Space space : Rig.SPACES) {
      byte[] key = Rig.key(space, "k" + random.nextInt(150));
      byte[] value =
          random.nextInt(4) == 0 ? null : noise(space.family() == Family.LARGE ? 600 : 8);
      if (random.nextBoolean()) {
        writer.replace(key, value, before.get(key));
      } else {
        writer.write(key, value);
      }
    }
    writer.insert(RequestKeys.of("bank", RequestId.pack(Bytes.utf8("r" + seqno))), noise(9));
    Bytes owner = Bytes.utf8("owner" + random.nextInt(5));
    writer.insert(PAYMENTS.key(RecordKey.of(owner, seqno, 0)), noise(24_000));
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private void assertWhole(Rig rig, DamagedState... sources) throws Exception {
    assertWholeFrom(log.get(BEHIND - 1).last(), rig, sources);
  }

  private void assertWholeFrom(TxId base, Rig rig, DamagedState... sources) throws Exception {
    var options = Rig.SMALLEST.withHistory(Duration.ZERO, 0);
    try (var engine = RocksEngine.open(temp.resolve("whole"), options)) {
      RangeRepair.assemble(
          List.of(sources), base, (seqno, _) -> List.of(log.get((int) seqno)), engine);
    }
    try (var engine = RocksEngine.open(temp.resolve("whole"), Rig.SMALLEST);
        View view = engine.view();
        View expected = rig.model.viewAt(engine.position())) {
      assertThat(engine.position()).isIn(base, log.getLast().last()).isEqualTo(engine.oldest());
      assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(expected));
    }
  }

  private DamagedState unusable(String replica) {
    opened.add(new UnusableState(temp.resolve(replica)));
    return opened.getLast();
  }

  private List<Path> files(String replica, String ending) throws IOException {
    return MoreFiles.listFiles(temp.resolve(replica + "/db")).stream()
        .filter(file -> file.toString().endsWith(ending))
        .sorted()
        .toList();
  }

  private List<Path> tables(String replica, Column column) {
    return tables(replica, column, 0);
  }

  /** In the order of their keys, which for the record is that of time. */
  private List<Path> tables(String replica, Column column, int leastLevel) {
    try (var database = Database.openDamaged(temp.resolve(replica + "/db"))) {
      return database.call(db -> db.getLiveFilesMetaData()).stream()
          .filter(file -> Column.named(file.columnFamilyName()) == column)
          .filter(file -> file.level() >= leastLevel)
          .sorted(Comparator.comparing(file -> Bytes.wrap(file.smallestKey())))
          .map(file -> Path.of(file.path(), file.fileName()))
          .toList();
    }
  }
}
