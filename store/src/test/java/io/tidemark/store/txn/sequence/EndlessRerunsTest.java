package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call whose runs, of 100 ms each, are overtaken by a deadline that they test. */
class EndlessRerunsTest {
  private static final Table ROWS = Table.of("rows", Table.Layout.SMALL);
  private static final Bytes DONE = Bytes.utf8("done");

  private int runs;
  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app", List.of(ROWS), List.of(new Procedure<>("work", Integer.class, this::work))));

  private Object work(Transaction tx, int losses) {
    boolean isLate = runs++ < losses && tx.hasPassed(tx.now().plusMillis(50));
    leader.millis += 100;
    leader.nanos += 100_000_000;
    tx.put(ROWS, DONE, DONE);
    return isLate;
  }

  @Test
  void itIsRefusedOnceItHasLostForTheTimeLimit() {
    assertThat(leader.execute(Leader.call("work", 1000)).outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.error().code()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(runs).isBetween(50, 60);
    assertThat(leader.get(ROWS, DONE)).isNull();
    assertThat(leader.sequencer.waitingForKeys()).isZero();
  }

  @Test
  void itCommitsIfItGetsThroughBeforeThen() {
    assertThat(leader.execute(Leader.call("work", 30)).outcome).isInstanceOf(Outcome.Applied.class);
    assertThat(runs).isEqualTo(31);
  }
}
