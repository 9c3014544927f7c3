package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.engine.rocks.values.ValueFile;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValueMove;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The engine's own files of large values. {@link ValueFilesModelTest} mixes these cases. */
class ValueFilesTest {
  private static final Space DETAILS = Rig.SPACES.get(2);
  private static final int KEYS = 120;
  private static final int VALUE_BYTES = 50_000;
  private static final long ALL_BYTES = (long) KEYS * VALUE_BYTES;

  @TempDir Path temp;
  private Rig rig;

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void theHistoryCopiesNoValueThatWasFlushedAndIsChargedForIt() {
    open(Duration.ofHours(1), 1 << 30);
    TxId first = writeAll();
    writeAll();
    rig.restart();

    assertThat(new ColumnFiles(rig.engine.state().database(), Column.UNDO).bytes())
        .isLessThan(VALUE_BYTES);
    assertThat(rig.engine.stats().historyBytes()).isBetween(ALL_BYTES, ALL_BYTES + VALUE_BYTES);
    assertThat(rig.engine.diskUsage().tableBytes().get("(history)")).isGreaterThan(ALL_BYTES);
    assertReadsAsTheModel(first);
  }

  @Test
  void theDiskStaysWithinTheHistorysBudgetAndTheDeadShare() throws IOException {
    open(Duration.ofHours(1), 2 * ALL_BYTES + VALUE_BYTES);
    TxId first = writeAll();
    for (int round = 0; round < 10; round++) {
      writeMost();
      rig.settle();
      assertThat(bytesOnDisk()).isLessThan(3 * ALL_BYTES + ALL_BYTES / 2 + (4 << 20));
    }

    assertThatThrownBy(() -> rig.engine.viewAt(first)).isInstanceOf(TidemarkException.class);
    assertReadsAsTheModel(rig.engine.oldest());
  }

  @Test
  void expiredHistoryLeavesADiskThatHasOnlyWhatTheEngineAskedFor() throws IOException {
    var options = Rig.SMALLEST.withMemoryBytes(1 << 30).withHistory(Duration.ofHours(1), 1 << 30);
    rig = new Rig(temp, options);
    rig.put(DETAILS, "first", "The first buffer ends early.");
    rig.engine.flush();
    rig.engine.apply(IntStream.range(0, 6 * KEYS).mapToObj(this::put).toList());
    rig.engine.flush();
    writeAll();
    rig.freeBytes = rig.engine.neededBytes();
    long full = bytesOnDisk();

    rig.pass(Duration.ofHours(2));
    rig.settle();

    assertThat(bytesOnDisk()).isLessThan(full - ALL_BYTES * 9 / 10);
    assertReadsAsTheModel(rig.engine.position());
  }

  @Test
  void aTinyFileThatIsDeaderLeavesRoomForTheMoveOfALargeOne() throws IOException {
    var options = Rig.SMALLEST.withMemoryBytes(1 << 30).withHistory(Duration.ofHours(1), 1 << 30);
    rig = new Rig(temp, options);
    write(key -> key == 0);
    rig.engine.apply(IntStream.range(0, 6 * KEYS).mapToObj(this::put).toList());
    rig.engine.flush();
    writeAll();
    rig.freeBytes = rig.engine.neededBytes();
    long full = bytesOnDisk();

    rig.pass(Duration.ofHours(2));
    rig.settle();

    assertThat(bytesOnDisk()).isLessThan(full - ALL_BYTES * 9 / 10);
  }

  @Test
  void aDiskThatHasStoppedWritesGetsBackEvenAFewDeadValues() {
    open(Duration.ZERO, 1 << 30);
    writeAll();
    write(key -> key < 2);
    rig.freeBytes = rig.engine.neededBytes();

    rig.settle();
    rig.settle();

    assertThat(values().list().deadBytes()).isZero();
    assertReadsAsTheModel(rig.engine.position());
  }

  @Test
  void aSmallStateKeepsLittleRoomForAMove() {
    rig = new Rig(temp, Rig.SMALLEST.withMemoryBytes(1 << 30));
    write(key -> key == 0);
    rig.engine.apply(IntStream.range(0, 6 * KEYS).mapToObj(this::put).toList());
    rig.engine.flush();

    assertThat(values().neededBytes()).isLessThan(17 << 20);
  }

