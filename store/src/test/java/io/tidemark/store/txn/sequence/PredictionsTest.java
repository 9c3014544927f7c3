package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.WindowLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Calls that run again in a row get the outcomes that they would get one after the other. */
class PredictionsTest {
  private static final Table DAY = Table.settings("day");
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);
  private static final Bytes BUSY = Bytes.utf8("busy");
  private static final Bytes OTHER = Bytes.utf8("other");

  private final Leader leader =
      new Leader(WindowLimits.defaults(), new Leader.App("app", List.of(DAY, ROWS), List.of()));

  @Test
  void aCallNeverSeesARowWithoutTheSettingThatWasWrittenWithIt() {
    List<Boolean> agreed = new ArrayList<>();
    List<Reply> replies =
        loseARace(
            List.of(
                PredictionsTest::writeBoth,
                tx -> agreed.add(Objects.equals(tx.get(DAY, OTHER), tx.get(ROWS, OTHER))),
                PredictionsTest::requireBoth));
    leader.finishReruns();

    assertThat(agreed).containsOnly(true);
    assertThat(replies).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
  }

  @Test
  void aRefusalDoesNotOutliveTheSettingThatItRead() {
    List<Reply> replies =
        loseARace(List.of(tx -> tx.put(ROWS, OTHER, OTHER), PredictionsTest::requireBoth));

    overtakeTheRerun(PredictionsTest::writeBoth);

    assertThat(replies).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
  }

  @Test
  void anAddIsNotRefusedForAValueThatWasNeverWritten() {
    Bytes flag = Bytes.utf8("flag");
    List<Reply> replies =
        loseARace(
            List.of(
                tx -> tx.put(ROWS, OTHER, tx.get(ROWS, flag) == null ? OTHER : Bytes.ofLong(1)),
                tx -> tx.add(ROWS, OTHER, 1, Bound.NONE)));

    overtakeTheRerun(tx -> tx.put(ROWS, flag, flag));

    assertThat(replies).allMatch(reply -> reply.outcome instanceof Outcome.Applied);
  }

  @Test
  void theHashOfARowIsThatOfItsRealVersion() {
    loseARace(
        List.of(
            tx -> tx.put(ROWS, BUSY, OTHER),
            tx ->
                tx.put(
                    ROWS, OTHER, Bytes.ofLong(tx.scan(ROWS, KeyRange.only(BUSY), 1).hashCode()))));
    leader.finishReruns();

    try (Snapshot head = leader.store.snapshot()) {
      assertThat(head.get(ROWS, OTHER).asLong())
          .isEqualTo(head.scan(ROWS, KeyRange.only(BUSY), 1).hashCode());
    }
  }

  private static void writeBoth(Transaction tx) {
    tx.put(DAY, OTHER, OTHER);
    tx.put(ROWS, OTHER, OTHER);
  }

  private static void requireBoth(Transaction tx) {
    if (!Objects.equals(tx.get(DAY, OTHER), tx.get(ROWS, OTHER))) {
      throw TidemarkException.badRequest("half of a transaction");
    }
  }

  private List<Reply> loseARace(List<Consumer<Transaction>> bodies) {
    Consumer<Transaction> read = tx -> tx.get(ROWS, BUSY);
    var runs =
        bodies.stream()
            .map(body -> leader.prepare(new Operation.Inline(read.andThen(body))))
            .toList();
    leader.execute(new Operation.Inline(tx -> tx.put(ROWS, BUSY, BUSY)));
    leader.sequencer.submitAll(runs);
    leader.sequencer.flush(leader.nanos);
    assertThat(leader.reruns.getFirst().calls()).hasSameSizeAs(bodies);
    return runs.stream().map(Prepared::token).toList();
  }

  /** Makes a write after the rerun has run, and its reservation has lapsed. */
  private void overtakeTheRerun(Consumer<Transaction> write) {
    Rerun<Reply> rerun = leader.reruns.removeFirst();
    rerun.run();
    leader.nanos += 2 * RerunLimits.LAPSE_NANOS;
    leader.sequencer.flush(leader.nanos);
    assertThat(leader.submit(leader.prepare(new Operation.Inline(write))).outcome).isNotNull();
    leader.sequencer.resume(rerun);
    leader.finishReruns();
  }
}
