package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A machine with no idle core must not make the rows of reruns short. */
class RerunPaceTest {
  private static final Table COUNTERS = Table.of("counters", Table.Layout.SMALL);
  private static final Bytes HOT = Bytes.utf8("hot");
  private static final long MILLI = 1_000_000;
  private static final long QUICK_NANOS = 50_000;

  private final Leader leader =
      new Leader(
          new WindowLimits(1 << 20, 1 << 30, 1 << 10),
          new Leader.App(
              "pace",
              List.of(COUNTERS),
              List.of(new Procedure<>("increment", Long.class, this::increment))));

  private long runNanos;

  @Test
  void firstRunsThatLostTheirProcessorStillShareRows() {
    var _ = rerunsFor(500, QUICK_NANOS, QUICK_NANOS, 0);

    assertThat(rerunsFor(200, 20 * MILLI, QUICK_NANOS, 0)).isLessThan(10);
  }

  @Test
  void callsOfAProcedureThatIsSlowInItsRerunsTooGoAlone() {
    var _ = rerunsFor(500, 20 * MILLI, 20 * MILLI, 0);

    race(10, 20 * MILLI);

    assertThat(leader.reruns.getFirst().calls()).hasSize(1);
  }

  @Test
  void aVerySlowCallOfAQuickProcedureGoesAlone() {
    var _ = rerunsFor(500, QUICK_NANOS, QUICK_NANOS, 0);

    race(10, 100 * MILLI);

    assertThat(leader.reruns.getFirst().calls()).hasSize(1);
  }

  @Test
  void rowsGrowWhileThreadsWakeLateAndShrinkAgainAfterwards() {
    int usual = rerunsFor(4000, QUICK_NANOS, QUICK_NANOS, 0);

    assertThat(rerunsFor(4000, QUICK_NANOS, QUICK_NANOS, 3 * MILLI)).isLessThan(usual / 3);
    assertThat(rerunsFor(20_000, QUICK_NANOS, QUICK_NANOS, 0)).isGreaterThan(3 * usual);
  }

  /** Has so many calls race, and returns in how many reruns the losers got through. */
  private int rerunsFor(int calls, long firstRunNanos, long rerunNanos, long wakingNanos) {
    race(calls, firstRunNanos);
    runNanos = rerunNanos;
    int reruns = 0;
    for (; !leader.reruns.isEmpty(); reruns++) {
      Rerun<Reply> rerun = leader.reruns.removeFirst();
      leader.nanos += wakingNanos;
      rerun.run();
      leader.sequencer.resume(rerun);
      leader.sequencer.flush(leader.nanos);
    }
    return reruns;
  }

  private void race(int calls, long firstRunNanos) {
    runNanos = firstRunNanos;
    List<Prepared<Reply>> runs = new ArrayList<>();
    while (runs.size() < calls) {
      runs.add(leader.prepare(Leader.call("increment", 1)));
    }
    leader.sequencer.submitAll(runs);
    leader.sequencer.flush(leader.nanos);
  }

  private long increment(Transaction tx, long by) {
    leader.nanos += runNanos;
    Bytes value = tx.get(COUNTERS, HOT);
    long sum = by + (value == null ? 0 : value.asLong());
    tx.put(COUNTERS, HOT, Bytes.ofLong(sum));
    return sum;
  }
}
