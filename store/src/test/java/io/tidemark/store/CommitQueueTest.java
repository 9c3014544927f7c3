package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitQueueTest {
  private final CommitQueue queue =
      new CommitQueue(10, after -> List.of(batch(after + 1), batch(after + 2)));

  private static TxBatch batch(long seqno) {
    return TxBatch.empty(new TxId(1, seqno));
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
