package io.tidemark.store.txn.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.data.Space;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.period.Period;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which stores wait for the declaration that ends an upgrade from 0.1.0, and for how long. */
class UnfinishedUpgradeTest {
  private static final Principal ANN = new Principal("ann", Role.MEMBER);
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final TxId LOADED = new TxId(1, 1);
  private static final Table UPGRADES = Table.of("upgrades", Table.Layout.LARGE);

  @TempDir Path folder;
  private long now = System.currentTimeMillis();

  @Test
  void aStoreThatNeverRanTheFirstReleaseWaitsForNothing() {
    try (var store = open()) {
      assertIsFinished(store);
      assertThat(mayLackKeys(store)).isFalse();
    }
  }

  @Test
  void daysOfServiceUnderTheSecondReleaseDoNotReplaceTheDeclaration() {
    leaveOldState(
        row(
            Table.PERIODS,
            Bytes.utf8("0000000000"),
            Json.write(new Period(0, LOADED, now - 2 * DAY))),
        row(RememberedKeys.GENERATION, RememberedKeys.KEY, Bytes.ofLong(1)));
    try (var store = open()) {
      assertRefusesUndatedIds(store);
      assertThat(mayLackKeys(store)).isFalse();

      store.finishUpgrade();
      assertIsFinished(store);
    }
  }

  @Test
  void aDeclarationThatWasMadeUnderTheSecondReleaseCounts() {
    leaveOldState(row(UPGRADES, Bytes.utf8("0.1.0"), Bytes.utf8("finished")));
    try (var store = open()) {
      assertIsFinished(store);
    }
  }

  @Test
  void aMembersRowOrAnotherValueInTheUpgradesTableDeclaresNothing() {
    leaveOldState(
        row(UPGRADES, Bytes.utf8("0.1.0"), Bytes.utf8("begun")),
        row(UPGRADES, Bytes.utf8("ann/0.1.0"), Bytes.utf8("finished")));
    try (var store = open()) {
      assertRefusesUndatedIds(store);
    }
  }

  @Test
  void onlyAnAdminFinishesTheUpgradeAndTheFirstDeclarationStaysOnRecord() {
    leaveOldState();
    try (var store = open()) {
      assertThatThrownBy(() -> store.call(ANN, FinishUpgrade.PROCEDURE, Map.of()))
          .hasMessageContaining("only an admin");
      assertRefusesUndatedIds(store);
      assertThat(mayLackKeys(store)).isTrue();
      assertThat(send(store, RequestId.uuid7(now, 0, 0)).duplicate()).isFalse();

      store.call(new Principal("root", Role.ADMIN), FinishUpgrade.PROCEDURE, Map.of());
    }
    try (var store = open()) {
      assertIsFinished(store);
      assertThat(store.compute(FinishUpgrade::declare).by()).isEqualTo("root");
    }
  }

  @Test
  void theDeclarationFreesNoNames() {
    leaveOldState();
    try (var store = open()) {
      store.finishUpgrade();
      assertThat(mayLackKeys(store)).isTrue();
    }
  }

  @Test
  void timeAloneFreesNamesButNotRequestIds() {
    leaveOldState();
    try (var store = open()) {
      for (int day = 0; day < 4; day++) {
        now += DAY;
        store.put(Table.of("notes", Table.Layout.LARGE), Bytes.utf8("day"), Bytes.ofLong(day));
        store.commit();
        store.commit(); // A commit seals only what was committed before it.
      }
      assertThat(mayLackKeys(store)).isFalse();
      assertRefusesUndatedIds(store);
    }
  }

  private void assertIsFinished(EmbeddedStore store) {
    assertThat(send(store, Bytes.utf8("ref")).duplicate()).isFalse();
  }

  private void assertRefusesUndatedIds(EmbeddedStore store) {
    assertThatThrownBy(() -> send(store, Bytes.utf8("ref")))
        .hasMessageContaining(FinishUpgrade.PROCEDURE);
  }

  private static boolean mayLackKeys(EmbeddedStore store) {
    return store.compute(Transaction::mayLackRememberedKeys);
  }

  /** States that this is the first attempt, as a program that has restarted does of a resend. */
  private Outcome.Applied send(EmbeddedStore store, Bytes id) {
    return store.execute(new Request(ANN, id, now, new Operation.Inline(_ -> {})));
  }

  private EmbeddedStore open() {
    return EmbeddedStore.open(
        folder, EngineOptions.DEFAULT, () -> Instant.ofEpochMilli(now), new FinishUpgrade());
  }

  /** Leaves a state in which release 0.1.0 has forgotten request IDs. */
  private void leaveOldState(Row... rows) {
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      for (Row row : rows) {
        engine.load(List.of(row));
      }
      engine.raiseRequestFloor(now - 9 * DAY);
      engine.finishLoad(LOADED);
    }
  }

  private static Row row(Table table, Bytes key, Bytes value) {
    return new Row(Bytes.wrap(Space.of(table).key(key)), value, LOADED);
  }
}
