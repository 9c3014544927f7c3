package io.tidemark.store.embedded;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.TransactionOptions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedStoreTest {
  private static final Index BY_COLOUR = Index.of("colour", (_, value) -> value);
  private static final Table FRUIT = Table.of("fruit", Table.Layout.LARGE).withIndex(BY_COLOUR);
  private static final Table STOCK = Table.of("stock", Table.Layout.SMALL);
  private static final Bytes APPLE = Bytes.utf8("apple");
  private static final Bytes RED = Bytes.utf8("red");
  private static final Bytes GREEN = Bytes.utf8("green");

  record Count(int count) {}

  record App(String name, List<Table> tables, List<Procedure<?>> procedures)
      implements Application {}

  @TempDir Path folder;

  @Test
  void rowsIndexesAndHistorySurviveReopening() {
    TxId red;
    try (EmbeddedStore store = EmbeddedStore.open(folder, FRUIT)) {
      red = store.put(FRUIT, APPLE, RED);
      store.put(FRUIT, APPLE, GREEN);
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, FRUIT);
        Snapshot now = store.snapshot();
        Snapshot then = store.snapshotAt(red)) {
      assertThat(now.lookup(FRUIT, BY_COLOUR, RED, 10)).isEmpty();
      assertThat(now.lookup(FRUIT, BY_COLOUR, GREEN, 10)).hasSize(1);
      assertThat(then.lookup(FRUIT, BY_COLOUR, RED, 10)).containsExactly(new Row(APPLE, RED, red));
    }
  }

  @Test
  void anIndexThatIsAddedOrChangedIsBuiltAtOpening() {
    Table bare = Table.of(FRUIT.name(), FRUIT.layout());
    try (EmbeddedStore store = EmbeddedStore.open(folder)) {
      store.put(bare, APPLE, RED);
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, FRUIT);
        Snapshot now = store.snapshot()) {
      assertThat(now.lookup(FRUIT, BY_COLOUR, RED, 10)).hasSize(1);
    }
    Index changed = Index.of(BY_COLOUR.name(), (_, _) -> GREEN);
    try (EmbeddedStore store = EmbeddedStore.open(folder, bare.withIndex(changed));
        Snapshot now = store.snapshot()) {
      assertThat(now.lookup(bare.withIndex(changed), changed, RED, 10)).isEmpty();
      assertThat(now.lookup(bare.withIndex(changed), changed, GREEN, 10)).hasSize(1);
    }
  }

  @Test
  void aLayoutCanChangeOnlyWhileTheTableIsEmpty() {
    Table plain = Table.of(STOCK.name(), Table.Layout.LARGE);
    EmbeddedStore.open(folder, STOCK).close();
    try (EmbeddedStore store = EmbeddedStore.open(folder, plain)) {
      store.put(plain, APPLE, RED);
    }
    assertThatThrownBy(() -> EmbeddedStore.open(folder, STOCK)).hasMessageContaining("has rows");
    try (EmbeddedStore store = EmbeddedStore.open(folder, plain)) {
      assertThat(store.get(plain, APPLE)).isEqualTo(RED);
    }
  }

  @Test
  void aRolledBackVersionIsRefusedAlsoAfterReopening() {
    TxId kept;
    TxId undone;
    try (EmbeddedStore store = EmbeddedStore.open(folder, STOCK)) {
      kept = store.put(STOCK, APPLE, RED);
      store.commit();
      store.put(STOCK, APPLE, GREEN);
      undone = store.put(STOCK, APPLE, GREEN);
      store.rollback();
      store.put(STOCK, APPLE, APPLE);
      store.put(STOCK, APPLE, APPLE);
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, STOCK);
        Snapshot then = store.snapshotAt(kept)) {
      assertThat(then.get(STOCK, APPLE)).isEqualTo(RED);
      assertThatThrownBy(() -> store.snapshotAt(undone)).hasMessageContaining("not in this store");
    }
  }

  /** Its flushes fail while {@code failing} is set, and otherwise go to {@code onDisk}. */
  private static EmbeddedStore onAFillingDisk(AtomicBoolean failing, Consumer<TxId> onDisk) {
    Engine real = new MemoryEngine();
    Engine engine =
        Reflection.newProxy(
            Engine.class,
            (_, method, arguments) -> {
              if (method.getName().equals("flush")) {
                if (failing.get()) {
                  throw new IllegalStateException("the disk is full");
                }
                onDisk.accept(real.position());
              }
              return method.invoke(real, arguments);
            });
    return EmbeddedStore.start(engine, OwnCode.of(List.of()), TransactionOptions.DEFAULT);
  }

  @Test
  void aCommitThatFindsTheDiskFullGivesUpExpiredHistory() {
    var isFullOfHistory = new AtomicBoolean();
    Engine real = new MemoryEngine();
    Engine engine =
        Reflection.newProxy(
            Engine.class,
            (_, method, arguments) -> {
              if (method.getName().equals("maintain")) {
                isFullOfHistory.set(false);
              } else if (method.getName().equals("apply") && isFullOfHistory.get()) {
                throw new EngineException(EngineException.Kind.DISK_FULL, "no room", null);
              }
              return method.invoke(real, arguments);
            });
    try (var store =
        EmbeddedStore.start(engine, OwnCode.of(List.of()), TransactionOptions.DEFAULT)) {
      TxId written = store.put(Table.of("plain", Table.Layout.LARGE), APPLE, RED);
      isFullOfHistory.set(true);

      assertThatThrownBy(store::commit).hasMessageContaining("no room");

      assertThat(store.commit()).isGreaterThanOrEqualTo(written);
    }
  }

  @Test
  void afterAFailedRollbackNoIdIsGivenInATermThatACrashWouldForget() {
    AtomicBoolean failing = new AtomicBoolean();
    List<TxId> onDisk = new ArrayList<>();
    Table plain = Table.of("plain", Table.Layout.LARGE);
    try (var store = onAFillingDisk(failing, onDisk::add)) {
      TxId undone = store.put(plain, APPLE, RED);
      failing.set(true);
      try {
        assertThatThrownBy(store::rollback).hasMessageContaining("full");
        assertThatThrownBy(() -> store.put(plain, APPLE, RED)).hasMessageContaining("full");
        assertThat(store.get(plain, APPLE)).isNull();
      } finally {
        failing.set(false);
      }

      TxId later = store.put(plain, APPLE, GREEN);
      assertThat(later.term()).isGreaterThan(undone.term()).isEqualTo(onDisk.getLast().term());
      store.rollback();
      assertThat(store.get(plain, APPLE)).isNull();
    }
  }

  @Test
  void aRollbackAfterAFailedCommitDoesNotPretend() {
    AtomicBoolean failing = new AtomicBoolean();
    Table plain = Table.of("plain", Table.Layout.LARGE);
    try (var store = onAFillingDisk(failing, _ -> {})) {
      store.put(plain, APPLE, RED);
      failing.set(true);
      assertThatThrownBy(store::commit).hasMessageContaining("full");
      failing.set(false);
      assertThatThrownBy(store::rollback).hasMessageContaining("nothing was undone");
      store.commit();
      store.rollback();
      assertThat(store.get(plain, APPLE)).isEqualTo(RED);
    }
  }

  @Test
  void aRollbackUndoesWhatIsPendingAndItsIdsAreNeverReused() {
    TxId undone;
    try (EmbeddedStore store = EmbeddedStore.open(folder, FRUIT)) {
      store.put(FRUIT, APPLE, RED);
      store.commit();
      undone = store.put(FRUIT, APPLE, GREEN);
      store.rollback();
      assertThat(store.get(FRUIT, APPLE)).isEqualTo(RED);
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, FRUIT)) {
      assertThat(store.get(FRUIT, APPLE)).isEqualTo(RED);
      assertThat(store.delete(FRUIT, APPLE).term()).isGreaterThan(undone.term());
    }
  }

  @Test
  void aDeclineOrAnExceptionReachesTheCallerAndWritesNothing() {
    try (EmbeddedStore store = EmbeddedStore.open(folder, STOCK)) {
      Bound inStock = Bound.atLeast(0, new Decline("sold_out"));
      store.update(tx -> tx.add(STOCK, APPLE, 3, inStock));
      assertThatThrownBy(() -> store.update(tx -> tx.add(STOCK, APPLE, -4, inStock)))
          .isInstanceOf(Decline.class)
          .hasMessage("sold_out");
      assertThatThrownBy(
              () ->
                  store.update(
                      tx -> {
                        tx.delete(STOCK, APPLE);
                        throw new ArithmeticException("mine");
                      }))
          .isInstanceOf(ArithmeticException.class);
      assertThat(store.<Bytes>compute(tx -> tx.get(STOCK, APPLE))).isEqualTo(Bytes.ofLong(3));
    }
  }

  @Test
  void transactionsGoByTheGivenClock() {
    var now = new AtomicReference<>(Instant.parse("2031-01-01T00:00:00Z"));
    try (EmbeddedStore store = EmbeddedStore.inMemory(now::get)) {
      assertThat(store.compute(Transaction::now)).isEqualTo(now.get());
      now.set(now.get().plusSeconds(86_400));
      assertThat(store.compute(Transaction::now)).isEqualTo(now.get());
    }
  }

  @Test
  void aProcedureThatFailsKeepsItsExceptionAsTheCause() {
    var mine = new ArithmeticException("mine");
    Procedure<Count> failing =
        new Procedure<>(
            "fail",
            Count.class,
            (_, _) -> {
              throw mine;
            });
    try (EmbeddedStore store =
        EmbeddedStore.inMemory(new App("app", List.of(), List.of(failing)))) {
      assertThatThrownBy(() -> store.call(EmbeddedStore.OWNER, "fail", new Count(1)))
          .hasMessageNotContaining("mine")
          .cause()
          .isSameAs(mine);
    }
  }

  @Test
  void anUndeclaredIndexAndAClosedStoreAreClearErrors() {
    EmbeddedStore store = EmbeddedStore.inMemory();
    assertThatThrownBy(() -> store.put(FRUIT, APPLE, RED)).hasMessageContaining("declares");
    store.close();
    assertThatThrownBy(() -> store.get(STOCK, APPLE)).hasMessage("the store is closed");
  }

  @Test
  void nothingIsShownAsCommittedUntilItIsOnDisk() {
    AtomicReference<Runnable> beforeFlush = new AtomicReference<>(() -> {});
    Engine real = new MemoryEngine();
    Engine engine =
        Reflection.newProxy(
            Engine.class,
            (_, method, arguments) -> {
              if (method.getName().equals("flush")) {
                requireNonNull(beforeFlush.getAndSet(() -> {})).run();
              }
              return method.invoke(real, arguments);
            });
    Table plain = Table.of("plain", Table.Layout.LARGE);
    try (var store =
        EmbeddedStore.start(engine, OwnCode.of(List.of()), TransactionOptions.DEFAULT)) {
      store.put(plain, APPLE, RED);
      store.commit();
      TxId green = store.put(plain, APPLE, GREEN);
      List<String> seen = new ArrayList<>();
      Runnable look =
          () -> {
            try (Snapshot committed = store.committedSnapshot();
                Snapshot newest = store.snapshotAt(green)) {
              seen.add(committed.get(plain, APPLE) + " " + newest.isCommitted());
            }
          };
      beforeFlush.set(
          () -> {
            look.run();
            throw new IllegalStateException("the disk is full");
          });
      assertThatThrownBy(store::commit).hasMessageContaining("full");
      look.run();
      store.commit();
      look.run();
      assertThat(seen).containsExactly(RED + " false", RED + " false", GREEN + " true");
    }
  }

  @Test
  void anErrorFromTheBodyIsThrownAsItIs() {
    var mine = new AssertionError("mine");
    try (EmbeddedStore store = EmbeddedStore.inMemory()) {
      assertThatThrownBy(
              () ->
                  store.update(
                      _ -> {
                        throw mine;
                      }))
          .isSameAs(mine);
    }
  }

  @Test
  void aSnapshotRefusesATableUnderAnotherLayout() {
    try (EmbeddedStore store = EmbeddedStore.open(folder, STOCK)) {
      store.put(STOCK, APPLE, RED);
    }
    Table other = Table.of(STOCK.name(), Table.Layout.LARGE);
    try (EmbeddedStore store = EmbeddedStore.open(folder);
        Snapshot now = store.snapshot()) {
      assertThatThrownBy(() -> now.get(other, APPLE)).hasMessageContaining("layout SMALL");
      assertThatThrownBy(() -> now.scan(other, KeyRange.ALL, 1)).hasMessageContaining("layout");
      assertThat(now.get(STOCK, APPLE)).isEqualTo(RED);
    }
  }
}
