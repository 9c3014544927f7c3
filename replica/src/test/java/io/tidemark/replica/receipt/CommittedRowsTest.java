package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommittedRowsTest {
  private static final Space NOTES = new Space(Family.APPEND, "notes");
  private static final Space OTHERS = new Space(Family.APPEND, "others");

  private record OneEntry(TxId base, TxBatch batch) implements LogReader {
    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      if (seqno < base.seqno()) {
        throw TidemarkException.unavailable("the archive does not answer");
      }
      return List.of(
          new LogEntry(
              batch.term(),
              batch.firstSeqno(),
              batch.count(),
              LogEntry.Kind.DATA,
              batch.payload()));
    }

    @Override
    public LogPosition positionAt(long seqno) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void onlyItsOwnEntryShowsThatATransactionPutNoRowInATable() {
    var batch = new BatchWriter();
    batch.begin(1, 5, 0);
    for (Space written : List.of(OTHERS, NOTES, OTHERS)) {
      batch.write(written.key(Bytes.ofLong(batch.count())), new byte[] {1});
      batch.endTransaction();
    }
    var log = new OneEntry(new TxId(1, 4), batch.seal());
    var rows = new CommittedRows(new MemoryEngine(), log, TermHistory.EMPTY);

    assertThat(
            LongStream.rangeClosed(4, 8).filter(at -> rows.mayHaveWritten(new TxId(1, at), NOTES)))
        .containsExactly(4L, 6L, 8L);
    assertThat(rows.mayHaveWritten(new TxId(2, 5), NOTES)).as("under a deposed entry").isTrue();
  }
}
