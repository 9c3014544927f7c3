package io.tidemark.store.txn.oracle;

import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who waits for whom after a lost race, so that nothing starves.
 *
 * <p>A loser is <em>deferred</em>: it joins one of the {@link OldWaitQueues}, and costs nothing
 * until its turn comes. It then reserves what it read while it runs again. A transaction that would
 * write a reserved key is <em>parked</em> until that rerun ends, unless its ticket is older. So the
 * oldest loser can only lose again by reading something new, and after a few such defeats it
 * reserves whole tables.
 *
 * <p>The next round of reruns leaves when the last has returned and those parked behind it have had
 * their turn. It does not wait for a rerun that is late, and the reservation of one that is very
 * late lapses, so a slow procedure holds up only those who share its keys, and only for a moment. A
 * call that is known to need longer may get one of the {@link OldLongHolds}.
 */
public final class OldReservations<T> {
  private static final int DEFEATS_BEFORE_TABLES = 3;
  private static final int BYTES_PER_WAITER = 256;
  private static final long LEAST_ROOM_BYTES = 1 << 20;

  private final Store store;
  private final boolean rationed;
  private final Consumer<OldPrepared<T>> turnAway;
  private final OldWaitQueues<T> lines = new OldWaitQueues<>(this::drawTicket);
  private final OldWoken<OldPrepared<T>> woken = new OldWoken<>();

  /**
   * Those whose reruns are away, oldest first. There are at most {@link OldRerunLimits#MAX_RERUNS}.
   */
  private final List<OldReservation<T>> out = new ArrayList<>();

  /** The heap that waiters may take: half as much as the window. */
  private final long roomBytes;

  private final OldLongHolds longHolds = new OldLongHolds();
  private long nowNanos;
  private long waitingBytes;
  private long nextNumber;

  public OldReservations(Store store, boolean rationed, Consumer<OldPrepared<T>> turnAway) {
    this.rationed = rationed;
    this.turnAway = turnAway;
    this.store = store;
    this.roomBytes = Math.max(LEAST_ROOM_BYTES, store.usage().limits().bytes() / 2);
  }

  public boolean isEmpty() {
    return out.isEmpty() && woken.isEmpty() && lines.isEmpty();
  }

  /** Whether a transaction that has not waited yet would be parked for writing the key. */
  boolean blocks(StoredKey key) {
    return holderOf(key, OldAttempt.NO_TICKET) != null;
  }

