package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.history.History;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFeedTest {
  private static final Space PAYMENTS = new Space(Family.RECORD, "payments");

  /** A smaller engine cuts a backlog into pieces that are too small for the second thread. */
  private static final EngineOptions ROOMY = EngineOptions.DEFAULT.withMemoryBytes(512 << 20);

  @Test
  void aBacklogThatTwoThreadsAppendHasEveryRowOnceItIsApplied(@TempDir Path folder) {
    List<TxBatch> backlog = payments(30_000);
    try (Rig rig = new Rig(folder, ROOMY)) {
      rig.model.apply(backlog);
      var expected = new History(rig.model).digest(rig.model.position());

      rig.engine.apply(backlog);

      assertThat(new History(rig.engine).digest(rig.model.position())).isEqualTo(expected);
      assertThat(Thread.getAllStackTraces().keySet())
          .anyMatch(thread -> thread.getName().startsWith("drain-record"));
      rig.restart();
      assertThat(new History(rig.engine).digest(rig.model.position())).isEqualTo(expected);
    }
  }

  private static List<TxBatch> payments(int count) {
    var random = new Random(1);
    var writer = new BatchWriter();
    List<TxBatch> batches = new ArrayList<>();
    for (int seqno = 1; seqno <= count; seqno++) {
      byte[] message = new byte[1000];
      random.nextBytes(message);
      writer.beginDated(1, seqno, 0, false);
      writer.insert(
          PAYMENTS.key(RecordKey.of(Bytes.utf8("bank-" + seqno % 7 + "/"), seqno, 0)), message);
      writer.endTransaction();
      batches.add(writer.seal());
    }
    return batches;
  }
}
