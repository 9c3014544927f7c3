package io.tidemark.store.txn.execute;

import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Request;
import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One attempt at a request, through however many runs it takes. */
public final class Attempt<T> {
  public static final long NO_TICKET = Long.MAX_VALUE;

  /** Well beyond those after which a call reserves whole tables. */
  private static final int MOST_DEFEATS = 8;

  public final Preparer preparer;
  public final Request request;
  public final T token;

  /** The time of its latest run. */
  long millis;

  /** How far that may be off. It never shrinks, as the time is never set back. */
  final Duration clockDoubt;

  /**
   * Drawn when it is parked or reaches the front of its line. The lower ticket has right of way.
   */
  public long ticket = NO_TICKET;

  /** What its last lost run read and wrote. Null until it is deferred. */
  public @Nullable LockRequest lockRequest;

  /** The line that it waits in, or last did. */
  public @Nullable WaitQueue<T> line;

  /** Orders it in that line. */
  public long place;

  /** How many reruns it has waited for at the front of that line. */
  public int waits;

  /** How long its next run is expected to take. */
  public long runNanos;

  /** Whether its last run wrote anything. */
  public boolean wrote;

  /**
   * Whether it needed one of the {@link io.tidemark.store.txn.contention.LongHolds}, and got none
   * or had it taken away.
   */
  public boolean deniedLongHold;

  /** How often it lost although all ahead of it in its rerun got through. */
  public int defeats;

  private long firstDefeatNanos;

  /** Whole tables that it reserves, because reserving the keys that it read was not enough. */
  public Set<Span> tables = Set.of();

  /** Whether it runs on a follower, as a head start. */
  boolean isEarly;

  /** Whether a run counted on a date that the ledger's time had not reached. */
  public boolean isAheadOfDates;

  /** Whether its caller is a thread of this process. */
  public boolean isEmbedded;

  /** The heap that it is charged with while it waits. */
  public long chargedBytes;

  Attempt(Preparer preparer, Request request, T token, long millis) {
    this.preparer = preparer;
    this.request = request;
    this.token = token;
    this.millis = millis;
    this.clockDoubt = preparer.wallClockDoubt();
  }

  /** Makes its next run no earlier than this. */
  public void moveOnTo(long laterMillis) {
    millis = Math.max(millis, laterMillis);
  }

  /** Has it counted among the losses on a key. */
  public void noteLoss(StoredKey key) {
    CallMonitor monitor = preparer.monitor();
    if (monitor != null) {
      monitor
          .hotKeys()
          .lost(
              key,
              request.operation() instanceof Operation.Call call ? call.procedure() : "commit");
    }
  }

  /**
   * Call it at each loss. Says whether it has lost so often and for so long that no reservation
   * seems to help, as when deadlines pass or settings change during every run.
   */
  public boolean keepsLosing() {
    long nowNanos = preparer.runningNanos();
    if (defeats <= 1) {
      firstDefeatNanos = nowNanos;
    }
    return defeats >= MOST_DEFEATS && nowNanos - firstDefeatNanos > preparer.timeLimit().toNanos();
  }

  /** Whether it takes so long that it should share a rerun with nobody. */
  public boolean isSlow() {
    return runNanos > RerunLimits.LATE_NANOS;
  }

  /** Whether its last run took longer than an ordinary reservation lasts. */
  public boolean outlastsReservation() {
    return runNanos > RerunLimits.LAPSE_NANOS;
  }

  public boolean wasDeferred() {
    return lockRequest != null;
  }

  public LockRequest lockRequest() {
    return Objects.requireNonNull(lockRequest);
  }
}