  @Test
  void deletedRowsGiveBackTheSpaceOfTheirKeysEvenBesideLiveValues() throws IOException {
    open(Duration.ZERO, 1 << 30);
    write(key -> key == 0);
    var keys =
        IntStream.range(0, 12_000).mapToObj(i -> Rig.key(DETAILS, i + "k".repeat(1000))).toList();
    for (List<byte[]> some : Lists.partition(keys, 1000)) {
      rig.commit(writer -> some.forEach(key -> writer.write(key, new byte[600])));
    }
    writeAll();
    for (List<byte[]> some : Lists.partition(keys, 1000)) {
      rig.commit(writer -> some.forEach(key -> writer.write(key, null)));
    }

    rig.pass(Duration.ZERO);
    rig.restart();
    rig.settle();

    assertThat(values().list().bytes()).isLessThan(ALL_BYTES + (1 << 20));
    assertReadsAsTheModel(rig.engine.position());
  }

  @Test
  void deadValuesGoThoughSomeViewIsAlwaysOpen() throws IOException {
    open(Duration.ZERO, 1 << 30);
    writeAll();
    View backup = rig.engine.view();
    for (int round = 0; round < 16; round++) {
      writeMost();
      try (View earlier = backup) {
        backup = rig.engine.view();
        rig.put(Rig.BALANCES, "next", "flush");
        rig.pass(Duration.ZERO);
        assertSame(earlier);
      }
      rig.settle();
    }
    assertThat(bytesOnDisk()).isLessThan(7 * ALL_BYTES);
    backup.close();
  }

  @Test
  void aStateOfAnEarlierReleaseGetsFilesOfValuesAtItsFirstFlush() throws IOException {
    rig = new Rig(temp, Rig.SMALLEST);
    IntStream.range(0, KEYS).forEach(this::put);
    TxId first = rig.flushAsEarlierRelease();
    assertThat(files()).isEmpty();

    TxId second = writeMost();
    rig.restart();
    List<Path> before = files();
    writeAll();

    assertThat(files()).containsAll(before).hasSizeGreaterThan(before.size());
    List.of(first, second, rig.engine.position()).forEach(this::assertReadsAsTheModel);
  }

  @Test
  void aFileStaysWhileAPinNeedsItThoughItWanes() throws IOException {
    open(Duration.ZERO, 1 << 30);
    TxId pinned = writeAll();
    List<Path> first = files();
    rig.engine.holdHistory(pinned::seqno);
    writeMost();
    rig.settle();
    write(key -> key % 20 == 0);
    rig.settle();
    assertReadsAsTheModel(pinned);

    rig.engine.holdHistory(() -> Long.MAX_VALUE);
    rig.settle();

    assertThat(files()).doesNotContainAnyElementsOf(first);
    assertReadsAsTheModel(rig.engine.position());
  }

  @Test
  void aViewKeepsAnEmptiedFileUntilItCloses() throws IOException {
    open(Duration.ZERO, 1 << 30);
    writeAll();
    List<Path> first = files();
    writeMost();
    rig.pass(Duration.ZERO);
    rig.restart();

    try (View view = rig.engine.view()) {
      rig.settle();
      assertThat(values().list().movedAt()).isPositive();
      assertSame(view);
    }
    rig.settle();

    assertThat(files()).doesNotContainAnyElementsOf(first);
  }

  @Test
  void aRowThatChangesWhileItsValueIsCopiedKeepsItsNewValueAndItsHistory() {
    open(Duration.ofHours(1), 1 << 30);
    TxId first = writeAll();
    rig.commit(writer -> writer.write(key(1), null));
    try (var move = copyOfAllFiles()) {
      write(key -> key % 4 == 0);
      rig.engine.state().flusher().commit(move);
    }
    rig.settle();
    rig.restart();

    List.of(first, rig.engine.position()).forEach(this::assertReadsAsTheModel);
  }

