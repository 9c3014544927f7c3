package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.data.batch.BatchWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitQueueTest {
  private final CommitQueue queue =
      new CommitQueue(10, after -> List.of(batch(after + 1), batch(after + 2)), true);

  private static TxBatch batch(long seqno) {
    return TxBatch.empty(new TxId(1, seqno));
  }

  @Test
  void largeValuesDoNotCrowdOutAppendedRows() {
    var payments = new Space(Family.RECORD, "payments");
    for (int seqno = 11; seqno <= 110; seqno++) {
      var writer = new BatchWriter();
      writer.begin(1, seqno, 0);
      writer.write(new Space(Family.LARGE, "details").key(Bytes.utf8("k")), new byte[500_000]);
      writer.insert(payments.key(RecordKey.of(Bytes.utf8("bank"), seqno, 0)), new byte[8]);
      writer.endTransaction();
      queue.add(writer.seal());
    }

    assertThat(queue.after(10))
        .hasSize(100)
        .allMatch(batch -> batch.payload().length == 0 && batch.loggedBytes() > 500_000)
        .allMatch(batch -> AppendFinder.rowsOf(batch).seqno(0) == batch.firstSeqno());
  }

  @Test
  void theLogIsBelievedOnlyForBatchesThatTheStoreItselfHasCommitted() {
    queue.add(batch(11));

    assertThat(queue.fromLog(9)).isEmpty();
    assertThat(queue.fromLog(10)).extracting(TxBatch::lastSeqno).containsExactly(11L);
  }

  @Test
  void theLogIsNotBelievedForTheTimeBeforeAStateWasReplaced() {
    queue.stateReplaced(20);
    queue.add(batch(21));
    assertThat(queue.fromLog(20)).isEmpty();

    queue.clear();
    assertThat(queue.fromLog(10)).isEmpty();
    assertThat(queue.fromLog(20)).extracting(TxBatch::lastSeqno).containsExactly(21L);
  }
}
