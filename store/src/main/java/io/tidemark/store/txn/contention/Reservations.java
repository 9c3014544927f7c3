package io.tidemark.store.txn.contention;

import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.LockRequest;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who waits for whom after a lost race, so that nothing starves.
 *
 * <p>A loser is <em>deferred</em>: it joins one of the {@link WaitQueues}, and costs nothing until
 * its turn comes. It then reserves what it read while it runs again. A transaction that would write
 * a reserved key is <em>parked</em> until that rerun ends, unless its ticket is older. So the
 * oldest loser can only lose again by reading something new, and after a few such defeats it
 * reserves whole tables.
 *
 * <p>The next round of reruns leaves when the last has returned and those parked behind it have had
 * their turn. It does not wait for a rerun that is late, and the reservation of one that is very
 * late lapses, so a slow procedure holds up only those who share its keys, and only for a moment. A
 * call that is known to need longer may get one of the {@link LongHolds}.
 */
public final class Reservations<T> {
  private static final int DEFEATS_BEFORE_TABLES = 3;
  private static final int BYTES_PER_WAITER = 256;
  private static final long LEAST_ROOM_BYTES = 1 << 20;

  private final Store store;
  private final boolean rationed;
  private final Consumer<Prepared<T>> turnAway;
  private final WaitQueues<T> lines = new WaitQueues<>(this::drawTicket);
  private final Woken<Prepared<T>> woken = new Woken<>();

  /**
   * Those whose reruns are away, oldest first. There are at most {@link RerunLimits#MAX_RERUNS}.
   */
  private final List<Reservation<T>> out = new ArrayList<>();

  /** The heap that waiters may take: half as much as the window. */
  private final long roomBytes;

  private final LongHolds longHolds = new LongHolds();
  private final RerunPace pace = new RerunPace();

  /** The reruns that have come back since the clock was last read. */
  private final List<Rerun<T>> returned = new ArrayList<>();

  private long nowNanos;
  private int waiting;
  private long waitingBytes;
  private long nextNumber;

  public Reservations(Store store, boolean rationed, Consumer<Prepared<T>> turnAway) {
    this.rationed = rationed;
    this.turnAway = turnAway;
    this.store = store;
    this.roomBytes = Math.max(LEAST_ROOM_BYTES, store.usage().limits().bytes() / 2);
  }

  public boolean isEmpty() {
    return out.isEmpty() && woken.isEmpty() && lines.isEmpty();
  }

  /** How many transactions are deferred or parked. */
  public int waiting() {
    return waiting;
  }

  /** Whether the run would write a key that is reserved under an older ticket than this. */
  public boolean blocks(FlatRun run, long ticket) {
    return !out.isEmpty() && blockerOf(run, ticket) != null;
  }

  /** Takes over a transaction whose run this {@link #blocks}. */
  public void park(Prepared<T> prepared, FlatRun run) {
    Reservation<T> holder = Objects.requireNonNull(blockerOf(run, prepared.attempt.ticket));
    if (admit(prepared, prepared.bytes(), holder.writers.size())) {
      drawTicket(prepared.attempt);
      holder.writers.add(prepared);
    }
  }

  /**
   * Defers a transaction, to run again.
   *
   * @param contested the key on which it lost, or null if its snapshot is too old or undone
   */
  public void lost(Prepared<T> prepared, FlatRun run, @Nullable StoredKey contested) {
    Attempt<T> call = prepared.attempt;
    // A key that it had read before was lost to an older ticket or a lapse: tables would not help.
    if (call.defeats >= DEFEATS_BEFORE_TABLES
        && contested != null
        && !call.lockRequest().reads().contains(contested)) {
      call.tables = tablesRead(prepared, run);
    }
    LockRequest lockRequest = LockRequest.of(prepared, run, contested, call.tables);
    if (lockRequest.line() != null) {
      call.noteLoss(lockRequest.line());
    }
    if (admit(prepared, lockRequest.bytes(), lines.lengthOf(lockRequest.line()))) {
      if (!call.wasDeferred()) {
        call.place = nextNumber++;
        call.ticket = Attempt.NO_TICKET; // An old ticket is for the front of a line.
      }
      call.lockRequest = lockRequest;
      call.runNanos = pace.expectedNanos(prepared);
      call.wrote = run.keys().anyMatch(FlatKey::isWrite);
      lines.add(call);
    }
  }

  /** Puts a call that its rerun did not get to back at the front of its line. */
  public void notRun(Attempt<T> call) {
    charge(call, call.lockRequest().bytes());
    lines.add(call);
  }

  /** Ends the rerun's reservation, unless it has lapsed. */
  public void release(Rerun<T> rerun) {
    returned.add(rerun);
    if (out.remove(rerun.reservation)) {
      wakeAfter(rerun.reservation);
    }
  }

