package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run with more scans than it may have ranges. */
class ManyRangesTest {
  private static final int SCANS = 3 * Limits.TRANSACTION_RANGES;
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);
  private static final Leader.App APP =
      new Leader.App(
          "rows",
          List.of(ROWS),
          List.of(
              new Procedure<>("count", Integer.class, ManyRangesTest::count),
              new Procedure<>(
                  "put",
                  Long.class,
                  (tx, key) -> {
                    tx.put(ROWS, Bytes.ofLong(key), Bytes.EMPTY);
                    return key;
                  })));

  private final Leader leader = new Leader(new WindowLimits(100, 1 << 30, 2), APP);

  /** Scans this far from each even key, and counts the scans that find a row. */
  private static int count(Transaction tx, int width) {
    int found = 0;
    for (long from = 0; from < 2L * SCANS; from += 2) {
      var range = new KeyRange(Bytes.ofLong(from), Bytes.ofLong(from + width));
      found += tx.scan(ROWS, range, 1).size();
    }
    return found;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2001, 3001, 2 * SCANS - 1})
  void overlappingScansCountAsOneRangeAndStillLoseARace(long key) {
    var early = leader.prepare(call("count", 3));
    leader.execute(call("put", key));
    Leader.Reply reply = leader.submit(early);
    leader.finishReruns();
    assertThat(reply.applied().result().json().asUtf8()).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void separateScansAreRefused(int width) {
    assertThat(leader.execute(call("count", width)).outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.TOO_LARGE));
  }
}
