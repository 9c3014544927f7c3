package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Other threads read for a long rerun, which must change none of its results. */
class ReadAheadTest {
  private static final Table ROWS = Table.of("app.rows", Table.Layout.SMALL);
  private static final Bytes TOTAL = Bytes.utf8("total");
  private static final int CALLS = 40;
  private static final int KEYS_EACH = 10;

  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app",
              List.of(ROWS),
              List.of(
                  new Procedure<>("fill", Integer.class, ReadAheadTest::fill),
                  new Procedure<>("sum", Integer.class, ReadAheadTest::sum))));

  /** Sets the even keys to one, and leaves the odd ones absent. */
  private static Object fill(Transaction tx, int keys) {
    for (int key = 0; key < keys; key += 2) {
      tx.put(ROWS, Bytes.ofLong(key), Bytes.ofLong(1));
    }
    tx.put(ROWS, TOTAL, Bytes.ofLong(0));
    return keys;
  }

  /** Adds ten quiet keys to the one busy total. */
  private static Object sum(Transaction tx, int call) {
    long total = tx.get(ROWS, TOTAL).asLong();
    for (long i = 0; i < KEYS_EACH; i++) {
      Bytes value = tx.get(ROWS, Bytes.ofLong((long) call * KEYS_EACH + i));
      total += value == null ? 0 : value.asLong();
    }
    tx.put(ROWS, TOTAL, Bytes.ofLong(total));
    return total;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowOfCallsGetsThroughWhetherItsHelpersComeFirstOrAfterItsEnd(boolean helpersComeFirst) {
    leader.execute(Leader.call("fill", CALLS * KEYS_EACH));
    var runs = IntStream.range(0, CALLS).mapToObj(i -> leader.prepare(Leader.call("sum", i)));
    leader.sequencer.submitAll(runs.toList());
    leader.sequencer.flush(0);
    leader.store.commit(leader.store.head());
    while (leader.store.drain()) {}
    List<Runnable> helpers = new ArrayList<>();
    Executor threads =
        helper -> {
          helpers.add(helper);
          if (helpersComeFirst) {
            helper.run();
          }
        };

    Rerun<Leader.Reply> row = leader.reruns.removeFirst();
    row.run(threads);
    helpers.forEach(Runnable::run);
    leader.sequencer.resume(row);
    leader.sequencer.flush(0);

    assertThat(helpers).hasSize(3);
    assertThat(leader.reruns).isEmpty();
    assertThat(leader.get(ROWS, TOTAL).asLong()).isEqualTo(CALLS * KEYS_EACH / 2);
  }
}