  /** Ends the reservations of reruns that have been away for too long. */
  public void lapse(long nowNanos) {
    this.nowNanos = nowNanos;
    while (!returned.isEmpty()) {
      Rerun<T> rerun = returned.removeLast();
      pace.onReturned(rerun, nowNanos - rerun.reservation.sentNanos);
    }
    for (int i = 0; i < out.size() && nowNanos - out.get(i).sentNanos > RerunLimits.LAPSE_NANOS; ) {
      Reservation<T> late = out.get(i);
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
  public Prepared<T> nextWoken() {
    Prepared<T> next = woken.remove();
    discharge(next.attempt);
    return next;
  }

  /** The next round's reruns, if it is due. */
  public List<Rerun<T>> send(long nowNanos) {
    if (lines.isEmpty() || hasWoken() || out.size() >= RerunLimits.MAX_RERUNS) {
      return List.of();
    }
    for (Reservation<T> away : out) {
      if (!away.isSlow() && nowNanos - away.sentNanos <= pace.lateNanos()) {
        return List.of();
      }
    }
    List<Rerun<T>> reruns = new ArrayList<>();
    for (Reservation<T> reservation : lines.nextRound(out, pace.turnNanos())) {
      reservation.calls.forEach(this::discharge);
      reservation.sentSeqno = store.head().seqno();
      reservation.sentNanos = nowNanos;
      lengthenIfSlow(reservation);
      out.add(reservation);
      reruns.add(new Rerun<>(store, reservation));
    }
    holdFloor();
    return reruns;
  }

  /** Ends every reservation, and returns the attempts that are not away in a rerun. */
  public List<Attempt<T>> clear() {
    while (!out.isEmpty()) {
      wakeAfter(out.removeFirst());
    }
    List<Attempt<T>> attempts = lines.clear();
    attempts.forEach(this::discharge);
    while (hasWoken()) {
      attempts.add(nextWoken().attempt);
    }
    return attempts;
  }

  /** A client's call that only reads gets none: as a query it would need no reservation. */
  private void lengthenIfSlow(Reservation<T> reservation) {
    Attempt<T> call = reservation.calls.getFirst();
    if (call.outlastsReservation()) {
      call.deniedLongHold =
          rationed
              && !(call.wrote
                  && longHolds.tryBegin(call.request.caller(), call.runNanos, nowNanos));
      if (!call.deniedLongHold) {
        reservation.lapseNanos = call.preparer.timeLimit().toNanos() + RerunLimits.LAPSE_NANOS;
      }
    }
  }

  private void wakeAfter(Reservation<T> ended) {
    if (ended.isLong()) {
      Attempt<T> call = ended.calls.getFirst();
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
  private boolean admit(Prepared<T> prepared, long bytes, int ahead) {
    Attempt<T> attempt = prepared.attempt;
    boolean isNew = attempt.ticket == Attempt.NO_TICKET && !attempt.wasDeferred();
    if (isNew && waitingBytes >= (ahead < RerunLimits.MAX_CALLS ? roomBytes : roomBytes / 2)) {
      turnAway.accept(prepared);
      return false;
    }
    charge(attempt, bytes);
    return true;
  }

  private void charge(Attempt<T> attempt, long bytes) {
    attempt.chargedBytes = BYTES_PER_WAITER + bytes;
    waitingBytes += attempt.chargedBytes;
    waiting++;
  }

  private void discharge(Attempt<T> attempt) {
    waitingBytes -= attempt.chargedBytes;
    waiting--;
  }

  private static Set<Span> tablesRead(Prepared<?> prepared, FlatRun run) {
    Set<Span> tables = new HashSet<>(prepared.attempt.tables);
    prepared.ranges.forEach(range -> tables.add(Span.of(range.space())));
    run.keys()
        .filter(FlatKey::isRead)
        .forEach(read -> tables.add(Span.of(Space.ofKey(read.toArray()))));
    return tables;
  }

  private @Nullable Reservation<T> blockerOf(FlatRun run, long ticket) {
    for (int i = 0; i < run.keyCount(); i++) {
      Reservation<T> holder = run.key(i).isWrite() ? holderOf(run.key(i), ticket) : null;
      if (holder != null) {
        return holder;
      }
    }
    return null;
  }

  /** A reservation that covers the key, and is older than the ticket. */
  private @Nullable Reservation<T> holderOf(FlatKey key, long ticket) {
    for (int i = 0; i < out.size(); i++) {
      Reservation<T> reservation = out.get(i);
      if (reservation.ticket < ticket && reservation.holds(key)) {
        return reservation;
      }
    }
    return null;
  }

  private void drawTicket(Attempt<T> attempt) {
    if (attempt.ticket == Attempt.NO_TICKET) {
      attempt.ticket = nextNumber++;
    }
  }

  /** A rerun must find the writes since its snapshot in the window when it comes back. */
  private void holdFloor() {
    store.window().holdFloorAt(out.isEmpty() ? Long.MAX_VALUE : out.getFirst().sentSeqno);
  }
}
