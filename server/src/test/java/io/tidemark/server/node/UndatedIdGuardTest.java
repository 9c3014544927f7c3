package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.sequence.Sequencer;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * On a disk that undated request IDs are about to fill, only the largest holder's new ones are
 * refused.
 */
class UndatedIdGuardTest implements Sequencer.Output<Boolean> {
  private static final Operation NOTHING = new Operation.Commit(List.of(), List.of(), List.of());

  private RocksEngine engine;
  private Store store;
  private Sequencer<Boolean> sequencer;
  private Preparer preparer;
  private UndatedIdGuard guard;
  private long freeBytes;
  private long otherBytes;
  private Outcome last;

  @BeforeEach
  void storeManyIdsOfOneBank(@TempDir Path folder) {
    engine =
        RocksEngine.open(
            folder, EngineOptions.DEFAULT.withMemoryBytes(EngineOptions.LEAST_MEMORY_BYTES));
    store = new Store(engine, WindowLimits.defaults());
    sequencer = new Sequencer<>(store, 1, this);
    guard =
        new UndatedIdGuard(
            engine,
            () -> freeBytes,
            () -> engine.stats().undatedIdBytes() + otherBytes + freeBytes);
    preparer =
        new Preparer(
            Catalog.of(List.of()),
            TransactionOptions.DEFAULT.withUndatedIdsRefusedTo(guard::refuses));
    for (int i = 0; i < 60_000; i++) {
      var _ = send("large", "id-" + i, NOTHING);
    }
    while (store.drain()) {
      // More is waiting.
    }
    engine.flush();
  }

  @AfterEach
  void close() {
    engine.close();
  }

  @Test
  void resendsCancelsDatedIdsAndSmallHoldersAreStillAnswered() {
    long idBytes = engine.stats().undatedIdBytes();
    checkWith(idBytes / 2);
    assertThat(send("large", "early", NOTHING)).isInstanceOf(Outcome.Applied.class);

    checkWith(idBytes / 20);
    assertThat(send("large", "new", NOTHING))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error()).hasMessageContaining("no room"));
    assertThat(((Outcome.Applied) send("large", "id-7", NOTHING)).duplicate()).isTrue();
    assertThat(
            List.of(
                send("large", "cancelled", new Operation.Cancel()),
                send("large", "2200-01-01/new", NOTHING),
                send("small", "new", NOTHING)))
        .allMatch(Outcome.Applied.class::isInstance);

    checkWith(idBytes);
    assertThat(((Outcome.Applied) send("large", "new", NOTHING)).duplicate()).isFalse();
  }

  @Test
  void nobodyIsRefusedOnADiskThatOtherDataHasFilled() {
    otherBytes = 4 * engine.stats().undatedIdBytes();
    checkWith(0);

    assertThat(send("large", "new", NOTHING)).isInstanceOf(Outcome.Applied.class);
  }

  private void checkWith(long free) {
    freeBytes = free;
    var _ = guard.check();
  }

  private Outcome send(String bank, String id, Operation operation) {
    var request = new Request(new Principal(bank, Role.MEMBER), Bytes.utf8(id), 0, operation);
    try (Snapshot snapshot = store.snapshot()) {
      sequencer.submit(preparer.prepare(snapshot, request, true));
    }
    sequencer.flush(0);
    store.commit(store.head());
    return last;
  }

  @Override
  public void append(TxBatch batch) {}

  @Override
  public void outcome(Boolean token, Outcome outcome) {
    last = outcome;
  }

  @Override
  public void rerun(Rerun<Boolean> rerun) {
    throw new AssertionError("nothing races here");
  }
}
