package io.tidemark.store.txn.time;

/**
 * The time by which a sequencer judges whether a run is too late: its node's wall clock, or the
 * time of a transaction in its log if that is later. So once one transaction has found a deadline
 * passed, none after it finds otherwise, though they ran on nodes whose clocks differ.
 */
public final class SequencerTime {
  /** How far a run's time may be from the leader's. */
  public static final long TOLERANCE_MILLIS = 2000;

  private long millis;
  private long wallMillis;

  public long millis() {
    return millis;
  }

  /** The last reading of the wall clock. */
  public long wallMillis() {
    return wallMillis;
  }

  /** Takes a reading of the wall clock, and follows a clock that was set back. */
  public void read(long wallMillis) {
    this.wallMillis = wallMillis;
    millis = millis > wallMillis + TOLERANCE_MILLIS ? wallMillis : Math.max(millis, wallMillis);
  }

  public void sequenced(long runMillis) {
    millis = Math.max(millis, runMillis);
  }
}
