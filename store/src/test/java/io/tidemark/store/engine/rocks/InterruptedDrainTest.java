package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.View;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.history.StateDigest;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain that fails leaves rows in the write buffer, which nobody may ever see. */
class InterruptedDrainTest {
  @TempDir Path folder;
  private final List<TxBatch> backlog = new ArrayList<>();
  private final AtomicReference<LongSupplier> freeBytes = new AtomicReference<>(() -> 1L << 40);

  InterruptedDrainTest() {
    var writer = new BatchWriter();
    for (int seqno = 1; seqno <= 60; seqno++) {
      writer.begin(1, seqno, 0);
      writer.write(Rig.key(Rig.SPACES.get(2), "k" + seqno % 23), new byte[100_000 + seqno]);
      writer.endTransaction();
      backlog.add(writer.seal());
    }
  }

  private RocksEngine open() {
    return new RocksEngine(
        new StateFolder(folder),
        Rig.SMALLEST,
        InstantSource.system(),
        () -> freeBytes.get().getAsLong(),
        Shortcut.ALL);
  }

  @Test
  void aShorterBacklogAfterAFullDiskGivesOnlyItsOwnWrites() {
    try (RocksEngine engine = open()) {
      freeBytes.set(() -> engine.position().seqno() > 0 ? 0 : 1L << 40);
      assertThatThrownBy(() -> engine.apply(backlog)).isInstanceOf(EngineException.class);
      freeBytes.set(() -> 1L << 40);
      int stoppedAt = (int) engine.position().seqno();
      assertThat(stoppedAt).isBetween(1, 30);

      var model = new MemoryEngine();
      for (List<TxBatch> next :
          List.of(
              backlog.subList(0, stoppedAt + 1), backlog.subList(stoppedAt + 1, backlog.size()))) {
        engine.apply(next);
        model.apply(next);
        try (View real = engine.view()) {
          assertThat(StateDigest.of(real)).isEqualTo(StateDigest.of(model.view()));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWritesOfAPieceThatFailedReachNoViewAndNoFile(boolean isBufferEmpty) {
    try (Rig rig = new Rig(folder, Rig.SMALLEST)) {
      TxId first = rig.put(Rig.BALANCES, "kept", "first");
      if (isBufferEmpty) {
        rig.engine.flush();
      }
      var writer = new BatchWriter();
      writer.begin(1, 2, 0);
      writer.write(Rig.key(Rig.BALANCES, "kept"), new byte[] {1});
      for (int i = 0; i < 1000; i++) {
        writer.write(Rig.key(Rig.BALANCES, "never" + i), new byte[] {1});
      }
      writer.endTransaction();
      byte[] cutShortInAWrite = {2, 0, 1};
      var failing = List.of(writer.seal(), new TxBatch(1, 3, 1, cutShortInAWrite));
      assertThatThrownBy(() -> rig.engine.apply(failing)).isInstanceOf(FormatException.class);

      TxId second = rig.put(Rig.BALANCES, "other", "second");

      for (int starts = 0; starts < 2; starts++, rig.restart()) {
        for (TxId version : List.of(first, second)) {
          assertThat(rig.read(version, Rig.BALANCES, "kept")).isEqualTo("first");
          assertThat(rig.read(version, Rig.BALANCES, "never0")).isNull();
        }
      }
    }
  }

  @Test
  void aMalformedBatchInALaterPieceIsAFormatError() {
    backlog.add(new TxBatch(1, 61, 1, new byte[] {9, 0, 0}));
    try (RocksEngine engine = open()) {
      assertThatThrownBy(() -> engine.apply(backlog)).isInstanceOf(FormatException.class);
    }
  }
}
