package io.tidemark.store.engine.rocks;

import static io.tidemark.store.engine.rocks.Rig.BALANCES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.history.History;
import io.tidemark.store.history.Pin;
import io.tidemark.store.history.PinLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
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
  void aPinOutlastsTheInstallOfACheckpointThatLacksItsVersion() {
    try (Rig rig = new Rig(temp.resolve("behind"), Rig.SMALLEST);
        Rig source = new Rig(temp.resolve("source"), Rig.SMALLEST)) {
      History history = new History(rig.engine);
      TxId pinned = rig.put(BALANCES, "a", "pinned");
      Pin pin = history.pin("auditor", pinned, Duration.ZERO);
      rig.put(BALANCES, "a", "later");
      for (int i = 0; i < 4; i++) {
        source.put(BALANCES, "a", "much later");
        source.pass(KEPT);
      }
      source.engine.checkpoint(temp.resolve("checkpoint"));
      TxId installed = rig.engine.replaceWith(temp.resolve("checkpoint"));
      rig.engine.maintain();

      assertThat(rig.engine.oldest()).isGreaterThan(pinned);
      assertThat(history.keeps(pinned)).as("so a page of history leads on to it").isTrue();
      history.renew("auditor", pin.id(), Duration.ZERO);
      assertThat(rig.read(pinned, BALANCES, "a")).isEqualTo("pinned");
      assertThat(rig.read(installed, BALANCES, "a")).isEqualTo("much later");

      history.release("auditor", pin.id());
      rig.engine.maintain();
      assertTooOld(rig.engine.oldest(), () -> rig.engine.viewAt(pinned));
      assertThat(history.keeps(pinned)).isFalse();
      assertThat(temp.resolve("behind/pinned")).isEmptyDirectory();
    }
  }

  @Test
  void aPinOutlastsARestartAfterTheInstallOfACheckpointThatLacksItsVersion() {
    try (Rig rig = new Rig(temp.resolve("behind"), Rig.SMALLEST);
        Rig source = new Rig(temp.resolve("source"), Rig.SMALLEST)) {
      History before = new History(rig.engine);
      TxId pinned = rig.put(BALANCES, "a", "pinned");
      Pin pin = before.pin("auditor", pinned, Duration.ZERO);
      for (int i = 0; i < 4; i++) {
        source.put(BALANCES, "a", "much later");
        source.pass(KEPT);
      }
      source.engine.checkpoint(temp.resolve("checkpoint"));
      rig.engine.replaceWith(temp.resolve("checkpoint"));

      rig.restart();
      History history = new History(rig.engine);
      before.lastingPins().forEach(history::resume);
      rig.engine.maintain();

      assertThat(rig.read(pinned, BALANCES, "a")).isEqualTo("pinned");
      history.release("auditor", pin.id());
      rig.engine.maintain();
      assertThat(temp.resolve("behind/pinned")).isEmptyDirectory();
    }
  }

  @Test
  void nothingGoesForItsAgeUntilTheTimeIsKnown() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      var known = new AtomicBoolean();
      History history = new History(rig.engine);
      history.holdUntil(known::get);
      TxId first = rig.put(BALANCES, "a", "first");
      for (int i = 0; i < 4; i++) {
        rig.put(BALANCES, "a", "later");
        rig.pass(KEPT);
      }
      assertThat(rig.read(first, BALANCES, "a")).isEqualTo("first");

      known.set(true);
      rig.pass(KEPT);
      assertThat(history.keeps(first)).isFalse();
    }
  }

  @Test
  void aPeersPinHoldsHistoryAndIsNotPassedOn() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      History history = new History(rig.engine);
      TxId pinned = rig.put(BALANCES, "a", "pinned");
      history.holdFor("west-1", pinned);
      for (int i = 0; i < 4; i++) {
        rig.put(BALANCES, "a", "later");
        rig.pass(KEPT);
      }
      assertThat(rig.read(pinned, BALANCES, "a")).isEqualTo("pinned");
      assertThat(history.oldestOfCallers()).isEmpty();
      assertThat(history.pinned()).isEmpty();

      history.holdFor("west-1", null);
      rig.pass(KEPT);
      assertThat(history.keeps(pinned)).isFalse();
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
      assertTooOld(rig.engine.position(), () -> rig.read(pinned, BALANCES, "a"));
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

  private static void assertTooOld(TxId oldest, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            TidemarkException.class,
            e -> {
              assertThat(e.code()).isEqualTo(ErrorCode.TOO_OLD);
              assertThat(e.version()).contains(oldest);
            });
  }

  @Test
  void historyIsStillReclaimedAfterAClockThatRanAhead() {
    try (Rig rig = new Rig(temp, Rig.SMALLEST)) {
      rig.put(Rig.BALANCES, "a", "1");
      rig.nowMillis += Duration.ofDays(365).toMillis();
      rig.put(Rig.BALANCES, "a", "2");
      rig.engine.flush();
      rig.nowMillis -= Duration.ofDays(365).toMillis();
      TxId later = rig.put(Rig.BALANCES, "a", "3");
      rig.engine.flush();
      rig.pass(Duration.ofMinutes(16));

      assertThat(rig.engine.oldest()).isEqualTo(later);
    }
  }
}
