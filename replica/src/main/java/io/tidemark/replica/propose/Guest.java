package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.message.Delegated;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.concurrent.Executor;

/** A {@link Delegated} request in the leader's proposer. Its outcome goes back through the core. */
record Guest(Delegated delegated, Executor core) implements Write {
  @Override
  public Request request() {
    return delegated.request();
  }

  @Override
  public Wait waitsFor() {
    return Wait.PENDING;
  }

  @Override
  public boolean leaderOnly() {
    return true;
  }

  @Override
  public boolean isBackedUp() {
    return delegated.backedUp().getAsBoolean();
  }

  @Override
  public void settled(Outcome.Applied outcome, TxStatus status) {
    throw new IllegalStateException("a delegated write ends with its ID");
  }

  @Override
  public void refused(TidemarkException reason) {
    answer(new Outcome.Refused(reason));
  }

  void answer(Outcome outcome) {
    core.execute(() -> delegated.answer().accept(outcome));
  }
}
