package io.tidemark.sim;

import io.tidemark.replica.time.LedgerClock;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;

/**
 * What a simulated node's ledger clock goes by. Nodes do not tell each other that clock here, so
 * only the log keeps their dates in order.
 */
record MachineClocks(Machine machine, Preparer preparer) implements LedgerClock.Sources {
  @Override
  public long millis() {
    return preparer.wallMillis();
  }

  @Override
  public Duration doubt() {
    return machine.clockDoubt();
  }

  @Override
  public long ownMillis() {
    return machine.wallClock().toEpochMilli();
  }

  @Override
  public long stamp() {
    return machine.clock();
  }
}
