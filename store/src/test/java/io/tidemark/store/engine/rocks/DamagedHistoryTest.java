package io.tidemark.store.engine.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Space;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.files.LostHistory;
import io.tidemark.store.history.History;
import io.tidemark.store.os.Libc;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One byte goes bad in a value that a later write has replaced. */
class DamagedHistoryTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final int KEYS = 5;

  @TempDir Path temp;
  private final List<TxId> versions = new ArrayList<>();
  private Rig rig;

  @BeforeEach
  void open() {
    var options = Rig.SMALLEST.withHistory(Duration.ofHours(1), 1 << 30);
    rig = new Rig(temp.resolve("state"), options, Set.of());
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aReadThatMeetsDamageInATableOfTheHistoryOnlyShortensThat() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    rig.engine.holdHistory(versions.getFirst()::seqno);
    Path damaged = spoilMiddleValueOf(1);

    assertReadMeetsDamage(Rig.BALANCES, 1);
    assertThat(rig.engine.damage()).isEmpty();
    rig.settle();

    assertHistoryBeginsAt(2, damaged);
  }

  @Test
  void aMergeOfSmallTablesOfTheHistoryStopsNoWriteForTheirDamage() throws IOException {
    rewrite(Rig.BALANCES, 20, 20_000);
    Path damaged = spoilMiddleValueOf(1);

    rig.engine.state().upkeep().finish();
    rig.engine.requireWritable();
    rig.settle();

    assertHistoryBeginsAt(2, damaged);
  }

  @Test
  void aFileOfValuesCountsAsDamagedOnlyUntilItHasGone() throws IOException {
    rewrite(DETAILS, 2, 1_000_000);
    Path damaged = spoilMiddleValueOf(0);
    assertReadMeetsDamage(DETAILS, 0);
    rig.settle();
    assertThat(rig.engine.damage()).isPresent();

    rig.pass(Duration.ofHours(2));
    rig.settle();
    rig.engine.maintain();

    assertHistoryBeginsAt(1, damaged);
  }

  @Test
  void anErrorInReadingThatPassesCostsNoHistory() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    TxId pinned = versions.getFirst();
    rig.engine.holdHistory(pinned::seqno);
    Path table = fileWithMiddleValueOf(1);

    for (int minute = 0; minute < 20; minute++) {
      rig.engine.noteDamage(errorInReading(table));
      rig.pass(Duration.ofMinutes(1));
      rig.engine.state().scrubber().awaitPass();
    }

    assertThat(rig.engine.damage()).isEmpty();
    assertThat(new History(rig.engine).digest(pinned))
        .isEqualTo(new History(rig.model).digest(pinned));
  }

  @Test
  void anErrorInReadingThatLastsShortensTheHistory() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path table = fileWithMiddleValueOf(1);
    var damage = rig.engine.state().database().damage();

    for (int checks = 0; checks < 10; checks++) {
      rig.engine.noteDamage(errorInReading(table));
      assertThat(damage.historyThrough()).isZero();
      damage.checkUnreadableHistory(
          _ -> {
            throw errorInReading(table);
          });
    }
    rig.settle();

    assertHistoryBeginsAt(2, table);
  }

  @Test
  void aTableThatCanBeReadAgainButIsWrongShortensTheHistory() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path damaged = spoilMiddleValueOf(1);

    rig.engine.noteDamage(errorInReading(damaged));
    rig.pass(Duration.ofMinutes(1));
    rig.engine.state().scrubber().awaitPass();
    rig.settle();

    assertHistoryBeginsAt(2, damaged);
  }

  @Test
  void aTableThatHasGoneIsNoDamageToTheStateThoughACheckpointStillHasIt() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path damaged = spoilMiddleValueOf(1);
    Path checkpoint = temp.resolve("earlier");
    var _ = rig.engine.checkpoint(checkpoint);
    assertReadMeetsDamage(Rig.BALANCES, 1);
    rig.settle();

    assertThatThrownBy(() -> rig.engine.verify(checkpoint))
        .isInstanceOfSatisfying(EngineException.class, rig.engine::noteDamage);

    assertHistoryBeginsAt(2, damaged);
  }

  @Test
  void aTableOfTheHistoryThatIsMissingAtAStartOnlyShortensThat() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path table = fileWithMiddleValueOf(1);
    rig.engine.close();
    Files.delete(table);

    assertThatCode(rig::restart).as("the opening without the table").doesNotThrowAnyException();
    rig.settle();

    assertHistoryBeginsAt(2, table);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 60, 200, 500, 900, 1100, 1300, 2000})
  void soDoesOneThatIsDamagedNearItsEnd(int bytesBefore) throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path table = fileWithMiddleValueOf(1);
    rig.engine.close();
    byte[] bytes = Files.readAllBytes(table);
    bytes[bytes.length - bytesBefore] ^= 1;
    Files.write(table, bytes);

    rig.restart();
    rig.settle();

    for (TxId kept : versions.subList(2, versions.size())) {
      assertThat(new History(rig.engine).digest(kept))
          .isEqualTo(new History(rig.model).digest(kept));
    }
    assertThat(rig.engine.damage()).isEmpty();
  }

  /** A start opens only some of the tables, and RocksDB's error for this damage names none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 18})
  void soDoesOneWithDamagedProperties(int version) throws IOException {
    rig.engine.state().database().endCompactions();
    rewrite(Rig.BALANCES, 20, 20_000);
    Path table = fileWithMiddleValueOf(version);
    rig.engine.close();
    byte[] bytes = Files.readAllBytes(table);
    bytes[Bytes.indexOf(bytes, "merge.operator".getBytes(UTF_8))] = 'a';
    Files.write(table, bytes);

    rig.restart();
    assertThatThrownBy(() -> rig.read(versions.get(version), Rig.BALANCES, "k2"));
    rig.settle();

    assertHistoryBeginsAt(version + 1, table);
  }

  @Test
  void theLossOfSeveralTablesOutlastsACrashRightAfterTheStart() throws IOException {
    rewrite(Rig.BALANCES, 5, 20_000);
    List<Path> tables = List.of(fileWithMiddleValueOf(0), fileWithMiddleValueOf(2));
    Path crashed = rig.filesOnDisk(temp.resolve("crashed")).resolve("db");
    for (Path table : tables) {
      Files.delete(crashed.resolve(table.getFileName()));
    }

    try (var _ = LostHistory.open(crashed, () -> openDatabase(crashed))) {
      copyAsAtACrash(crashed, temp.resolve("again/db"));
    }

    assertOpensFrom(3, temp.resolve("again"));
  }

  @Test
  void aCrashBeforeTheOldestVersionHasRisenTakesTheOpeningBack() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path table = fileWithMiddleValueOf(1);
    rig.engine.close();
    Files.delete(table);
    Path files = table.getParent();

    LostHistory.open(
            files,
            () -> {
              openDatabase(files).close();
              copyAsAtACrash(files, temp.resolve("again/db"));
              return openDatabase(files);
            })
        .close();

    assertOpensFrom(2, temp.resolve("again"));
  }

  @Test
  void noHistoryIsGivenUpIfTheRowsDoNotOpenEither() throws IOException {
    rewrite(Rig.BALANCES, 4, 20_000);
    Path table = fileWithMiddleValueOf(1);
    var rows = new ColumnFiles(rig.engine.state().database(), Column.SMALL);
    Path ofRows =
        table.resolveSibling(
            DataFiles.nameOf(rows.levels().stream().flatMap(List::stream).findAny().orElseThrow()));
    rig.engine.close();
    Files.move(table, temp.resolve("history"));
    Files.move(ofRows, temp.resolve("rows"));
    Path files = table.getParent();

    assertThatThrownBy(() -> LostHistory.open(files, () -> openDatabase(files)))
        .isInstanceOf(EngineException.class);
    Files.move(temp.resolve("history"), table);
    Files.move(temp.resolve("rows"), ofRows);

    assertOpensFrom(0, rig.folder);
  }

  @Test
  void anEmbeddedStoreOpensWithoutATableOfItsHistory() throws IOException {
    Path root = temp.resolve("embedded");
    var table = Table.of("rows", Table.Layout.SMALL);
    var key = io.tidemark.api.Bytes.utf8("key");
    for (int round = 0; round < 3; round++) {
      try (var store = EmbeddedStore.open(root, table)) {
        store.put(table, key, io.tidemark.api.Bytes.ofLong(round));
      }
    }
    Path files = root.resolve("db");
    List<String> history;
    try (var database = Database.openDamaged(files)) {
      history =
          new ColumnFiles(database, Column.UNDO)
              .levels().stream().flatMap(List::stream).map(DataFiles::nameOf).toList();
    }
    Files.delete(files.resolve(history.getFirst()));

    try (var store = EmbeddedStore.open(root, table)) {
      assertThat(store.get(table, key).asLong()).isEqualTo(2);
    }
  }

  private static Database openDatabase(Path files) {
    return new Database(files, Rig.SMALLEST.memoryBytes());
  }

  private static void copyAsAtACrash(Path files, Path target) {
    try (var all = Files.walk(files)) {
      Files.createDirectories(target.getParent());
      for (Path each : all.toList()) {
        Files.copy(each, target.resolve(files.relativize(each)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertOpensFrom(int version, Path folder) {
    try (var engine =
        RocksEngine.open(folder, Rig.SMALLEST.withHistory(Duration.ofHours(1), 1 << 30))) {
      assertThat(engine.oldest()).isEqualTo(version == 0 ? TxId.ZERO : versions.get(version));
      for (TxId kept : versions.subList(version, versions.size())) {
        assertThat(new History(engine).digest(kept)).isEqualTo(new History(rig.model).digest(kept));
      }
    }
  }

  private static EngineException errorInReading(Path file) {
    return EngineFailures.ofReading(new IOException(Libc.describe(5)), file);
  }

  private void rewrite(Space space, int times, int bytes) {
    for (int version = 0; version < times; version++) {
      var random = new Random(version);
      rig.commit(
          writer -> {
            for (int key = 0; key < KEYS; key++) {
              byte[] value = new byte[bytes];
              random.nextBytes(value);
              writer.write(Rig.key(space, "k" + key), value);
            }
          });
      versions.add(rig.engine.flush());
    }
  }

  /** A table's first and last blocks may be cached. Returns the file. */
  private Path spoilMiddleValueOf(int version) throws IOException {
    Path file = fileWithMiddleValueOf(version);
    byte[] bytes = Files.readAllBytes(file);
    bytes[Bytes.indexOf(bytes, partOfMiddleValueOf(version))] ^= 1;
    return Files.write(file, bytes);
  }

  private byte[] partOfMiddleValueOf(int version) {
    return Rig.SPACES.stream()
        .map(space -> rig.model.viewAt(versions.get(version)).get(Rig.key(space, "k2")))
        .filter(value -> value != null)
        .map(value -> value.bytes().slice(500, 600).array())
        .findAny()
        .orElseThrow();
  }

  private Path fileWithMiddleValueOf(int version) throws IOException {
    byte[] mark = partOfMiddleValueOf(version);
    for (Path file : Trees.list(rig.folder.resolve("db"))) {
      if (isOfHistory(file) && Bytes.indexOf(Files.readAllBytes(file), mark) >= 0) {
        return file;
      }
    }
    throw new AssertionError("no file has the value");
  }

  private boolean isOfHistory(Path file) {
    String name = file.getFileName().toString();
    return name.startsWith("values-")
        || new ColumnFiles(rig.engine.state().database(), Column.UNDO)
            .levels().stream()
                .flatMap(List::stream)
                .anyMatch(table -> DataFiles.nameOf(table).equals(name));
  }

  private void assertReadMeetsDamage(Space space, int version) {
    assertThatThrownBy(() -> rig.read(versions.get(version), space, "k2"))
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  private void assertHistoryBeginsAt(int version, Path damaged) {
    assertThat(rig.engine.damage()).isEmpty();
    assertThatThrownBy(() -> rig.engine.viewAt(versions.get(version - 1)))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_OLD));
    assertThat(rig.engine.state().database().files())
        .doesNotContainKey(damaged.getFileName().toString());
    versions.add(rig.put(Rig.BALANCES, "later", "write"));
    assertThat(rig.engine.verifiedCheckpoint(temp.resolve("copy"), _ -> false))
        .isEqualTo(versions.getLast());
    for (TxId kept : versions.subList(version, versions.size())) {
      assertThat(new History(rig.engine).digest(kept))
          .isEqualTo(new History(rig.model).digest(kept));
    }
  }
}
