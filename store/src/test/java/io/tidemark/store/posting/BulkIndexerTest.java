package io.tidemark.store.posting;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.data.batch.BatchWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BulkIndexerTest {
  private static final Table FEES = Table.of("fees", Table.Layout.RECORD);
  private static final Bytes ACCOUNT = Bytes.utf8("account");

  /** Takes forty rows at most, and reads them only when their postings are asked for. */
  private static final class Fees implements InBulk.Indexer {
    private int calls;

    @Override
    public int version() {
      return 1;
    }

    @Override
    public List<@Nullable Consumer<Postings>> forFirstOf(List<Input> rows) {
      calls++;
      List<@Nullable Consumer<Postings>> results = new ArrayList<>();
      for (Input row : rows.subList(0, Math.min(40, rows.size()))) {
        results.add(postings -> postings.list(ACCOUNT, row.value().byteAt(0)));
      }
      return results;
    }
  }

  @Test
  void anIndexerOnAnotherThreadGetsABatchInFewCallsAndEachRowItsOwnPostings() {
    var writer = new BatchWriter();
    writer.begin(1, 1, 0);
    for (int seqno = 1; seqno <= 100; seqno++) {
      writer.insert(storedKey(seqno), new byte[] {(byte) seqno});
      writer.endTransaction();
    }
    var indexer = new Fees();
    var run = new OpenRun(0, indexer);

    run.addAll(AppendFinder.rowsOf(writer.seal()), 0, new RecordTables(List.of(FEES)));

    assertPostingsOfAHundredRows(run);
    assertThat(indexer.calls).isEqualTo(3);
  }

  @Test
  void aRebuildFromTheStateCallsItSeldomTooAndEndsAtTheLastRowOfTheLastTerm() {
    var indexer = new Fees();
    var run = new OpenRun(0, indexer);

    for (int seqno = 1; seqno <= 100; seqno++) {
      var row = new Versioned(seqno <= 80 ? 1 : 2, seqno, new byte[] {(byte) seqno});
      run.addStored(storedKey(seqno), row, new RecordTables(List.of(FEES)));
    }

    assertPostingsOfAHundredRows(run);
    assertThat(indexer.calls).isLessThan(10);
    assertThat(run.anchor())
        .usingRecursiveComparison()
        .isEqualTo(Anchor.of(storedKey(100), 2, new byte[] {100}));
  }

  private static byte[] storedKey(long seqno) {
    return Space.of(FEES).key(RecordKey.of(ACCOUNT, seqno, 0));
  }

  private static void assertPostingsOfAHundredRows(OpenRun run) {
    run.mark();
    List<Long> amounts = new ArrayList<>();
    run.offerAfter(
        ACCOUNT.array(),
        0,
        each -> each.amount() == each.place().seqno() && amounts.add(each.amount()));
    assertThat(amounts).isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
  }
}