  @Test
  void aPriorWhoseValueMovesBeforeItsFlushIsFoundAtItsNewPlace() throws IOException {
    open(Duration.ofHours(1), 1 << 30);
    TxId first = writeAll();
    List<Path> before = files();
    rig.commit(writer -> writer.write(key(KEYS - 1), new byte[1]));
    try (var move = copyOfAllFiles()) {
      rig.engine.state().flusher().commit(move);
    }
    rig.engine.state().collector().finish();

    assertThat(files()).doesNotContainAnyElementsOf(before);
    assertReadsAsTheModel(first);
    rig.engine.flush();
    assertReadsAsTheModel(first);
  }

  @Test
  void aStartDeletesCopiesThatWereNeverListed() throws IOException {
    open(Duration.ZERO, 1 << 30);
    writeAll();
    int listed = files().size();
    Path left;
    try (var _ = copyOfAllFiles()) {
      assertThat(files()).hasSizeGreaterThan(listed);
      left = rig.filesOnDisk(temp.resolve("left"));
    }

    try (var engine = RocksEngine.open(left, Rig.SMALLEST);
        View view = engine.view()) {
      assertSame(view);
      assertThat(filesIn(left)).hasSize(listed);
    }
  }

  @Test
  void aTableOfMovedRowsIsNotOneThatTheLogCanReplace() throws IOException {
    open(Duration.ZERO, 1 << 30);
    writeAll();
    write(key -> key == 1);
    rig.pass(Duration.ZERO);
    try (var move = copyOfAllFiles()) {
      rig.engine.state().flusher().commit(move);
    }
    var tables = new ColumnFiles(rig.engine.state().database(), Column.LARGE).levels();
    Path folder = rig.folder.resolve("db");
    rig.close();
    Files.delete(folder.resolve(DataFiles.nameOf(tables.getFirst().getFirst())));

    assertThat(RewoundState.of(folder, temp.resolve("scratch"), new TxId(1, 1))).isEmpty();
  }

  @Test
  void aFileThatAnEarlierReleaseListedIsNotTakenForALaterMoves() {
    open(Duration.ZERO, 1 << 30);
    rig.put(DETAILS, "old", "v".repeat(2000));
    rig.engine.flush();
    ValueFile old = values().list().files().firstEntry().getValue();
    var record = new ByteWriter(64).putNumber(old.number());
    record.putNumber(old.keysAt()).putNumber(old.bytes());
    record.putNumber(Integer.toUnsignedLong(old.checksum())).putNumber(0).putNumber(0);
    rig.engine.state().database().putMeta(MetaKey.VALUE_FILE.key(old.number()), record);
    rig.restart();

    writeAll();
    writeMost();
    rig.settle();
    rig.settle();
    rig.restart();

    assertThat(values().list().files()).containsKey(old.number());
    assertThat(values().list().oldestMovedSince(2)).isBetween(2L, KEYS + 1L);
  }

