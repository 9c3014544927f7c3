package io.tidemark.store.engine.rocks;

import static io.tidemark.store.engine.rocks.Rig.BALANCES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RocksEngineTest {
  @TempDir Path temp;
  private Rig rig;

  @BeforeEach
  void open() {
    rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aCrashLeavesEveryColumnAtOneFlushedPosition() throws IOException {
    // Enough to fill write buffers, so that RocksDB chooses when to flush.
    for (int i = 0; i < 400; i++) {
      String number = Integer.toString(i);
      rig.commit(
          writer -> {
            writer.write(Rig.key(BALANCES, "a"), number.getBytes(UTF_8));
            writer.write(Rig.key(Rig.SPACES.get(3), number), new byte[50_000]);
          });
    }
    rig.engine.flush();
    TxId flushed = rig.engine.flushed();
    rig.put(BALANCES, "a", "never flushed");
    rig.engine.maintain();
    assertThat(rig.engine.flushed()).isEqualTo(flushed);

    try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
      assertThat(crashed.engine.position()).isEqualTo(flushed);
      for (TxId version : List.of(flushed, new TxId(1, 17))) {
        assertThat(new History(crashed.engine).digest(version))
            .isEqualTo(new History(rig.model).digest(version));
      }
    }
  }

  @Test
  void aCallOfManyPiecesKeepsEveryVersionAndMayBeRepeated() {
    Random random = new Random(1);
    List<TxBatch> batches = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      batches.add(
          rig.prepare(
              writer -> {
                for (Space space : Rig.SPACES) {
                  byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(100_000)];
                  writer.write(Rig.key(space, "a/" + random.nextInt(40)), value);
                }
              }));
    }
    rig.engine.apply(batches.subList(0, 100));
    rig.engine.apply(batches);
    for (int i = 0; i < batches.size(); i += 7) {
      TxId version = batches.get(i).last();
      assertThat(new History(rig.engine).digest(version))
          .isEqualTo(new History(rig.model).digest(version));
    }
  }

  @Test
  void aScanFindsMoreDeletedBytesThanItMayHoldAtOnce() {
    Space details = Rig.SPACES.get(2);
    for (int i = 0; i < 40; i++) {
      rig.put(details, "a/" + i, String.valueOf(i % 10).repeat(1_000_000));
    }
    TxId before = rig.engine.position();
    for (int i = 39; i >= 0; i--) {
      byte[] key = Rig.key(details, "a/" + i);
      rig.commit(writer -> writer.write(key, null));
    }

    assertThat(new History(rig.engine).digest(before))
        .isEqualTo(new History(rig.model).digest(before));
  }

  @Test
  void insertedKeysAreFoundHoweverManyOwnersThereAre() {
    Space payments = Rig.SPACES.get(3);
    for (String tail : List.of("/b/5", "/a/1")) {
      rig.commit(
          writer ->
              IntStream.range(0, 5000)
                  .forEach(i -> writer.insert(Rig.key(payments, i + tail), new byte[0])));
      rig.restart();
    }
    for (int i = 0; i < 5000; i++) {
      assertThat(rig.read(rig.engine.position(), payments, i + "/b/5")).isEmpty();
      assertThat(rig.read(rig.engine.position(), payments, i + "/b/6")).isNull();
    }
  }

  @Test
  void aViewIsUnchangedByLaterWrites() {
    rig.put(BALANCES, "a", "old");
    try (View view = rig.engine.view()) {
      rig.put(BALANCES, "a", "new");
      assertThat(view.get(Rig.key(BALANCES, "a")).bytes().asUtf8()).isEqualTo("old");
      assertThat(rig.read(rig.engine.position(), BALANCES, "a")).isEqualTo("new");
    }
  }

  @Test
  void readersRacingTheDrainSeeExactlyTheirOwnVersion() throws Exception {
    Consumer<BatchWriter> writeAll =
        writer -> {
          for (int i = 0; i < 20; i++) {
            writer.write(
                Rig.key(BALANCES, "k" + i),
                new byte[rig.model.position().seqno() % 3 == 0 ? 300 : 8]);
          }
        };
    rig.commit(writeAll);
    AtomicBoolean done = new AtomicBoolean();
    Runnable read =
        () -> {
          while (!done.get()) {
            try (View view = rig.engine.view()) {
              for (int i = 0; i < 20; i++) {
                assertThat(view.get(Rig.key(BALANCES, "k" + i)).version())
                    .isEqualTo(view.position());
              }
            }
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(2)) {
      List<Future<?>> readers = List.of(pool.submit(read), pool.submit(read));
      try {
        IntStream.range(0, 3000).forEach(_ -> rig.commit(writeAll));
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
  }

  @Test
  void aCheckpointCarriesStateAndHistoryAndEndsOldViews() {
    TxId first = rig.put(BALANCES, "a", "1");
    TxId second = rig.put(BALANCES, "a", "2");
    Path checkpoint = temp.resolve("checkpoint");
    assertThat(rig.engine.checkpoint(checkpoint)).isEqualTo(second);

    assertThat(RocksEngine.positionOf(checkpoint)).isEqualTo(second);

    try (Rig other = new Rig(temp.resolve("other"), Rig.SMALLEST)) {
      other.put(BALANCES, "stale", "x");
      try (View before = other.engine.view()) {
        assertThat(other.engine.replaceWith(checkpoint)).isEqualTo(second);
        assertThatThrownBy(() -> before.get(Rig.key(BALANCES, "stale")))
            .isInstanceOfSatisfying(
                TidemarkException.class,
                e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThatThrownBy(() -> Rig.rows(before, BALANCES.start(), BALANCES.end()))
            .isInstanceOf(TidemarkException.class);
      }
      assertThat(other.engine.flushed()).isEqualTo(second);
      assertThat(other.read(first, BALANCES, "a")).isEqualTo("1");
      assertThat(other.read(second, BALANCES, "stale")).isNull();
    }
  }

  @Test
  void aReplacementInterruptedByACrashIsFinishedAtTheNextStart() throws IOException {
    TxId copied = rig.put(BALANCES, "a", "1");
    rig.engine.checkpoint(temp.resolve("checkpoint"));
    rig.put(BALANCES, "a", "2");
    rig.engine.close();
    new StateFolder(rig.folder).stage(temp.resolve("checkpoint"));
    Files.delete(rig.folder.resolve("db/CURRENT"));

    rig.restart();
    assertThat(rig.engine.position()).isEqualTo(copied);
  }

  @Test
  void aFolderThatIsNoCheckpointReplacesNothing() throws IOException {
    TxId version = rig.put(BALANCES, "a", "1");
    Path empty = Files.createDirectory(temp.resolve("empty"));
    assertThatThrownBy(() -> rig.engine.replaceWith(empty)).isInstanceOf(EngineException.class);
    assertThat(rig.read(version, BALANCES, "a")).isEqualTo("1");
  }

  @Test
  void aFullDiskRefusesWritesUntilSpaceReturns() {
    TxId before = rig.put(BALANCES, "a", "1");
    TxBatch batch = rig.prepare(writer -> writer.write(Rig.key(BALANCES, "a"), new byte[] {'2'}));
    rig.freeBytes = 0;
    assertFails(EngineException.Kind.DISK_FULL, () -> rig.engine.apply(List.of(batch)));
    assertThat(rig.read(before, BALANCES, "a")).isEqualTo("1");

    rig.freeBytes = Long.MAX_VALUE;
    rig.engine.apply(List.of(batch));
    assertThat(rig.read(batch.last(), BALANCES, "a")).isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"SMALL, 0", "LARGE, 2000", "APPEND, 2000"})
  void aFlippedBitIsReportedAsDamageByTheCheckAndByARead(Family family, int padding)
      throws IOException {
    Space space = new Space(family, "t");
    rig.put(space, "before", "x".repeat(padding));
    TxId version = rig.put(space, "a", "a-value-to-damage" + "x".repeat(padding));
    rig.engine.close();
    Path files = rig.folder.resolve("db");
    assertThat(RocksEngine.positionOf(files)).isEqualTo(version);
    for (Path file : MoreFiles.listFiles(files)) {
      byte[] bytes = Files.readAllBytes(file);
      int at =
          com.google.common.primitives.Bytes.indexOf(bytes, "a-value-to-damage".getBytes(UTF_8));
      if (at >= 0) {
        bytes[at] ^= 1;
        Files.write(file, bytes);
      }
    }
    assertFails(EngineException.Kind.DAMAGED, () -> RocksEngine.positionOf(files));

    rig.restart();
    // A start surveys the keys of the other two layouts, and may meet the damage before a read.
    assertThat(rig.engine.damage().isEmpty() || family != Family.LARGE).isTrue();
    assertFails(EngineException.Kind.DAMAGED, () -> rig.read(version, space, "a"));
    assertThat(rig.engine.damage()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", ".sst", "MANIFEST"})
  void aMissingFileIsDamageAndNotAnEmptyStore(String name) throws IOException {
    rig.put(BALANCES, "a", "1");
    rig.engine.close();
    Files.delete(
        MoreFiles.listFiles(rig.folder.resolve("db")).stream()
            .filter(file -> file.getFileName().toString().contains(name))
            .max(Comparator.naturalOrder())
            .orElseThrow());
    assertFails(EngineException.Kind.DAMAGED, rig::restart);
  }

  @Test
  void aFolderThatIsRemovedMeanwhileIsDamageAndNotAFullDisk() throws IOException {
    Path folder = rig.folder.resolveSibling("removed");
    TxBatch batch = rig.prepare(writer -> writer.write(Rig.key(BALANCES, "a"), new byte[1]));
    try (RocksEngine engine = RocksEngine.open(folder, Rig.SMALLEST)) {
      MoreFiles.deleteRecursively(folder);
      assertFails(EngineException.Kind.DAMAGED, () -> engine.apply(List.of(batch)));
    }
  }

  @Test
  void anUnknownFormatIsRefused() {
    rig.engine.close();
    try (Database database = new Database(rig.folder.resolve("db"), 32 << 20)) {
      ByteWriter head = new ByteWriter(1).putNumber(StateHeader.FORMAT + 1);
      database.write(writes -> writes.put(Column.META, MetaKey.HEAD.key(), head));
    }
    assertFails(EngineException.Kind.UNKNOWN_FORMAT, rig::restart);
  }

  private static void assertFails(EngineException.Kind kind, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(EngineException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }
}
