package io.tidemark.store.embedded;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.txn.TransactionOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rollback comes in the middle of a read, as it would from another thread. */
class RacingRollbackTest {
  private static final Table PLAIN = Table.of("plain", Table.Layout.LARGE);
  private static final Bytes KEY = Bytes.utf8("key");
  private static final Bytes KEPT = Bytes.utf8("kept");

  private final AtomicReference<Runnable> whileOpening = new AtomicReference<>(() -> {});
  private final EmbeddedStore store =
      EmbeddedStore.start(engine(), OwnCode.of(List.of()), TransactionOptions.DEFAULT);

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aCommittedVersionIsNotCalledUndone() {
    TxId kept = commitOneAndLeaveOnePending();
    whileOpening.set(store::rollback);
    try (Snapshot snapshot = store.snapshotAt(kept)) {
      assertThat(snapshot.get(PLAIN, KEY)).isEqualTo(KEPT);
    }
  }

  @Test
  void aGetReadsTheNewHead() {
    commitOneAndLeaveOnePending();
    whileOpening.set(store::rollback);
    assertThat(store.get(PLAIN, KEY)).isEqualTo(KEPT);
  }

  @Test
  void anUndoneVersionDoesNotShowTheOneThatTookItsNumber() {
    commitOneAndLeaveOnePending();
    TxId undone = store.put(PLAIN, KEY, Bytes.utf8("undone"));
    whileOpening.set(
        () -> {
          store.rollback();
          for (int i = 0; i < 5; i++) {
            store.put(PLAIN, KEY, Bytes.utf8("later"));
            store.commit();
          }
        });
    assertThatThrownBy(() -> store.snapshotAt(undone).close()).hasMessageContaining("not in this");
  }

  private TxId commitOneAndLeaveOnePending() {
    TxId kept = store.put(PLAIN, KEY, KEPT);
    store.commit();
    store.put(PLAIN, KEY, Bytes.utf8("pending"));
    return kept;
  }

  private Engine engine() {
    Engine real = new MemoryEngine();
    return Reflection.newProxy(
        Engine.class,
        (_, method, arguments) ->
            method.getName().equals("view")
                ? watched(real.view())
                : method.invoke(real, arguments));
  }

  private View watched(View real) {
    return Reflection.newProxy(
        View.class,
        (_, method, arguments) -> {
          if (method.getName().equals("position")) {
            requireNonNull(whileOpening.getAndSet(() -> {})).run();
          }
          return method.invoke(real, arguments);
        });
  }
}