  /** Takes the transaction over if it would write a key that an older one has reserved. */
  public boolean parkIfBlocked(OldPrepared<T> prepared) {
    if (out.isEmpty()) {
      return false;
    }
    for (OldKeyAccess access : prepared.accesses) {
      OldReservation<T> holder =
          access.isWrite() ? holderOf(access.key, prepared.attempt.ticket) : null;
      if (holder != null) {
        if (admit(prepared, prepared.bytes(), holder.writers.size())) {
          drawTicket(prepared.attempt);
          holder.writers.add(prepared);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Defers a transaction, to run again.
   *
   * @param contested the key on which it lost, or null if its snapshot is too old or undone
   */
  public void lost(OldPrepared<T> prepared, @Nullable StoredKey contested) {
    OldAttempt<T> call = prepared.attempt;
    // A key that it had read before was lost to an older ticket or a lapse: tables would not help.
    if (call.defeats >= DEFEATS_BEFORE_TABLES
        && contested != null
        && !call.lockRequest().reads().contains(contested)) {
      call.tables = tablesRead(prepared);
    }
    OldLockRequest lockRequest = OldLockRequest.of(prepared, contested, call.tables);
    if (lockRequest.line() != null) {
      call.noteLoss(lockRequest.line());
    }
    if (admit(prepared, lockRequest.bytes(), lines.lengthOf(lockRequest.line()))) {
      if (!call.wasDeferred()) {
        call.place = nextNumber++;
        call.ticket = OldAttempt.NO_TICKET; // An old ticket is for the front of a line.
      }
      call.lockRequest = lockRequest;
      call.runNanos = prepared.runNanos;
      call.wrote = prepared.accesses.stream().anyMatch(OldKeyAccess::isWrite);
      lines.add(call);
    }
  }

  /** Puts a call that its rerun did not get to back at the front of its line. */
  public void notRun(OldAttempt<T> call) {
    charge(call, call.lockRequest().bytes());
    lines.add(call);
  }

  /** Ends the rerun's reservation, unless it has lapsed. */
  public void release(OldRerun<T> rerun) {
    if (out.remove(rerun.reservation)) {
      wakeAfter(rerun.reservation);
    }
  }

  /** Ends the reservations of reruns that have been away for too long. */
  public void lapse(long nowNanos) {
    this.nowNanos = nowNanos;
    for (int i = 0;
        i < out.size() && nowNanos - out.get(i).sentNanos > OldRerunLimits.LAPSE_NANOS; ) {
      OldReservation<T> late = out.get(i);
      // The window keeps every write since a reservation began, drained or not.
      boolean crowds = late.isLong() && store.window().bytesAbove(late.sentSeqno) > roomBytes;
      if (crowds || nowNanos - late.sentNanos > late.lapseNanos) {
        late.calls.getFirst().deniedLongHold |= crowds;
        wakeAfter(out.remove(i));
      } else {
        i++;
      }
    }
  }

  public boolean hasWoken() {
    return !woken.isEmpty();
  }

  /** The next parked transaction whose wait is over. */
  public OldPrepared<T> nextWoken() {
    OldPrepared<T> next = woken.remove();
    waitingBytes -= next.attempt.chargedBytes;
    return next;
  }

  /** The next round's reruns, if it is due. */
  public List<OldRerun<T>> send(long nowNanos) {
    if (lines.isEmpty() || hasWoken() || out.size() >= OldRerunLimits.MAX_RERUNS) {
      return List.of();
    }
    for (OldReservation<T> away : out) {
      if (!away.isSlow() && nowNanos - away.sentNanos <= OldRerunLimits.LATE_NANOS) {
        return List.of();
      }
    }
    List<OldRerun<T>> reruns = new ArrayList<>();
    for (OldReservation<T> reservation : lines.nextRound(out)) {
      reservation.calls.forEach(call -> waitingBytes -= call.chargedBytes);
      reservation.sentSeqno = store.head().seqno();
      reservation.sentNanos = nowNanos;
      lengthenIfSlow(reservation);
      out.add(reservation);
      reruns.add(new OldRerun<>(store, reservation));
    }
    holdFloor();
    return reruns;
  }

  /** Ends every reservation, and returns the attempts that are not away in a rerun. */
  public List<OldAttempt<T>> clear() {
    while (!out.isEmpty()) {
      wakeAfter(out.removeFirst());
    }
    List<OldAttempt<T>> waiting = lines.clear();
    while (hasWoken()) {
      waiting.add(nextWoken().attempt);
    }
    return waiting;
  }

  /** A client's call that only reads gets none: as a query it would need no reservation. */
  private void lengthenIfSlow(OldReservation<T> reservation) {
    OldAttempt<T> call = reservation.calls.getFirst();
    if (call.outlastsReservation()) {
      call.deniedLongHold =
          rationed
              && !(call.wrote
                  && longHolds.tryBegin(call.request.caller(), call.runNanos, nowNanos));
      if (!call.deniedLongHold) {
        reservation.lapseNanos = call.preparer.timeLimit().toNanos() + OldRerunLimits.LAPSE_NANOS;
      }
    }
  }

  private void wakeAfter(OldReservation<T> ended) {
    if (ended.isLong()) {
      OldAttempt<T> call = ended.calls.getFirst();
      longHolds.charge(call.request.caller(), nowNanos - ended.sentNanos - call.runNanos, nowNanos);
    }
    woken.add(ended.writers);
    lines.wake(ended.lines);
    ended.setAside.forEach(lines::add);
    holdFloor();
  }

  /**
   * Only newcomers are turned away. Long lines stop growing when half of the room is taken, which
   * leaves the rest for other keys.
   */
  private boolean admit(OldPrepared<T> prepared, long bytes, int ahead) {
    OldAttempt<T> attempt = prepared.attempt;
    boolean isNew = attempt.ticket == OldAttempt.NO_TICKET && !attempt.wasDeferred();
    if (isNew && waitingBytes >= (ahead < OldRerunLimits.MAX_CALLS ? roomBytes : roomBytes / 2)) {
      turnAway.accept(prepared);
      return false;
    }
    charge(attempt, bytes);
    return true;
  }

  private void charge(OldAttempt<T> attempt, long bytes) {
    attempt.chargedBytes = BYTES_PER_WAITER + bytes;
    waitingBytes += attempt.chargedBytes;
  }

  private static Set<Span> tablesRead(OldPrepared<?> prepared) {
    Set<Span> tables = new HashSet<>(prepared.attempt.tables);
    prepared.ranges.forEach(range -> tables.add(Span.of(range.space())));
    prepared.accesses.stream()
        .filter(OldKeyAccess::isRead)
        .forEach(read -> tables.add(Span.of(Space.ofKey(read.key.bytes()))));
    return tables;
  }

  /** A reservation that covers the key, and is older than the ticket. */
  private @Nullable OldReservation<T> holderOf(StoredKey key, long ticket) {
    for (int i = 0; i < out.size(); i++) {
      OldReservation<T> reservation = out.get(i);
      if (reservation.ticket < ticket && reservation.holds(key)) {
        return reservation;
      }
    }
    return null;
  }

  private void drawTicket(OldAttempt<T> attempt) {
    if (attempt.ticket == OldAttempt.NO_TICKET) {
      attempt.ticket = nextNumber++;
    }
  }

  /** A rerun must find the writes since its snapshot in the window when it comes back. */
  private void holdFloor() {
    store.window().holdFloorAt(out.isEmpty() ? Long.MAX_VALUE : out.getFirst().sentSeqno);
  }
}
