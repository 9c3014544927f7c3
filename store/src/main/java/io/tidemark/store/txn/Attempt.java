package io.tidemark.store.txn;

import io.tidemark.store.watch.CallMonitor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One attempt at a request, through however many runs it takes. */
final class Attempt<T> {
  static final long NO_TICKET = Long.MAX_VALUE;

  final Preparer preparer;
  final Request request;
  final T token;

  /** The time of its latest run. */
  long millis;

  /** How far that may be off. It never shrinks, as the time is never set back. */
  final Duration clockDoubt;

  /**
   * Drawn when it is parked or reaches the front of its line. The lower ticket has right of way.
   */
  long ticket = NO_TICKET;

  /** What its last lost run read and wrote. Null until it is deferred. */
  @Nullable Claim claim;

  /** The line that it waits in, or last did. */
  @Nullable Line<T> line;

  /** Orders it in that line. */
  long place;

  /** How many reruns it has waited for at the front of that line. */
  int waits;

  /** How long its last run took. */
  long runNanos;

  /** Whether that run wrote anything. */
  boolean wrote;

  /** Whether it needed one of the {@link LongHolds}, and got none or had it taken away. */
  boolean deniedLongHold;

  /** How often it lost although all ahead of it in its rerun got through. */
  int defeats;

  /** Whole tables that it reserves, because reserving the keys that it read was not enough. */
  Set<Span> tables = Set.of();

  /** Whether it runs on a follower, as a head start. */
  boolean isEarly;

  /** Whether a run counted on a date that the ledger's time had not reached. */
  boolean isAheadOfDates;

  /** Whether its caller is a thread of this process. */
  boolean isEmbedded;

  /** The heap that it is charged with while it waits. */
  long chargedBytes;

  Attempt(Preparer preparer, Request request, T token, long millis) {
    this.preparer = preparer;
    this.request = request;
    this.token = token;
    this.millis = millis;
    this.clockDoubt = preparer.wallClockDoubt();
  }

  /** Makes its next run no earlier than this. */
  void moveOnTo(long laterMillis) {
    millis = Math.max(millis, laterMillis);
  }

  /** Has it counted among the losses on a key. */
  void noteLoss(StoredKey key) {
    CallMonitor monitor = preparer.monitor();
    if (monitor != null) {
      monitor
          .hotKeys()
          .lost(
              key,
              request.operation() instanceof Operation.Call call ? call.procedure() : "commit");
    }
  }

  /** Whether its last run took so long that it should share a rerun with nobody. */
  boolean isSlow() {
    return runNanos > RerunLimits.LATE_NANOS;
  }

  /** Whether its last run took longer than an ordinary reservation lasts. */
  boolean outlastsReservation() {
    return runNanos > RerunLimits.LAPSE_NANOS;
  }

  boolean wasDeferred() {
    return claim != null;
  }

  Claim claim() {
    return Objects.requireNonNull(claim);
  }
}
