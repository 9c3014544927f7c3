package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RequestId;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;
import io.tidemark.store.history.Backup;
import io.tidemark.store.history.Restore;
import io.tidemark.store.history.StateDigest;
import io.tidemark.store.window.Span;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Appended rows and dated request IDs in the real engine: how they are read, and how they go. */
class RecordTest {
  private static final Space PAYMENTS = new Space(Family.RECORD, "payments");
  private static final List<String> OWNERS = List.of("", "a/", "a/b/", "a/bb/", "a0", "b/");

  private final Random random = new Random(1);
  @TempDir Path temp;

  @Test
  void readsAgreeWithTheModelAcrossSegmentsPeriodsRestartsAndCrashes() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      List<TxId> versions = new ArrayList<>();
      long period = 0;
      for (int step = 0; step < 300; step++) {
        versions.add(append(rig, random.nextInt(4), random.nextInt(20) == 0 ? 300_000 : 10));
        switch (random.nextInt(30)) {
          case 0, 1, 2, 3, 4 -> rig.engine.flush();
          case 5 -> rig.restart();
          case 6 ->
              setHorizon(
                  rig, new Horizon(++period, 0, 0, 0, versions.get(step / 3), 0, 0, 0, List.of()));
          default -> {}
        }
        TxId version = versions.get(random.nextInt(versions.size()));
        assertAgrees(rig, rig.engine, random.nextBoolean() ? rig.engine.position() : version);
      }
      rig.engine.flush();
      try (Rig crashed = new Rig(rig.filesOnDisk(temp.resolve("crashed")), Rig.SMALLEST)) {
        for (int i = 0; i < 50; i++) {
          assertAgrees(rig, crashed.engine, rig.engine.position());
        }
      }
    }
  }

  @Test
  void whatTheHorizonLetsGoLeavesTheDiskButNotFromUnderAReader() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      for (int flush = 0; flush < 8; flush++) {
        append(rig, 4, 500_000);
        addRequests(rig, flush);
        rig.engine.flush();
      }
      TxId last = rig.engine.position();
      long before = rig.engine.stats().diskBytes();
      try (View reader = rig.engine.view()) {
        StateDigest digest = StateDigest.of(reader);
        setHorizon(rig, new Horizon(1, 0, 7, 1, last, 0, 8, 0, List.of()));
        rig.pass(Duration.ZERO);
        rig.pass(Duration.ofDays(1));
        assertThat(StateDigest.of(reader)).isEqualTo(digest);
      }
      rig.pass(Duration.ZERO);

      assertThat(rig.engine.stats().diskBytes()).isLessThan(before / 20);
      rig.restart();
      try (View view = rig.engine.view()) {
        assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(rig.model.view()));
        assertThat(view.latestHorizon().forgottenBeforeMs()).isEqualTo(7);
        assertThat(view.get(request(0, 0))).isNull();
        assertThat(view.get(request(7, 0))).isNotNull();
        assertThat(view.get(remembered(7, 0))).isNotNull();
      }
    }
  }

  @Test
  void aBackupFromANodeWhoseClockRanAheadKeepsEveryLiveRequestId() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
        Rig restored = new Rig(temp.resolve("restored"), Rig.SMALLEST)) {
      long sentMillis = rig.nowMillis;
      rig.commit(writer -> writer.insert(request(sentMillis, 0), new byte[9]));
      rig.pass(rig.options.requestRetention().multipliedBy(2));
      rig.settle();
      rig.nowMillis = sentMillis;

      try (View view = rig.engine.view()) {
        new Restore(new ByteArrayInputStream(bytesOf(Backup.of(view, "c", Bytes.EMPTY))))
            .into(restored.engine, rig.engine.position());
      }

      try (View view = restored.engine.view()) {
        assertThat(view.get(request(sentMillis, 0))).isNotNull();
        assertThat(view.latestHorizon().forgottenBeforeMs()).isZero();
        assertThat(view.requestFloorMillis()).isZero();
      }
    }
  }

  @Test
  void expiredRequestIdsGoWithoutADeleteForEach() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      for (int flush = 0; flush < 4; flush++) {
        addRequests(rig, flush);
        rig.engine.flush();
      }
      rig.settle();
      long before = rig.engine.stats().diskBytes();

      setHorizon(rig, new Horizon(1, 0, 100, 0, TxId.ZERO, 0, 100, 0, List.of()));
      rig.pass(Duration.ZERO);
      rig.pass(Duration.ofDays(1));
      rig.pass(Duration.ZERO);

      try (View view = rig.engine.view()) {
        assertThat(Rig.rows(view, request(0, 0), request(100, 0))).isEmpty();
      }
      assertThat(rig.engine.stats().diskBytes()).isLessThan(before / 20);
      assertThat(rig.engine.stats().skippedDeletes()).isZero();
    }
  }

  @Test
  void aForgottenCallersUndatedIdsLeaveTheDiskAndTheDigestAndNobodyElsesDo() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      for (String caller : List.of("ann", "ann-b", "ann0")) {
        int count = caller.equals("ann") ? 50_000 : 100;
        rig.commit(
            writer ->
                IntStream.range(0, count)
                    .forEach(i -> writer.insert(undated(caller, i), new byte[9])));
        rig.engine.flush();
      }
      long before = rig.engine.stats().diskBytes();

      setHorizon(rig, new Horizon(1, 0, 0, 0, TxId.ZERO, 0, 0, 0, List.of("ann")));
      try (View view = rig.engine.view()) {
        assertThat(StateDigest.of(view))
            .isEqualTo(StateDigest.of(rig.model.view()))
            .returns(201L, StateDigest::keys);
      }
      rig.pass(Duration.ZERO);
      rig.pass(Duration.ofDays(1));
      rig.pass(Duration.ZERO);

      assertThat(rig.engine.stats().diskBytes()).isLessThan(before / 10);
      try (View view = rig.engine.view()) {
        assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(rig.model.view()));
      }
    }
  }

  private static byte[] undated(String caller, int number) {
    return RequestKeys.of(caller, RequestId.pack(Bytes.utf8("r" + number)));
  }

  @Test
  void noPartOfTheDiskIsShownLargerThanTheWholeJustAfterItShrank() {
    var briefly = Rig.SMALLEST.withHistory(Duration.ofSeconds(1), 1 << 30);
    try (Rig rig = new Rig(temp, briefly)) {
      addRequests(rig, 0);
      rig.settle();
      assertThat(rig.engine.diskUsage().tableBytes()).isNotEmpty();

      setHorizon(rig, new Horizon(1, 0, 100, 0, TxId.ZERO, 0, 100, 0, List.of()));
      for (int pass = 0; pass < 3; pass++) {
        rig.pass(Duration.ofSeconds(2));
      }

      long whole = rig.engine.stats().diskBytes();
      assertThat(rig.engine.diskUsage().tableBytes().values()).allMatch(part -> part <= whole);
    }
  }

  @Test
  void aLongRecordIsBackedUpInStretchesAndResumesFromAnyRow() throws IOException {
    var whole = new ByteArrayOutputStream();
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST);
        Rig restored = new Rig(temp.resolve("restored"), Rig.SMALLEST)) {
      for (int i = 0; i < 12; i++) {
        append(rig, 5, 10);
        List<TxBatch> quiet =
            List.of(
                new TxBatch(1, rig.engine.position().seqno() + 1, 1 << (19 + i % 5), new byte[0]));
        rig.engine.apply(quiet);
        rig.model.apply(quiet);
        if (i % 4 == 0) {
          rig.engine.flush();
        }
      }
      try (View view = rig.engine.view()) {
        whole.writeBytes(bytesOf(Backup.of(view, "c", Bytes.EMPTY)));
        for (Bytes key : keys(view.scan(PAYMENTS.start(), PAYMENTS.end()))) {
          assertThat(bytesOf(Backup.signed(view, "c", Bytes.EMPTY, key, Bytes::utf8)))
              .isEqualTo(
                  bytesOf(Backup.signed(rig.model.view(), "c", Bytes.EMPTY, key, Bytes::utf8)));
        }
      }
      new Restore(new ByteArrayInputStream(whole.toByteArray()))
          .into(restored.engine, rig.engine.position());

      try (View view = restored.engine.view()) {
        assertThat(StateDigest.of(view)).isEqualTo(StateDigest.of(rig.model.view()));
        assertThat(StateDigest.of(view).keys()).isEqualTo(60);
      }
    }
  }

  private static byte[] bytesOf(Backup backup) {
    var out = new ByteArrayOutputStream();
    try (backup) {
      for (Bytes frame = backup.next(); frame != null; frame = backup.next()) {
        out.writeBytes(frame.array());
      }
    }
    return out.toByteArray();
  }

  private TxId append(Rig rig, int rows, int bytes) {
    long seqno = rig.model.position().seqno() + 1;
    return rig.commit(
        writer -> {
          for (int row = 0; row < rows; row++) {
            byte[] value = new byte[bytes];
            random.nextBytes(value);
            writer.insert(PAYMENTS.key(RecordKey.of(owner(), seqno, row)), value);
          }
        });
  }

  private static void addRequests(Rig rig, long millis) {
    rig.commit(
        writer -> {
          for (int i = 0; i < 10_000; i++) {
            writer.insert(request(millis, i), new byte[9]);
            writer.insert(remembered((int) millis, i), new byte[90]);
          }
        });
  }

  private static byte[] remembered(int generation, int number) {
    return RememberedKeys.of(generation, Horizon.TABLE, Bytes.ofLong(number));
  }

  private static byte[] request(long millis, int number) {
    return RequestKeys.of("bank", RequestId.pack(RequestId.uuid7(millis, 0, number)));
  }

  private static void setHorizon(Rig rig, Horizon horizon) {
    byte[] key = Space.of(Horizon.TABLE).key(Horizon.KEY);
    rig.commit(writer -> writer.write(key, Json.write(horizon).array()));
  }

  private void assertAgrees(Rig rig, RocksEngine engine, TxId version) {
    long seqno = random.nextLong(version.seqno() + 1);
    KeyRange range =
        switch (random.nextInt(4)) {
          case 0 -> KeyRange.prefix(owner());
          case 1 -> RecordKey.after(owner(), seqno);
          case 2 -> RecordKey.between(owner(), seqno, seqno + 30);
          default -> new KeyRange(RecordKey.of(owner(), seqno, 1), null);
        };
    Span span = Span.of(PAYMENTS, range);
    byte[] key = PAYMENTS.key(RecordKey.of(owner(), seqno, 0));
    try (View actual = engine.viewAt(version);
        View expected = rig.model.viewAt(version)) {
      var scan = new ScanRange(span.from().array(), span.to().array(), random.nextBoolean());
      assertThat(Rig.rows(actual, scan, 999)).isEqualTo(Rig.rows(expected, scan, 999));
      assertThat(keys(actual.scanAppended(scan, seqno / 2, seqno)))
          .isEqualTo(keys(expected.scanAppended(scan, seqno / 2, seqno)));
      if (Horizon.read(expected::get).keeps(key)) {
        assertThat(actual.get(key)).isEqualTo(expected.get(key));
      }
    }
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

  private Bytes owner() {
    return Bytes.utf8(OWNERS.get(random.nextInt(OWNERS.size())));
  }
}
