package io.tidemark.consensus.contact;

import io.tidemark.consensus.host.Timing;

/** Whether this member's disk and its host's store keep up with its log. */
public final class Health {
  private final Timing timing;
  private final LagTimer disk;
  private final LagTimer store;

  private long applied;
  private boolean storeStuck;
  private boolean stalled;
  private long storeLag;
  private boolean stopping;

  public Health(Timing timing) {
    this.timing = timing;
    disk = new LagTimer(timing.heartbeat());
    store = new LagTimer(timing.heartbeat());
  }

  public void onApplied(long seqno, boolean stuck) {
    applied = seqno;
    storeStuck = stuck;
  }

  public void update(long durable, long last, long now) {
    disk.update(durable, last, now);
    store.update(applied, last, now);
    stalled = storeStuck || disk.behindFor(now) > timing.diskStall();
    storeLag = store.behindFor(now);
  }

  public void onStopping() {
    stopping = true;
  }

  /** Whether its process is about to end, or to open its storage again. */
  public boolean stopping() {
    return stopping;
  }

  /** How much of the log the host has applied. */
  public long applied() {
    return applied;
  }

  /** Whether its log or its store has stopped taking writes, as on a hung or full disk. */
  public boolean stalled() {
    return stalled;
  }

  /** Whether clients would have to wait if this member were elected now. */
  boolean unfitToLead() {
    return stalled || storeLag > timing.lease();
  }

  /** Whether a leader should give way: it can run nothing until it has applied its whole log. */
  public boolean holdsUpWrites() {
    return stalled || storeLag > timing.diskStall();
  }
}
