package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.known.KnownIssue;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpkeepTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final Space PAYMENTS = Rig.SPACES.get(3);
  private static final int VALUE_BYTES = 100_000;

  @TempDir Path temp;
  private final Random random = new Random(1);
  private Rig rig;

  @BeforeEach
  void open() {
    rig = new Rig(temp, Rig.SMALLEST.withHistory(Duration.ZERO, 1 << 30));
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void flushesOfAscendingKeysLeaveFewFiles() throws IOException {
    for (int flush = 0; flush < 100; flush++) {
      String key = "bank/" + (1000 + flush);
      rig.commit(
          writer ->
              Rig.SPACES.stream()
                  .skip(1)
                  .forEach(space -> writer.write(Rig.key(space, key), new byte[8])));
      rig.engine.flush();
    }
    rig.settle();
    rig.restart();

    assertThat(files(".sst")).hasSizeLessThan(70);
    assertReadsAsTheModel();
  }

  @ParameterizedTest
  @CsvSource({
    "LARGE, false, false",
    "LARGE, true, false",
    "LARGE, false, true",
    "LARGE, true, true",
    "SMALL, false, false",
    "APPEND, false, false"
  })
  void deletedValuesGiveTheirDiskBack(
      Family family, boolean mixedWithLiveOnes, boolean isEarlierFormat) {
    Space space = isEarlierFormat ? DETAILS : new Space(family, "t");
    IntPredicate lives = key -> mixedWithLiveOnes ? key % 3 == 0 : key < 100;
    fill(space, 300, isEarlierFormat);
    rig.settle();
    IntStream.range(0, 300)
        .filter(lives.negate())
        .forEach(key -> rig.commit(writer -> writer.write(Rig.key(space, "k" + key), null)));
    // What has died is remembered over a restart.
    rig.restart();
    rig.settle();
    rig.settle();

    assertThat(rig.engine.stats().diskBytes()).isLessThan(100L * VALUE_BYTES * 4 / 3);
    assertReadsAsTheModel();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeValuesAreNotMovedWhileFewHaveDied(boolean isEarlierFormat) throws IOException {
    fill(DETAILS, 200, isEarlierFormat);
    rig.settle();
    List<Path> before = files(".blob");
    IntStream.range(0, 20).forEach(key -> put(DETAILS, 10 * key));
    rig.settle();

    assertThat(files(".blob")).containsAll(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 40})
  void aFullDiskGetsBackTheDeadValuesOfAnEarlierRelease(int oneDeadIn) {
    fill(DETAILS, 2000, true);
    long full = largeBytes();
    IntStream.range(0, 2000 / oneDeadIn)
        .forEach(
            i -> rig.commit(writer -> writer.write(Rig.key(DETAILS, "k" + i * oneDeadIn), null)));
    rig.engine.flush();
    rig.freeBytes = OpenState.RESERVE_BYTES;
    rig.settle();
    rig.settle();

    // Any state may keep 4 MiB of dead values.
    long deadBytes = 2000L / oneDeadIn * VALUE_BYTES;
    assertThat(largeBytes()).isLessThan(full - deadBytes + (4 << 20) + VALUE_BYTES);
    assertReadsAsTheModel();
  }

  @Test
  @KnownIssue(
      value = "RocksDB empties a file of values only whole, and only its oldest",
      failsWith = "the bytes of large rows")
  void aFullDiskGetsBackDeadValuesFromAnEarlierFileThatOutgrowsTheReserve() {
    for (int key = 0; key < 1200; key++) {
      byte[] name = Rig.key(DETAILS, "k" + key);
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      rig.prepare(writer -> writer.write(name, value));
    }
    rig.flushAsEarlierRelease();
    IntStream.range(0, 120)
        .forEach(key -> rig.commit(writer -> writer.write(Rig.key(DETAILS, "k" + key), null)));
    rig.engine.flush();
    rig.freeBytes = OpenState.RESERVE_BYTES;
    rig.settle();
    rig.freeBytes = rig.engine.neededBytes();
    rig.settle();

    assertThat(largeBytes()).as("the bytes of large rows").isLessThan(1150L * VALUE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedRowsGiveTheirDiskBackThoughSomeViewIsAlwaysOpen(boolean isEarlierFormat) {
    Space space = isEarlierFormat ? DETAILS : new Space(Family.APPEND, "t");
    fill(space, 300, isEarlierFormat);
    rig.settle();
    View older = rig.engine.view();
    IntStream.range(0, 300)
        .filter(key -> key % 3 > 0)
        .forEach(key -> rig.commit(writer -> writer.write(Rig.key(space, "k" + key), null)));
    for (int round = 0; round < 8; round++) {
      rig.settle();
      View newer = rig.engine.view();
      rig.put(Rig.BALANCES, "round", "number " + round);
      rig.engine.flush();
      older.close();
      older = newer;
    }
    long bytes =
        new ColumnFiles(rig.engine.state().database(), Column.ofKey(space.start())).bytes();
    older.close();

    assertThat(bytes).isLessThan(100L * VALUE_BYTES * 4 / 3);
    assertReadsAsTheModel();
  }

  @Test
  void moreThanABufferOfSmallRowsGathersDuringARushAndIsCompactedAfterIt() {
    rig.freeBytes = 1L << 40;
    for (int i = 0; i < 130; i++) {
      rig.commit(writer -> writer.write(Rig.key(DETAILS, "busy"), new byte[1 << 20]));
    }
    rig.pass(Duration.ofSeconds(5));
    rig.settle();
    for (int flush = 0; flush < 12; flush++) {
      IntStream.range(0, 10).forEach(key -> put(new Space(Family.SMALL, "t"), key));
      rig.engine.flush();
    }
    rig.settle();
    var files = new ColumnFiles(rig.engine.state().database(), Column.SMALL);
    assertThat(files.levels().getFirst()).hasSizeGreaterThan(10);

    rig.pass(Duration.ofSeconds(5));
    rig.settle();
    rig.settle();

    assertThat(files.levels().getFirst()).isEmpty();
    assertReadsAsTheModel();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void deadValuesStayDuringARushUntilItEndsOrTheDiskRunsLow(
      boolean diskRunsLow, boolean isEarlierFormat) {
    if (isEarlierFormat) {
      fill(DETAILS, 300, true);
    }
    rig.freeBytes = 1L << 40;
    for (int i = 0; i < 130; i++) {
      rig.commit(writer -> writer.write(Rig.key(DETAILS, "busy"), new byte[1 << 20]));
    }
    rig.pass(Duration.ofSeconds(5));
    if (!isEarlierFormat) {
      fill(DETAILS, 300, false);
    }
    rig.settle();
    IntStream.range(0, 300)
        .filter(key -> key % 3 > 0)
        .forEach(key -> rig.commit(writer -> writer.write(Rig.key(DETAILS, "k" + key), null)));
    rig.settle();
    rig.settle();
    assertThat(largeBytes()).isGreaterThan(300L * VALUE_BYTES);

    if (diskRunsLow) {
      rig.freeBytes = 1L << 30;
    } else {
      rig.pass(Duration.ofSeconds(5));
    }
    rig.settle();
    rig.settle();

    assertThat(largeBytes()).isLessThan(100L * VALUE_BYTES * 4 / 3);
  }

  @Test
  void aTieredColumnThatCannotBeMergedWholeIsMergedInPartsThatFit() {
    rig.freeBytes = 33 << 20;
    for (int flush = 0; flush < 300; flush++) {
      for (int i = 0; i < 4; i++) {
        put(PAYMENTS, i * 1000 + flush);
      }
      rig.engine.flush();
      if (flush % 10 == 0) {
        rig.settle();
      }
      if (flush == 100) {
        rig.restart();
      }
    }

    var levels = new ColumnFiles(rig.engine.state().database(), Column.APPEND).levels();
    assertThat(levels.stream().flatMap(List::stream))
        .hasSizeLessThan(40)
        .allMatch(file -> file.size() < rig.freeBytes);
    assertReadsAsTheModel();
  }

  /** Long rows stand in for many. Without merges by slices, they end up in over a dozen runs. */
  @Test
  void undatedIdsThatFarOutgrowTheFreeDiskStayInFewRuns() {
    rig.freeBytes = 64 << 20;
    List<byte[]> keys = new ArrayList<>();
    for (int flush = 0; flush < 120; flush++) {
      BatchWriter writer = new BatchWriter();
      writer.begin(1, flush + 1, 0);
      for (int i = 0; i < 200; i++) {
        keys.add(RequestKeys.of("north", RequestId.pack(Bytes.utf8("id-" + keys.size()))));
        writer.insert(keys.getLast(), new byte[12_000]);
      }
      writer.endTransaction();
      rig.engine.apply(List.of(writer.seal()));
      rig.settle();
    }

    var levels = new ColumnFiles(rig.engine.state().database(), Column.UNDATED).levels();
    assertThat(levels.getFirst()).hasSizeLessThan(5);
    assertThat(levels.stream().flatMap(List::stream)).allMatch(file -> file.size() < 48 << 20);
    rig.restart();
    try (View view = rig.engine.view()) {
      assertThat(keys).allMatch(key -> view.get(key) != null);
    }
  }

  /** The merge of a tier may last for hours, and its files stay in level 0 until it ends. */
  @Test
  void filesThatPileUpBehindALongMergeOfATierAreCountedAndHoldNoWriteBack() {
    ColumnFiles tiers = new ColumnFiles(rig.engine.state().database(), Column.APPEND);
    tiers.set(options -> options.setDisableAutoCompactions(true));
    for (int flush = 0; flush < 100; flush++) {
      rig.put(PAYMENTS, "bank/1", "flush " + flush);
      rig.engine.flush();
    }
    assertThat(rig.engine.stats().level0Files()).isGreaterThan(90);
    assertThat(tiers.property("is-write-stopped") + tiers.property("actual-delayed-write-rate"))
        .isZero();
  }

  @Test
  void writesThatWaitForACompactionWithNoRoomAreRefusedAndDoNotBlock() {
    ColumnFiles small = new ColumnFiles(rig.engine.state().database(), Column.SMALL);
    small.set(options -> options.setDisableAutoCompactions(true));
    while (small.property("num-files-at-level0") < 60) {
      IntStream.range(0, 4).forEach(key -> put(Rig.BALANCES, key));
      rig.engine.flush();
    }
    rig.freeBytes = 33 << 20;
    TxBatch batch = rig.prepare(writer -> writer.write(Rig.key(Rig.BALANCES, "a"), new byte[1]));

    assertThatThrownBy(() -> rig.engine.apply(List.of(batch)))
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DISK_FULL));
    rig.freeBytes = Long.MAX_VALUE;
    small.set(options -> options.setDisableAutoCompactions(false));
    rig.engine.apply(List.of(batch));
    assertReadsAsTheModel();
  }

  @ParameterizedTest
  @CsvSource({".sst, false", ".blob, false", ".blob, true"})
  void aFlippedBitInAFileThatNobodyReadsIsFound(String ending, boolean isEarlierFormat)
      throws IOException {
    rig.nowMillis = System.currentTimeMillis();
    fill(DETAILS, 1, isEarlierFormat);
    put(PAYMENTS, 1);
    rig.restart();
    rig.pass(Duration.ofHours(2));
    rig.engine.state().scrubber().awaitPass();
    assertThat(rig.engine.damage()).isEmpty();
    assertThat(rig.engine.stats().scrubbedBytes()).isGreaterThan(2L * VALUE_BYTES);

    Path file =
        Collections.max(files(ending), Comparator.comparingLong(each -> each.toFile().length()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    rig.pass(Duration.ofDays(1));
    rig.engine.state().scrubber().awaitPass();

    assertThat(rig.engine.damage().orElseThrow()).hasMessageContaining(file.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST", "CURRENT"})
  void aFlippedBitInTheListOfFilesIsFound(String name) throws IOException {
    for (int i = 0; named("MANIFEST").getFirst().toFile().length() < 40_000; i++) {
      rig.put(DETAILS, "k".repeat(1000) + i, "v");
      rig.pass(Duration.ofMinutes(1));
    }
    rig.engine.state().scrubber().awaitPass();
    assertThat(rig.engine.damage()).isEmpty();

    Path file = named(name).getFirst();
    try (var content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(8);
      content.write('!');
    }
    rig.pass(Duration.ofMinutes(1));
    rig.engine.state().scrubber().awaitPass();

    assertThat(rig.engine.damage().orElseThrow()).hasMessageContaining(file.toString());
  }

  /** Stores the first keys. An earlier release does so in flushes of about this one's size. */
  private void fill(Space space, int keys, boolean isEarlierFormat) {
    for (int key = 0; key < keys; key++) {
      if (isEarlierFormat) {
        byte[] name = Rig.key(space, "k" + key);
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        rig.prepare(writer -> writer.write(name, value));
        if (key % 50 == 49 || key == keys - 1) {
          rig.flushAsEarlierRelease();
        }
      } else {
        put(space, key);
      }
    }
  }

  private List<Path> named(String start) throws IOException {
    return files("").stream()
        .filter(file -> file.getFileName().toString().startsWith(start))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMissingFileOfValuesIsFoundAtTheStart(boolean isEarlierFormat) throws IOException {
    fill(DETAILS, 1, isEarlierFormat);
    rig.restart();
    assertThat(rig.engine.damage()).isEmpty();
    rig.engine.close();
    Files.delete(files(".blob").getFirst());

    rig.restart();

    assertThat(rig.engine.damage()).isPresent();
  }

  @Test
  void theDiskIsAccountedForByTableAndItsGrowthIsFollowed() {
    assertThat(rig.engine.diskUsage().daysLeft(1 << 30)).isEmpty();
    Map<Space, Integer> valueBytes =
        Map.of(
            Rig.BALANCES,
            100,
            DETAILS,
            2000,
            new Space(Family.LARGE, "notes"),
            400,
            new Space(Family.RECORD, "journal"),
            1000);
    valueBytes.forEach(
        (space, bytes) -> {
          long seqno = rig.model.position().seqno() + 1;
          rig.commit(
              writer -> {
                for (int row = 0; row < 5000; row++) {
                  byte[] value = new byte[bytes];
                  random.nextBytes(value);
                  writer.insert(space.key(RecordKey.of(Bytes.utf8("bank"), seqno, row)), value);
                }
              });
        });
    rig.commit(
        writer ->
            IntStream.range(0, 100_000)
                .forEach(
                    id ->
                        writer.insert(
                            RequestKeys.UNDATED.key(
                                Bytes.utf8("north/").concat(Bytes.ofLong(random.nextLong()))),
                            new byte[0])));
    rig.pass(Duration.ofHours(12));

    DiskUsage usage = rig.engine.diskUsage();
    valueBytes.forEach(
        (space, bytes) ->
            assertThat(usage.tableBytes().get(space.name()))
                .as("%s", space)
                .isBetween(5000L * bytes / 2, 5000L * bytes * 2));
    assertThat(usage.tableBytes().keySet()).first().isEqualTo("details");
    assertThat(usage.tableBytes().get("(undated request IDs of north)"))
        .isBetween(1_000_000L, 3_000_000L);
    assertThat(usage.daysLeft(390_000_000).orElseThrow()).isBetween(9.0, 11.0);
  }

  private long largeBytes() {
    OpenState state = rig.engine.state();
    return new ColumnFiles(state.database(), Column.LARGE).bytes() + state.values().list().bytes();
  }

  private void put(Space space, int key) {
    byte[] value = new byte[VALUE_BYTES];
    random.nextBytes(value);
    rig.commit(writer -> writer.write(Rig.key(space, "k" + key), value));
  }

  private List<Path> files(String ending) throws IOException {
    return MoreFiles.listFiles(temp.resolve("db")).stream()
        .filter(file -> file.toString().endsWith(ending))
        .toList();
  }

  private void assertReadsAsTheModel() {
    try (View real = rig.engine.view()) {
      assertThat(StateDigest.of(real)).isEqualTo(StateDigest.of(rig.model.view()));
    }
  }
}
