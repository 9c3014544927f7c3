package io.tidemark.store.app;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.sequence.Leader;
import io.tidemark.store.window.WindowLimits;
import org.junit.jupiter.api.Test;

class RemovalTest {
  private final Leader leader = new Leader(WindowLimits.defaults(), new Activation());

  private Outcome execute(Operation operation) {
    return leader.execute(Request.of(Leader.ADMIN, operation)).outcome;
  }

  @Test
  void anApplicationThatWasDeployedCanBeRemovedWhateverItsName() {
    var removal =
        new Operation.Call(
            Activation.REMOVE, Json.write(new Activation.OfApplication("Box Office")));
    assertThat(execute(removal)).isInstanceOf(Outcome.Refused.class);

    var _ =
        execute(
            new Operation.Inline(
                tx ->
                    tx.put(
                        Deployment.TABLE, Bytes.utf8("Box Office"), Json.write(Deployment.NEW))));

    assertThat(execute(removal)).isInstanceOf(Outcome.Applied.class);
  }
}
