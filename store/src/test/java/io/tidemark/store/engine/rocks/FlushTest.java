package io.tidemark.store.engine.rocks;

import static io.tidemark.store.engine.rocks.Rig.BALANCES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tidemark.api.RequestId;
import io.tidemark.api.TxId;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.history.History;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** A flush is stopped at each step by a folder where it wants to make a file. */
class FlushTest {
  @TempDir Path temp;
  private Rig rig;
  private final List<TxId> versions = new ArrayList<>();

  @BeforeEach
  void open() {
    rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
    writeEveryTable();
    rig.engine.flush();
    rig.restart();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({"staged-2-small, 0", "staged-2-undated, 0", "staged-link, 1"})
  void aCrashWithinAFlushLeavesAllOfItOrNone(String obstacle, int survivor) throws IOException {
    writeEveryTable();
    Path blocked = block(obstacle);
    assertThatThrownBy(rig.engine::flush).isInstanceOf(EngineException.class);
    assertThatThrownBy(() -> rig.engine.checkpoint(temp.resolve("checkpoint")))
        .isInstanceOf(EngineException.class);
    assertThat(rig.engine.flushed()).isEqualTo(versions.getFirst());
    rig.engine.close();
    MoreFiles.deleteRecursively(blocked);

    rig.restart();
    assertThat(rig.engine.position()).isEqualTo(versions.get(survivor));
    assertReadsAsTheModel(rig);
  }

  @ParameterizedTest
  @CsvSource({"staged-2-append", "staged-link"})
  void aFlushThatFailedEndsOnceTheCauseIsGone(String obstacle) throws IOException {
    writeEveryTable();
    Path blocked = block(obstacle);
    assertThatThrownBy(rig.engine::flush).isInstanceOf(EngineException.class);
    assertReadsAsTheModel(rig);
    assertThatThrownBy(() -> rig.engine.checkpoint(temp.resolve("checkpoint")))
        .isInstanceOf(EngineException.class);
    MoreFiles.deleteRecursively(blocked);

    assertThat(rig.engine.checkpoint(temp.resolve("checkpoint"))).isEqualTo(versions.getLast());
    writeEveryTable();
    assertThat(rig.engine.flush()).isEqualTo(versions.getLast());
    rig.restart();
    assertReadsAsTheModel(rig);
  }

  @Test
  void theFirstFlushAfterTheCauseIsGoneSucceeds() throws IOException {
    writeEveryTable();
    Path blocked = block("staged-2-append");
    assertThatThrownBy(rig.engine::flush).isInstanceOf(EngineException.class);
    // Returns only after whatever the flushing thread had begun.
    assertThatThrownBy(() -> rig.engine.checkpoint(temp.resolve("checkpoint")))
        .isInstanceOf(EngineException.class);
    MoreFiles.deleteRecursively(blocked);
    assertThat(rig.engine.flush()).isEqualTo(versions.getLast());
  }

  @Test
  void aStagedFileThatIsDamagedAfterACrashGetsNoNewChecksum() throws IOException {
    writeEveryTable();
    Random random = new Random(1);
    rig.commit(
        writer -> {
          for (int i = 0; i < 5000; i++) {
            writer.write(Rig.key(BALANCES, "k" + i), Longs.toByteArray(random.nextLong()));
          }
        });
    rig.engine.flush();
    Path copy = rig.filesOnDisk(temp.resolve("crashed"));
    Path staged = copy.resolve("db/staged-2-small");
    byte[] bytes = Files.readAllBytes(staged);
    bytes[bytes.length / 2] ^= 1;
    Files.write(staged, bytes);
    assertThatThrownBy(() -> new Rig(copy, Rig.SMALLEST).close())
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  @Test
  void aCounterThatIsDamagedBeforeItsIngestionIsReportedAndNeverMerged() throws IOException {
    Database database = rig.engine.state().database();
    var files = new ColumnFiles(database, Column.SMALL);
    files.set(options -> options.setDisableAutoCompactions(true));
    Random random = new Random(1);
    List<byte[]> counters =
        Stream.generate(() -> Longs.toByteArray(random.nextLong())).limit(5000).toList();
    rig.commit(
        writer -> {
          for (int i = 0; i < counters.size(); i++) {
            writer.write(Rig.key(BALANCES, "k" + i), counters.get(i));
          }
        });
    Path blocked = block("staged-link");
    assertThatThrownBy(rig.engine::flush).isInstanceOf(EngineException.class);
    Path staged = rig.folder.resolve("db/staged-2-small");
    byte[] bytes = Files.readAllBytes(staged);
    bytes[Bytes.indexOf(bytes, counters.get(2500)) + 4] ^= 1;
    Files.write(staged, bytes);
    MoreFiles.deleteRecursively(blocked);
    for (int flush = 0; flush < 12; flush++) {
      rig.put(BALANCES, "k1", "overlaps the damaged table");
      rig.engine.flush();
    }

    files.set(options -> options.setDisableAutoCompactions(false));
    database.run(RocksDB::pauseBackgroundWork); // Waits for the compaction that is due.
    database.run(RocksDB::continueBackgroundWork);

    for (ThrowingCallable use :
        List.<ThrowingCallable>of(
            () -> database.live().get(Column.SMALL, Rig.key(BALANCES, "k2500")),
            database::requireWritable)) {
      assertThatThrownBy(use)
          .isInstanceOfSatisfying(
              EngineException.class,
              e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
    }
    assertThat(rig.engine.damage()).isPresent();
  }

  @Test
  void aStartDeletesWhatAMergeOfTheEarlierReleaseHasLeft() throws IOException {
    Path left = Files.createFile(rig.folder.resolve("db/merged-7"));
    rig.restart();
    assertThat(left).doesNotExist();
  }

  @Test
  void aKeyThatCameAndWentSinceTheLastFlushLeavesNoDeleteButKeepsItsHistory() {
    versions.add(rig.put(BALANCES, "went", "brief"));
    versions.add(
        rig.commit(
            writer -> {
              writer.write(Rig.key(BALANCES, "another"), new byte[1]);
              writer.write(Rig.key(BALANCES, "same"), null);
              writer.write(Rig.key(BALANCES, "went"), null);
            }));

    rig.engine.flush();

    var files = new ColumnFiles(rig.engine.state().database(), Column.SMALL).levels();
    assertThat(files.stream().flatMap(List::stream).mapToLong(SstFileMetaData::numDeletions).sum())
        .isOne();
    assertReadsAsTheModel(rig);
  }

  @Test
  void datedIdsGoStraightToTheLastLevelThoughSomeComeLateAndOutlastACrash() throws IOException {
    for (int flush = 0; flush < 20; flush++) {
      var writer = new BatchWriter();
      writer.beginDated(1, rig.engine.position().seqno() + 1, 0, false);
      for (int millis = 1000 * flush; millis < 1000 * flush + 1010; millis++) {
        writer.insert(
            RequestKeys.of("bank", RequestId.pack(RequestId.uuid7(millis, flush, 0))), new byte[1]);
      }
      writer.endTransaction();
      List<TxBatch> batches = List.of(writer.seal());
      rig.model.apply(batches);
      rig.engine.apply(batches);
      versions.add(rig.engine.flush());
    }

    var files = new ColumnFiles(rig.engine.state().database(), Column.DATED).levels();
    assertThat(files.getFirst()).isEmpty();
    assertThat(files.getLast()).hasSize(20);
    try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
      assertThat(crashed.engine.position()).isEqualTo(versions.getLast());
      assertReadsAsTheModel(crashed);
    }
  }

  @Test
  void noMoreIsBufferedThanTheDiskHasRoomFor() {
    rig.freeBytes = 33 << 20;
    rig.put(Rig.SPACES.get(3), "first", "x".repeat(600_000));
    TxId buffered = rig.put(Rig.SPACES.get(3), "second", "x".repeat(600_000));
    rig.put(Rig.SPACES.get(3), "third", "x");
    assertThat(rig.engine.flushed()).isGreaterThanOrEqualTo(buffered);
  }

  @Test
  void filesIngestedAgainAfterACrashChangeNothing() throws IOException {
    writeEveryTable();
    rig.engine.flush();
    try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
      assertThat(crashed.engine.position()).isEqualTo(versions.getLast());
      assertReadsAsTheModel(crashed);
    }
  }

  @Test
  void aStagedFileThatIsMissingAfterACrashIsDamage() throws IOException {
    writeEveryTable();
    rig.engine.flush();
    Path copy = rig.filesOnDisk(temp.resolve("crashed"));
    Files.delete(copy.resolve("db/staged-2-append"));
    assertThatThrownBy(() -> new Rig(copy, Rig.SMALLEST))
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  @Test
  void aViewKeepsItsBufferThroughFlushesAndThenFreesIt() {
    TxId version = rig.put(Rig.SPACES.get(3), "large", "x".repeat(1_000_000));
    long heldBytes;
    try (View view = rig.engine.view()) {
      for (int i = 0; i < 3; i++) {
        writeEveryTable();
        rig.pass(Duration.ZERO);
      }
      assertThat(StateDigest.of(view)).isEqualTo(new History(rig.model).digest(version));
      heldBytes = rig.engine.stats().memoryBytes();
    }
    rig.engine.checkpoint(temp.resolve("checkpoint"));
    assertThat(rig.engine.stats().memoryBytes()).isLessThan(heldBytes - 500_000);
  }

  private void writeEveryTable() {
    byte[] value = {(byte) versions.size()};
    String fresh = "bank/" + versions.size();
    versions.add(
        rig.commit(
            writer -> {
              for (Space space : Rig.SPACES) {
                writer.write(Rig.key(space, "same"), value);
              }
              writer.insert(Rig.key(RequestKeys.UNDATED, fresh), value);
              writer.write(Rig.key(BALANCES, "fleeting"), value[0] % 2 == 0 ? value : null);
            }));
  }

  private Path block(String name) throws IOException {
    Path folder = rig.folder.resolve("db").resolve(name);
    Files.createDirectories(folder.resolve("occupied"));
    return folder;
  }

  private void assertReadsAsTheModel(Rig real) {
    for (TxId version : versions) {
      if (version.seqno() <= real.engine.position().seqno()) {
        assertThat(new History(real.engine).digest(version))
            .isEqualTo(new History(rig.model).digest(version));
      }
    }
  }
}
