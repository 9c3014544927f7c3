package io.tidemark.store.engine.rocks;

import static io.tidemark.store.engine.rocks.Rig.BALANCES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Batch;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.View;
import io.tidemark.store.history.History;
import io.tidemark.store.history.Pin;
import io.tidemark.store.history.PinLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private static final Duration KEPT = Duration.ofMinutes(15);
  private static final Space DETAILS = Rig.SPACES.get(2);

  @TempDir Path temp;

  @Test
  void aVersionPastTheRetentionIsRefusedNamingTheOldestEvenInAnOpenView() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      TxId first = rig.put(BALANCES, "a", "1");
      TxId second = rig.put(BALANCES, "a", "2");
      rig.pass(KEPT.minusSeconds(1));
      rig.restart();
      assertThat(rig.read(first, BALANCES, "a")).isEqualTo("1");

      try (View open = rig.engine.viewAt(first)) {
        rig.pass(Duration.ofSeconds(2));
        assertTooOld(second, () -> open.get(Rig.key(BALANCES, "a")));
        assertTooOld(second, () -> Rig.rows(open, BALANCES.start(), BALANCES.end()));
      }
      assertTooOld(second, () -> rig.engine.viewAt(first));
      assertThat(rig.read(second, BALANCES, "a")).isEqualTo("2");
    }
  }

  @Test
  void aPinOutlastsTheRetentionWhileItIsRenewedAndNoLonger() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      History history = new History(rig.engine, PinLimits.DEFAULT, () -> rig.nowMillis * 1_000_000);
      TxId pinned = rig.put(BALANCES, "a", "pinned");
      Pin pin = history.pin("auditor", pinned, Duration.ofMinutes(10));
      for (int i = 0; i < 6; i++) {
        rig.put(BALANCES, "a", "later");
        rig.pass(Duration.ofMinutes(9));
        history.renew("auditor", pin.id(), pin.lease());
      }
      assertThat(rig.read(pinned, BALANCES, "a")).isEqualTo("pinned");

      rig.pass(KEPT);
      assertThat(history.pinned()).isEmpty();
      assertTooOld(rig.engine.position(), () -> history.pin("auditor", pinned, Duration.ZERO));
      assertTooOld(
          rig.engine.position(),
          () -> history.revisions(Table.of("t", Table.Layout.SMALL), Bytes.utf8("a"), pinned, 1));
    }
  }

  @Test
  void theDiskBudgetOvertakesAPinAndFreesTheFiles() throws IOException {
    long budget = 4 << 20;
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST.withHistory(KEPT, budget))) {
      History history = new History(rig.engine);
      Pin pin = history.pin("auditor", rig.put(DETAILS, "a", "pinned"), Duration.ofMinutes(10));
      Random random = new Random(1);
      for (int i = 0; i < 60; i++) {
        byte[] value = new byte[1 << 20];
        random.nextBytes(value);
        rig.commit(writer -> writer.write(Rig.key(DETAILS, "a"), value));
        rig.pass(Duration.ofMillis(1));
      }
      assertThat(rig.engine.stats().historyBytes()).isLessThanOrEqualTo(budget);
      assertTooOld(history.oldest(), () -> history.renew("auditor", pin.id(), Duration.ZERO));
      assertThat(history.digest(history.oldest()))
          .isEqualTo(new History(rig.model).digest(history.oldest()));

      rig.engine.close();
      try (Database database = new Database(rig.folder.resolve("db"), 32 << 20)) {
        long undoBytes =
            database.call(db -> db.getColumnFamilyMetaData(database.handle(Column.UNDO)).size());
        assertThat(undoBytes).isLessThan(4 * budget);
      }
    }
  }

  @Test
  void aCrashWhileReclaimingLeavesNoVersionWithoutItsHistory() throws IOException {
    try (Rig rig = new Rig(temp.resolve("state"), Rig.SMALLEST)) {
      TxId first = rig.put(BALANCES, "a", "1");
      for (int i = 0; i < 3; i++) {
        rig.put(BALANCES, "a", "later");
        rig.pass(Duration.ofSeconds(11));
      }
      rig.restart();
      rig.nowMillis += KEPT.toMillis();
      rig.engine.flush();
      rig.engine.maintain();
      Path copy = rig.filesOnDisk(temp.resolve("crashed"));
      try (Rig crashed = new Rig(copy, Rig.SMALLEST)) {
        if (crashed.engine.oldest().equals(TxId.ZERO)) {
          assertThat(crashed.read(first, BALANCES, "a")).isEqualTo("1");
        } else {
          assertTooOld(rig.engine.oldest(), () -> crashed.engine.viewAt(first));
        }
      }
    }
  }

  @Test
  void aScanOfThePastRestoresMoreDeletedRowsThanOneChunkHolds() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      for (int i = 0; i < 40; i++) {
        rig.put(DETAILS, "k" + (i * 7 % 40), "x".repeat(1_000_000));
      }
      TxId full = rig.engine.position();
      for (int i = 0; i < 40; i++) {
        byte[] key = Rig.key(DETAILS, "k" + i);
        rig.commit(writer -> writer.write(key, null));
      }
      assertThat(new History(rig.engine).digest(full))
          .isEqualTo(new History(rig.model).digest(full));
    }
  }

  @Test
  void requestIdsAreReclaimedAfterTheirRetentionWithoutChangingDigests() {
    try (Rig rig = new Rig(temp.resolve("sweeping"), Rig.SMALLEST);
        Rig idle = new Rig(temp.resolve("idle"), Rig.SMALLEST)) {
      for (int hour = 0; hour < 40; hour++) {
        byte[] key = Rig.key(Space.REQUESTS, "bank/" + hour);
        Batch batch = rig.prepare(writer -> writer.insert(key, new byte[1]));
        rig.engine.apply(List.of(batch));
        idle.engine.apply(List.of(batch));
        rig.pass(Duration.ofHours(1));
        assertThat(new History(rig.engine).digest(batch.last()))
            .isEqualTo(new History(idle.engine).digest(batch.last()));
      }
      TxId now = rig.engine.position();
      assertThat(rig.read(now, Space.REQUESTS, "bank/10")).isNull();
      for (int hour = 15; hour < 40; hour++) {
        assertThat(rig.read(now, Space.REQUESTS, "bank/" + hour)).isNotNull();
      }
    }
  }

  @Test
  void aLeaderWithAClockYearsAheadForgetsNoRequestId() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      rig.put(Space.REQUESTS, "bank/1", "");
      rig.pass(Duration.ofMinutes(2));
      rig.put(Space.REQUESTS, "bank/2", "");
      long trueMillis = rig.nowMillis;
      rig.nowMillis += Duration.ofDays(999).toMillis();
      Batch fromTheFuture = rig.prepare(_ -> {});
      rig.nowMillis = trueMillis;
      rig.engine.apply(List.of(fromTheFuture));
      rig.pass(Duration.ofHours(1));
      assertThat(rig.read(fromTheFuture.last(), Space.REQUESTS, "bank/1")).isNotNull();
    }
  }

  private static void assertTooOld(TxId oldest, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            TidemarkException.class,
            e -> {
              assertThat(e.code()).isEqualTo(ErrorCode.TOO_OLD);
              assertThat(e.version()).contains(oldest);
            });
  }
}
