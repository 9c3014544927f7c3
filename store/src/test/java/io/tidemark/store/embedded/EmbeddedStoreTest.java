package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedStoreTest {
  private static final Index BY_COLOUR = Index.of("colour", (_, value) -> value);
  private static final Table FRUIT = Table.of("fruit", Table.Layout.LARGE).withIndex(BY_COLOUR);
  private static final Table STOCK = Table.of("stock", Table.Layout.SMALL);
  private static final Bytes APPLE = Bytes.utf8("apple");
  private static final Bytes RED = Bytes.utf8("red");
  private static final Bytes GREEN = Bytes.utf8("green");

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
  void aTableThatGainsAnIndexOrChangesItsLayoutIsRefused() {
    Table bare = Table.of(FRUIT.name(), FRUIT.layout());
    try (EmbeddedStore store = EmbeddedStore.open(folder, bare)) {
      store.put(bare, APPLE, RED);
    }
    for (Table changed : List.of(FRUIT, Table.of(FRUIT.name(), Table.Layout.APPEND))) {
      assertThatThrownBy(() -> EmbeddedStore.open(folder, changed))
          .hasMessageContaining("another layout or other indexes");
    }
    try (EmbeddedStore store = EmbeddedStore.open(folder, bare)) {
      assertThat(store.get(bare, APPLE)).isEqualTo(RED);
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
  void anUndeclaredIndexAndAClosedStoreAreClearErrors() {
    EmbeddedStore store = EmbeddedStore.inMemory();
    assertThatThrownBy(() -> store.put(FRUIT, APPLE, RED)).hasMessageContaining("declares");
    store.close();
    assertThatThrownBy(() -> store.get(STOCK, APPLE)).hasMessage("the store is closed");
  }
}
