package io.tidemark.server.front.admission;

import java.time.Duration;

/** An account with no more than reads need, and its thread. */
public final class ReadingAccount implements AutoCloseable {
  private final FairPool pool = new FairPool("reader", 1, 0, Duration.ofMinutes(1));

  @SuppressWarnings("NullAway")
  public IdentityBudget account() {
    FairPool.Lane lane = pool.newLane();
    FairBudget.Share bytes = new FairBudget(1024).newShare();
    return new IdentityBudget(
        null,
        null,
        pool.newLane(),
        lane,
        lane,
        lane,
        lane,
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
