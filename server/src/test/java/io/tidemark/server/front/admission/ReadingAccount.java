package io.tidemark.server.front.admission;

import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.flow.QueuedWrites;
import io.tidemark.server.config.HeapBudgets;
import java.time.Duration;

/**
 * An account with no more than reads and reservations need, on the smallest node, and its thread.
 */
public final class ReadingAccount implements AutoCloseable {
  private final FairPool pool = new FairPool("reader", 1, 0, Duration.ofMinutes(1));

  private record NoWrites(
      long queuedBytes, boolean isLate, boolean isOverloaded, boolean isCatchingUp)
      implements QueuedWrites {}

  @SuppressWarnings("NullAway")
  public IdentityBudget account() {
    FairPool.Lane lane = pool.newLane();
    FairBudget.Share bytes = new FairBudget(new HeapBudgets(512 << 20).writeBytes()).newShare();
    return new IdentityBudget(
        new GateCounts(),
        new NoWrites(0, false, false, false),
        pool.newLane(),
        lane,
        lane,
        lane,
        lane,
        bytes,
        bytes,
        bytes,
        bytes,
        bytes,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  @Override
  public void close() {
    pool.close();
  }
}
