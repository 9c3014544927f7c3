package io.tidemark.store.engine.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.recordfile.RecordRebuild;
import io.tidemark.store.history.Backup;
import io.tidemark.store.history.Restore;
import io.tidemark.store.history.StateDigest;
import io.tidemark.store.window.Span;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The record's own files in the real engine: their reads, their equality, and their repair. */
class RecordFilesTest {
  private static final List<Space> TABLES =
      List.of(new Space(Family.RECORD, "payments"), new Space(Family.RECORD, "payments2"));
  private static final List<String> OWNERS = List.of("", "a/", "a/b/", "a/bb/", "a0", "b/");

  private final Random random = new Random(1);
  private final List<TxBatch> log = new ArrayList<>();
  private long period;
  @TempDir Path temp;

  @Test
  void readsAgreeWithTheModelAcrossSegmentsFilesRetirementRestartsAndCrashes() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      List<TxId> versions = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        rig.isDated = step >= 60;
        versions.add(
            random.nextInt(25) == 0 ? append(rig, 1500, 100) : append(rig, random.nextInt(4), 300));
        switch (random.nextInt(40)) {
          case 0, 1, 2 -> rig.engine.flush();
          case 3 -> rig.restart();
          case 4, 5 -> seal(rig, versions.get(step / 3));
          case 6 -> assertSurvivesACrash(rig, temp.resolve("crashed" + step));
          default -> {}
        }
        assertAgrees(rig, rig.engine.position());
        assertAgrees(rig, versions.get(random.nextInt(versions.size())));
      }
    }
  }

  @Test
  void replicasThatDrainFlushAndRestartAtDifferentMomentsMakeTheSameFiles() throws IOException {
    try (Rig rig = dated("one");
        Rig other = dated("other")) {
      for (int step = 0; step < 200; step++) {
        append(rig, random.nextInt(50), 400);
        switch (random.nextInt(25)) {
          case 0 -> rig.restart();
          case 1 -> seal(rig, TxId.ZERO);
          default -> {}
        }
      }
      rig.engine.flush();
      other.engine.apply(log);
      other.engine.flush();

      assertThat(filesOf(rig)).hasSizeGreaterThan(3).isEqualTo(filesOf(other));
      for (RecordFileId file : filesOf(rig)) {
        assertThat(pathOf(rig, file)).hasSameBinaryContentAs(pathOf(other, file));
        byte[] rows = Arrays.copyOf(Files.readAllBytes(pathOf(rig, file)), file.rowBytes());
        assertThat(Hashing.sha256().hashBytes(rows)).isEqualTo(file.hash());
      }
    }
  }

  /**
   * A restore makes files again under names that an earlier release chose. Never change this one.
   */
  @Test
  void theSameRowsMakeTheSameFileInEveryRelease() throws IOException {
    try (Rig rig = withFiles("state", 1)) {
      RecordFileId file = filesOf(rig).getFirst();

      assertThat(
              file.fileName()
                  + " "
                  + MoreFiles.asByteSource(pathOf(rig, file)).hash(Hashing.crc32()))
          .isEqualTo(
              "record-0-3-14853-330a95ba3cee6d936db33e6e9db56fb1eccab6165cf12f50563b86e29733a0bf e1f320bd");
    }
  }

  @Test
  void aDrainThatFailsHalfWayAndIsSplitAnewLosesAndRepeatsNoRow() throws IOException {
    try (Rig rig = withFiles("one", 2);
        Rig failing = dated("failing")) {
      long firstCut = filesOf(rig).getFirst().through();
      Path obstacle =
          Files.createDirectory(failing.folder.resolve("db/record-" + firstCut + "-open"));
      assertThatThrownBy(() -> failing.engine.apply(log)).isInstanceOf(EngineException.class);
      Files.delete(obstacle);

      failing.engine.apply(log.subList(0, 1));
      failing.engine.flush();
      try (View view = failing.engine.view()) {
        assertThat(StateDigest.of(view).keys()).isEqualTo(100);
      }
      try (Rig crashed = new Rig(failing.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
        for (Rig each : List.of(failing, crashed)) {
          each.engine.apply(log);
          each.restart();
          assertThat(filesOf(each)).isEqualTo(filesOf(rig));
          assertSameState(rig, each.engine);
        }
      }
    }
  }

  @Test
  void aReaderSeesExactlyItsVersionsRowsWhileFilesAreCutAndRenamed() {
    try (Rig rig = dated("state")) {
      var writing =
          CompletableFuture.runAsync(
              () -> {
                for (int file = 0; file < 60; file++) {
                  append(rig, 20, 50);
                  seal(rig, TxId.ZERO);
                  rig.engine.flush();
                }
              });
      while (!writing.isDone()) {
        try (View view = rig.engine.view()) {
          long seqno = view.position().seqno();
          int rows = (int) (seqno + 1) / 2 * 20;
          assertThat(keys(view.scan(TABLES.getFirst().start(), TABLES.getLast().end())))
              .hasSize(rows);
          assertThat(AppendedRows.read(view, 0, seqno, Long.MAX_VALUE).rows()).hasSize(rows);
        }
      }
      writing.join();
      assertThat(rig.engine.damage()).isEmpty();
    }
  }

  @Test
  void aFileIsCutOnceItsRowsOrItsIndexAreFull() {
    try (Rig rig = dated("state")) {
      byte[] value = new byte[1 << 20];
      for (int i = 0; i < 130; i++) {
        random.nextBytes(value);
        long seqno = i + 1L;
        rig.commit(writer -> writer.insert(key("a/", seqno, 0), value));
      }
      for (long seqno : new long[] {131, 132, 133, 134}) {
        rig.commit(
            writer ->
                IntStream.range(0, 50_000)
                    .forEach(i -> writer.insert(key(seqno + "-" + i, seqno, i), new byte[0])));
      }
      rig.restart();

      assertThat(filesOf(rig)).extracting(RecordFileId::through).containsExactly(126L, 133L);
      assertSameState(rig, rig.engine);
    }
  }

  @Test
  void repeatedTextTakesLittleRoom() {
    try (Rig rig = dated("state")) {
      for (long seqno = 1; seqno <= 2000; seqno++) {
        byte[] key = key("a/", seqno, 0);
        String message =
            "<Document><CreditTransfer><EndToEndId>%d</EndToEndId><SettlementAmount Ccy='EUR'>%d</SettlementAmount><ChargeBearer>SLEV</ChargeBearer></CreditTransfer></Document>"
                .formatted(random.nextInt(), random.nextInt(10_000));
        rig.commit(writer -> writer.insert(key, message.getBytes(UTF_8)));
      }
      seal(rig, TxId.ZERO);

      assertThat(filesOf(rig).getFirst().rowBytes() / 2000).isLessThan(60);
    }
  }

  @Test
  void aScanOfAQuietOwnerOrOfAShortSpanLooksIntoFewFiles() {
    try (Rig rig = dated("state")) {
      for (int file = 0; file < 600; file++) {
        byte[] key = key(file == 300 ? "quiet/" : "busy/", rig.model.position().seqno() + 1, 0);
        rig.commit(writer -> writer.insert(key, new byte[1]));
        seal(rig, TxId.ZERO);
      }
      rig.restart();

      Span quiet = Span.of(TABLES.getFirst(), RecordKey.after(Bytes.utf8("quiet/"), 0));
      try (View view = rig.engine.view()) {
        for (boolean reverse : new boolean[] {false, true}) {
          var range = new ScanRange(quiet.from().array(), quiet.to().array(), reverse);
          assertThat(Rig.rows(view, range, 9)).hasSize(1);
        }
      }
      assertThat(rig.engine.state().record().files().seeks()).isBetween(2L, 40L);

      long before = rig.engine.state().record().files().seeks();
      Span one = Span.of(TABLES.getFirst(), RecordKey.between(Bytes.utf8("busy/"), 800, 801));
      try (View view = rig.engine.view()) {
        assertThat(Rig.rows(view, one.from().array(), one.to().array())).hasSize(1);
      }
      assertThat(rig.engine.state().record().files().seeks() - before).isBetween(1L, 2L);
    }
  }

  @Test
  void anOwnerThatScansHaveFoundAbsentIsFoundOnceItHasARow() {
    try (Rig rig = dated("state")) {
      Span late = Span.of(TABLES.getFirst(), RecordKey.after(Bytes.utf8("late/"), 0));
      for (int file = 0; file < 36; file++) {
        byte[] key = key(file == 24 ? "late/" : "busy/", rig.model.position().seqno() + 1, 0);
        rig.commit(writer -> writer.insert(key, new byte[1]));
        seal(rig, TxId.ZERO);
        rig.engine.flush();
        try (View view = rig.engine.view()) {
          assertThat(Rig.rows(view, late.from().array(), late.to().array()))
              .hasSize(file < 24 ? 0 : 1);
        }
      }
    }
  }

  @Test
  void aReadInCommitOrderThatStartsInTheSegmentsDoesNotSortTheFiles() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      append(rig, 3, 10);
      rig.isDated = true;
      append(rig, 5, 10);

      try (View view = rig.engine.view()) {
        AppendedRows first = AppendedRows.read(view, 0, 2, Long.MAX_VALUE);
        assertThat(first.rows()).hasSize(3);
        assertThat(AppendedRows.read(view, first.through(), 2, Long.MAX_VALUE).rows()).hasSize(5);
      }
      assertThat(rig.engine.state().record().files().seeks()).isZero();
    }
  }

  @Test
  void retiredFilesLeaveTheDiskButNotFromUnderAReader() {
    try (Rig rig = withFiles("state", 4)) {
      List<RecordFileId> files = filesOf(rig);
      try (View reader = rig.engine.view()) {
        StateDigest digest = StateDigest.of(reader);
        seal(rig, new TxId(1, files.get(2).through()));
        rig.pass(Duration.ZERO);
        rig.pass(Duration.ofDays(1));
        assertThat(StateDigest.of(reader)).isEqualTo(digest);
      }
      rig.pass(Duration.ZERO);
      rig.restart();

      assertThat(files)
          .filteredOn(file -> Files.exists(pathOf(rig, file)))
          .containsExactly(files.getLast());
      assertThat(rig.engine.damage()).isEmpty();
      assertSameState(rig, rig.engine);
    }
  }

  @Test
  void aCheckpointHasItsOwnCopyOfTheOpenFileAndABackupHasEveryRow() throws IOException {
    try (Rig rig = withFiles("state", 2);
        Rig copy = dated("copy");
        Rig restored = dated("restored")) {
      append(rig, 100, 100);
      Path checkpoint = temp.resolve("checkpoint");
      TxId position = rig.engine.verifiedCheckpoint(checkpoint, _ -> false);
      append(rig, 100, 100);
      seal(rig, TxId.ZERO);
      rig.engine.flush();

      assertThat(RocksEngine.positionOf(checkpoint)).isEqualTo(position);
      copy.engine.replaceWith(checkpoint);
      copy.engine.apply(log);
      assertThat(filesOf(copy)).hasSize(3).isEqualTo(filesOf(rig));
      assertSameState(rig, copy.engine);

      var bytes = new ByteArrayOutputStream();
      try (View view = rig.engine.view();
          Backup backup = Backup.of(view, "c", Bytes.EMPTY)) {
        for (Bytes frame = backup.next(); frame != null; frame = backup.next()) {
          bytes.writeBytes(frame.array());
        }
      }
      new Restore(new ByteArrayInputStream(bytes.toByteArray()))
          .into(restored.engine, rig.engine.position());
      assertSameState(rig, restored.engine);
    }
  }

  @Test
  void aFileThatIsDamagedInDifferentPlacesOnTwoReplicasIsPutTogetherFromBoth() throws IOException {
    try (Rig rig = withFiles("one", 3);
        Rig other = dated("other")) {
      other.engine.apply(log);
      other.engine.flush();
      RecordFileId file = filesOf(rig).get(1);
      flip(pathOf(rig, file), file.rowBytes() / 3);
      flip(pathOf(other, file), file.rowBytes() * 2L / 3);

      assertIsDamaged(rig);
      assertThat(rig.engine.damagedRecordFiles()).containsExactly(file);
      mend(rig, file, other);

      assertThat(rig.engine.damage()).isEmpty();
      assertSameState(rig, rig.engine);
    }
  }

  @Test
  void aMissingFileIsNoticedAtTheStartAndMadeAgainFromTheLog() throws IOException {
    try (Rig rig = withFiles("state", 3)) {
      RecordFileId file = filesOf(rig).get(1);
      byte[] before = Files.readAllBytes(pathOf(rig, file));
      Files.delete(pathOf(rig, file));
      rig.restart();

      assertThat(rig.engine.damagedRecordFiles()).containsExactly(file);
      assertIsDamaged(rig);
      try (var rebuild = new RecordRebuild(temp, file)) {
        log.forEach(rebuild::add);
        rig.engine.replaceRecordFile(file, rebuild.finish());
      }

      assertThat(pathOf(rig, file)).hasBinaryContent(before);
      assertThat(rig.engine.damage()).isEmpty();
    }
  }

  @Test
  void aLogThatLacksARowDoesNotMakeTheFile() throws IOException {
    try (Rig rig = withFiles("state", 1);
        var rebuild = new RecordRebuild(temp, filesOf(rig).getFirst())) {
      log.stream().skip(1).forEach(rebuild::add);

      assertThatThrownBy(rebuild::finish).isInstanceOf(FormatException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedOpenFileIsFetchedAloneWhileWritesGoOn(boolean isRestarted) throws IOException {
    try (Rig rig = withFiles("one", 1);
        Rig other = dated("other")) {
      append(rig, 100, 100);
      flip(rig.folder.resolve("db/record-" + filesOf(rig).getLast().through() + "-open"), 1000);
      if (isRestarted) {
        rig.restart();
      }
      assertIsDamaged(rig);
      append(rig, 100, 100);
      other.engine.apply(log);

      mend(rig, Iterables.getOnlyElement(rig.engine.damagedRecordFiles()), other);
      append(rig, 100, 100);
      rig.restart();

      assertThat(rig.engine.damage()).isEmpty();
      assertSameState(rig, rig.engine);
    }
  }

  @Test
  void theScrubFindsDamageInAFilesIndex() throws IOException {
    try (Rig rig = withFiles("state", 2)) {
      RecordFileId file = filesOf(rig).getFirst();
      flip(pathOf(rig, file), file.rowBytes() + 20L);

      rig.nowMillis = Math.max(rig.nowMillis, System.currentTimeMillis());
      rig.pass(Duration.ofDays(1));
      rig.engine.state().scrubber().awaitPass();

      assertThat(rig.engine.damagedRecordFiles()).containsExactly(file);
    }
  }

  @Test
  void aStateWhoseListOfFilesIsLostGivesItsRecordOnlyIfNoFileIsMissing() throws IOException {
    Rig rig = withFiles("state", 3);
    append(rig, 5, 10);
    rig.engine.flush();
    RecordFileId first = filesOf(rig).getFirst();
    List<String> metaFiles =
        new ColumnFiles(rig.engine.state().database(), Column.META)
            .levels().stream().flatMap(List::stream).map(DataFiles::nameOf).toList();
    rig.close();
    for (String name : metaFiles) {
      Files.delete(rig.folder.resolve("db").resolve(name));
    }
    var all =
        new DamagedState.Wanted(
            Bytes.wrap(new byte[] {Family.RECORD.code()}), 0, rig.model.position().seqno());

    try (var remains = new UnusableState(rig.folder)) {
      assertThat(remains.read(all).rows()).hasSize(3 * 200 + 5);
    }
    Files.delete(pathOf(rig, first));
    try (var remains = new UnusableState(rig.folder)) {
      assertThatThrownBy(() -> remains.read(all)).hasMessageContaining("missing");
    }
  }

  private Rig dated(String name) {
    Rig rig = new Rig(temp.resolve(name), Rig.SMALLEST);
    rig.isDated = true;
    return rig;
  }

  /** An engine with so many finished files, of 200 rows each. */
  private Rig withFiles(String name, int count) {
    Rig rig = dated(name);
    for (int file = 0; file < count; file++) {
      append(rig, 100, 200);
      append(rig, 100, 200);
      seal(rig, TxId.ZERO);
    }
    rig.engine.flush();
    return rig;
  }

  private void mend(Rig rig, RecordFileId file, Rig peer) throws IOException {
    try (var rebuild = new RecordRebuild(temp, file)) {
      var copies = Stream.of(rig, peer).map(each -> each.engine.recordFileAfter(file.after()));
      assertThat(rebuild.copyFrom(copies.toList())).isTrue();
      rig.engine.replaceRecordFile(file, rebuild.finish());
    }
  }

  private void assertSurvivesACrash(Rig rig, Path folder) throws IOException {
    try (Rig crashed = new Rig(rig.filesOnDisk(folder), Rig.SMALLEST)) {
      crashed.engine.apply(log);
      assertThat(crashed.engine.damage()).isEmpty();
      assertThat(filesOf(crashed)).isEqualTo(filesOf(rig));
      assertSameState(rig, crashed.engine);
    }
  }

  private static void assertIsDamaged(Rig rig) {
    assertThatThrownBy(() -> assertSameState(rig, rig.engine))
        .isInstanceOfSatisfying(
            EngineException.class,
            e -> assertThat(e.kind()).isEqualTo(EngineException.Kind.DAMAGED));
  }

  private static void assertSameState(Rig rig, RocksEngine engine) {
    try (View view = engine.view()) {
      assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(rig.model.view()));
    }
  }

  private void assertAgrees(Rig rig, TxId version) {
    long seqno = random.nextLong(version.seqno() + 2);
    KeyRange range =
        switch (random.nextInt(5)) {
          case 0 -> KeyRange.prefix(owner());
          case 1 -> RecordKey.after(owner(), seqno);
          case 2 -> RecordKey.between(owner(), seqno, seqno + 30);
          case 3 -> new KeyRange(Bytes.EMPTY, RecordKey.of(owner(), seqno, 1).successor());
          default -> new KeyRange(RecordKey.of(owner(), seqno, 1), null);
        };
    Span span = Span.of(table(), range);
    byte[] key = table().key(RecordKey.of(owner(), seqno, 0));
    try (View actual = rig.engine.viewAt(version);
        View expected = rig.model.viewAt(version)) {
      var scan = new ScanRange(span.from().array(), span.to().array(), random.nextBoolean());
      assertThat(Rig.rows(actual, scan, 1999)).isEqualTo(Rig.rows(expected, scan, 1999));
      assertThat(keys(actual.scanAppended(scan, seqno / 2, seqno)))
          .isEqualTo(keys(expected.scanAppended(scan, seqno / 2, seqno)));
      if (Horizon.read(expected::get).keeps(key)) {
        assertThat(actual.get(key)).isEqualTo(expected.get(key));
      }
      AppendedRows inOrder = AppendedRows.read(actual, seqno, seqno + 40, 100_000);
      assertThat(inOrder.through()).isBetween(seqno + 1, seqno + 40);
      assertThat(texts(inOrder))
          .isEqualTo(texts(AppendedRows.read(expected, seqno, inOrder.through(), Long.MAX_VALUE)));
    }
  }

  @Test
  void manyOwnersBringAFlushBeforeTheirFilesIndexesFillTheHeap() {
    try (Rig rig = dated("state")) {
      append(rig, 1, 1);
      TxId first = rig.engine.flush();
      for (long seqno = first.seqno() + 1; seqno < 12; seqno++) {
        long stamp = seqno;
        rig.commit(
            writer -> {
              for (int row = 0; row < 20_000; row++) {
                writer.insert(key("%0900d/".formatted(row), stamp, row), new byte[0]);
              }
            });
      }

      assertThat(rig.engine.flushed()).isGreaterThan(first);
    }
  }

  @Test
  void aRetiredFileGoesWhileLaterPeriodsKeepRetiring(@TempDir Path data) {
    assertFirstFileGoes(data, _ -> {});
  }

  @Test
  void aRetiredFileGoesThoughTheNodeOftenRestarts(@TempDir Path data) {
    assertFirstFileGoes(data, Rig::restart);
  }

  private void assertFirstFileGoes(Path data, Consumer<Rig> betweenPeriods) {
    try (Rig rig = new Rig(data, Rig.SMALLEST)) {
      rig.isDated = true;
      append(rig, 10, 100);
      seal(rig, TxId.ZERO);
      var _ = rig.engine.flush();
      Path first = pathOf(rig, filesOf(rig).getFirst());
      for (int round = 0; round < 8; round++) {
        seal(rig, append(rig, 10, 100));
        betweenPeriods.accept(rig);
        rig.nowMillis += rig.options.historyRetention().toMillis() / 2;
        rig.engine.maintain();
        var _ = rig.engine.flush();
      }
      assertThat(first).as("the first retired file").doesNotExist();
    }
  }

  /** One transaction of rows whose values are partly random, and partly repeat. */
  private TxId append(Rig rig, int rows, int mostBytes) {
    long seqno = rig.model.position().seqno() + 1;
    return commit(
        rig,
        writer -> {
          for (int row = 0; row < rows; row++) {
            byte[] value = new byte[random.nextInt(mostBytes)];
            random.nextBytes(value);
            Arrays.fill(
                value, random.nextInt(value.length + 1), value.length, (byte) (row % 3 - 1));
            writer.insert(table().key(RecordKey.of(owner(), seqno, row)), value);
          }
        });
  }

  private void seal(Rig rig, TxId retiredThrough) {
    var horizon = new Horizon(++period, 0, 0, 0, retiredThrough, 0, 0, 0, List.of());
    byte[] key = Space.of(Horizon.TABLE).key(Horizon.KEY);
    commit(rig, writer -> writer.write(key, Json.write(horizon).array()));
  }

  private TxId commit(Rig rig, Consumer<BatchWriter> writes) {
    log.add(rig.prepare(writes));
    rig.engine.apply(List.of(log.getLast()));
    return rig.engine.position();
  }

  private static List<RecordFileId> filesOf(Rig rig) {
    try (View view = rig.engine.view()) {
      return view.recordFiles();
    }
  }

  private static Path pathOf(Rig rig, RecordFileId file) {
    return rig.folder.resolve("db").resolve(file.fileName());
  }

  private static void flip(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int flipped = ~file.read();
      file.seek(offset);
      file.write(flipped);
    }
  }

  private static List<String> texts(AppendedRows rows) {
    return rows.rows().stream()
        .map(
            row ->
                Bytes.wrap(row.key()) + "=" + row.stored() + Arrays.hashCode(row.stored().value()))
        .toList();
  }

  private static List<Bytes> keys(Cursor rows) {
    List<Bytes> keys = new ArrayList<>();
    try (rows) {
      while (rows.next()) {
        keys.add(Bytes.wrap(rows.key()));
      }
    }
    return keys;
  }

  private static byte[] key(String owner, long seqno, int number) {
    return TABLES.getFirst().key(RecordKey.of(Bytes.utf8(owner), seqno, number));
  }

  private Space table() {
    return TABLES.get(random.nextInt(TABLES.size()));
  }

  private Bytes owner() {
    return Bytes.utf8(OWNERS.get(random.nextInt(OWNERS.size())));
  }
}