  @Test
  void aWrongByteOrAnotherFileIsDamageAndNeverAnAnswer() throws IOException {
    rig = new Rig(temp, Rig.SMALLEST, Set.<Shortcut>of());
    TxId first = write(key -> key == 0);
    write(key -> key == 0);
    rig.close();
    byte[] older = Files.readAllBytes(files().getFirst());
    Files.write(files().getLast(), older);
    older[100] ^= 1;
    Files.write(files().getFirst(), older);
    rig.restart();

    for (TxId version : List.of(first, rig.engine.position())) {
      assertThatThrownBy(() -> rig.read(version, DETAILS, "k0"))
          .isInstanceOfSatisfying(
              EngineException.class,
              e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
    }
    assertThat(rig.engine.damage()).isPresent();
  }

  @Test
  void smallFilesAreJoinedThoughNoValueDies() throws IOException {
    open(Duration.ZERO, 1 << 30);
    for (int key = 0; key < 1010; key++) {
      rig.put(DETAILS, "k" + key, "x".repeat(600));
      rig.engine.flush();
    }
    rig.settle();

    assertThat(files()).hasSizeLessThan(20);
    assertReadsAsTheModel(rig.engine.position());
  }

  /** Transaction N rewrites one key, so each value must be that of its own version. */
  @Test
  void readersGetTheirVersionOrTooOldWhileValuesMoveAndFilesGo()
      throws ExecutionException, InterruptedException {
    rig = new Rig(temp, Rig.SMALLEST.withHistory(Duration.ofHours(1), 2 << 20), Set.of());
    writeAll();
    var done = new AtomicBoolean();
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> readers =
          IntStream.range(0, 2)
              .<Future<?>>mapToObj(
                  seed -> threads.submit(() -> read(rig.engine, new Random(seed), done)))
              .toList();
      try {
        var random = new Random(1);
        while (values().list().movedAt() < 12 * KEYS) {
          rig.engine.apply(List.of(put(random.nextInt(KEYS))));
          if (random.nextInt(8) == 0) {
            rig.engine.maintain();
            rig.engine.state().flusher().hurry();
          }
        }
      } finally {
        done.set(true);
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
    assertThat(rig.engine.damage()).isEmpty();
    assertReadsAsTheModel(rig.engine.oldest());
  }

  private static void read(Engine engine, Random random, AtomicBoolean done) {
    while (!done.get()) {
      long seqno =
          Math.max(
              KEYS, random.nextBoolean() ? engine.oldest().seqno() : engine.position().seqno());
      try (View view = engine.viewAt(new TxId(1, seqno));
          Cursor rows = view.scan(DETAILS.start(), DETAILS.end())) {
        int count = 0;
        for (; rows.next(); count++) {
          Versioned value = rows.value();
          assertThat(value.seqno()).isLessThanOrEqualTo(seqno);
          assertThat(value).isEqualTo(new Versioned(1, value.seqno(), valueOf(value.seqno())));
          assertThat(view.revisions(rows.key(), 2).getFirst().value()).isEqualTo(value.bytes());
        }
        assertThat(count).isEqualTo(KEYS);
      } catch (TidemarkException e) {
        assertThat(engine.oldest().seqno()).as("%s", e).isGreaterThan(seqno);
      }
    }
  }

  private void open(Duration retention, long historyBytes) {
    var options = Rig.SMALLEST.withMemoryBytes(256 << 20).withHistory(retention, historyBytes);
    rig = new Rig(temp.resolve("state"), options);
  }

  private TxId writeAll() {
    return write(_ -> true);
  }

  private TxId writeMost() {
    return write(key -> key % 10 > 0);
  }

  /** Gives some keys new values, and flushes them. */
  private TxId write(IntPredicate keys) {
    rig.engine.apply(IntStream.range(0, KEYS).filter(keys).mapToObj(this::put).toList());
    return rig.engine.flush();
  }

  private TxBatch put(int key) {
    byte[] value = valueOf(rig.model.position().seqno() + 1);
    return rig.prepare(writer -> writer.write(key(key), value));
  }

  private static byte[] valueOf(long seqno) {
    byte[] value = new byte[VALUE_BYTES];
    new Random(seqno).nextBytes(value);
    return value;
  }

  private static byte[] key(int number) {
    return Rig.key(DETAILS, "k" + number);
  }

  private ValueFiles values() {
    return rig.engine.state().values();
  }

  private ValueMove copyOfAllFiles() {
    rig.engine.state().collector().finish(); // It must not make the same move.
    var move = new ValueMove(values());
    for (ValueFile file : values().list().files().values()) {
      values().letWane(file);
      move.empty(file);
    }
    move.finish();
    return move;
  }

  private List<Path> files() throws IOException {
    return filesIn(rig.folder);
  }

  private static List<Path> filesIn(Path state) throws IOException {
    return Trees.list(state.resolve("db")).stream()
        .filter(file -> file.getFileName().toString().startsWith("values-"))
        .sorted()
        .toList();
  }

  private long bytesOnDisk() throws IOException {
    return Trees.list(rig.folder.resolve("db")).stream()
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  private void assertReadsAsTheModel(TxId version) {
    try (View view = rig.engine.viewAt(version)) {
      assertSame(view);
    }
  }

  private void assertSame(View real) {
    try (View model = rig.model.viewAt(real.position())) {
      assertThat(Rig.rows(real, DETAILS.start(), DETAILS.end()))
          .isEqualTo(Rig.rows(model, DETAILS.start(), DETAILS.end()));
      for (int key = 0; key < KEYS; key++) {
        assertThat(real.get(key(key))).isEqualTo(model.get(key(key)));
      }
    }
  }
}
