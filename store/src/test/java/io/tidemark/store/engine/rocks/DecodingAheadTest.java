package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** A backlog of several pieces is decoded one piece ahead, which a failure must not confuse. */
class DecodingAheadTest {
  @TempDir Path folder;
  private final List<TxBatch> backlog = new ArrayList<>();
  private final AtomicReference<LongSupplier> freeBytes = new AtomicReference<>(() -> 1L << 40);

  DecodingAheadTest() {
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
  void aShorterBacklogAfterAFullDiskDoesNotGetThePieceThatWasDecodedBefore() {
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

  @Test
  void aMalformedBatchInALaterPieceIsAFormatError() {
    backlog.add(new TxBatch(1, 61, 1, new byte[] {9, 0, 0}));
    try (RocksEngine engine = open()) {
      assertThatThrownBy(() -> engine.apply(backlog)).isInstanceOf(FormatException.class);
    }
  }
}
