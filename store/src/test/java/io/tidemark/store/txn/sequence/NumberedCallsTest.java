package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Result;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class NumberedCallsTest {
  private static final Table FUNDS = Table.of("funds", Table.Layout.SMALL);
  private static final Bound COVERED = Bound.atLeast(0, new Decline("poor"));

  @Test
  void aDeclineNeverNamesACallThatWasUndone() {
    var debit =
        new Procedure<>(
            "debit",
            Long.class,
            (tx, amount) -> {
              tx.add(FUNDS, Bytes.EMPTY, -amount, COVERED);
              return null;
            });
    var leader =
        new Leader(WindowLimits.defaults(), new Leader.App("app", List.of(FUNDS), List.of(debit)));

    var reply =
        leader.execute(
            new Operation.Inline(
                tx -> {
                  tx.beginCall(0);
                  var _ = tx.attempt("debit", 1L);
                  tx.beginCall(1);
                  var _ = tx.call("debit", 1L);
                }));

    assertThat(reply.applied().result()).isEqualTo(new Result.Declined("poor", Bytes.EMPTY, 1));
  }
}
