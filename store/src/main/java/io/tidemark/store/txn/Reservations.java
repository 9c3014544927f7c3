package io.tidemark.store.txn;

import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who waits for whom after a lost race, so that nothing starves.
 *
 * <p>A loser reserves what it read while it runs again. A transaction that would write a reserved
 * key waits, unless its ticket is older. So the oldest loser can only lose again by reading
 * something new, and after a few such defeats it reserves whole tables. A reservation lapses if its
 * rerun takes long, so that a slow procedure cannot hold up the others for more than a moment.
 */
final class Reservations<T> {
  static final long LAPSE_NANOS = Duration.ofMillis(250).toNanos();

  /** All who wait for a rerun are validated again in one step, which has to stay short. */
  static final int MAX_WAITERS = 10_000;

  private static final long SHARED_RUN_NANOS = Duration.ofMillis(5).toNanos();
  private static final int DEFEATS_BEFORE_TABLES = 3;

  private final Store store;
  private final Consumer<Prepared<T>> turnAway;
  private final Map<StoredKey, Reservation<T>> byKey = new HashMap<>();
  private final List<Reservation<T>> withRanges = new ArrayList<>();
  private final List<Reservation<T>> forming = new ArrayList<>();
  private final Map<Rerun<T>, Reservation<T>> sent = new LinkedHashMap<>();
  private long nextTicket;

  Reservations(Store store, Consumer<Prepared<T>> turnAway) {
    this.turnAway = turnAway;
    this.store = store;
  }

  boolean isEmpty() {
    return forming.isEmpty() && sent.isEmpty();
  }

  /** Takes the transaction over if it would write a key that an older one has reserved. */
  boolean parkIfBlocked(Prepared<T> prepared) {
    if (isEmpty()) {
      return false;
    }
    for (Access access : prepared.accesses) {
      Reservation<T> holder = access.isWrite() ? holderOf(access.key) : null;
      if (holder != null && holder.ticket < prepared.attempt.ticket) {
        park(holder, prepared);
        return true;
      }
    }
    return false;
  }

  /**
   * Arranges for a transaction to run again.
   *
   * @param contested the key on which it lost, or null if its snapshot is too old or undone
   */
  void lost(Prepared<T> prepared, @Nullable StoredKey contested) {
    Reservation<T> holder = contested == null ? null : holderOf(contested);
    if (holder != null && admits(holder, prepared)) {
      enrol(holder, prepared, contested);
    } else if (holder != null && holder.ticket < prepared.attempt.ticket) {
      park(holder, prepared);
    } else {
      Reservation<T> own = new Reservation<>();
      forming.add(own);
      enrol(own, prepared, contested);
    }
  }

  /** Closes the reservations that were taking members, and returns their reruns. */
  List<Rerun<T>> send(long nowNanos) {
    if (forming.isEmpty()) {
      return List.of();
    }
    List<Rerun<T>> reruns = new ArrayList<>();
    for (Reservation<T> reservation : forming) {
      reservation.members.sort(Comparator.comparingLong(member -> member.ticket));
      reservation.sentSeqno = store.head().seqno();
      reservation.sentNanos = nowNanos;
      Rerun<T> rerun = new Rerun<>(store, reservation.members);
      sent.put(rerun, reservation);
      reruns.add(rerun);
    }
    forming.clear();
    holdFloor();
    return reruns;
  }

  /** Ends the rerun's reservation and returns those who waited for it; none if it has lapsed. */
  List<Prepared<T>> release(Rerun<T> rerun) {
    Reservation<T> reservation = sent.remove(rerun);
    if (reservation == null) {
      return List.of();
    }
    reservation.keys.forEach(key -> byKey.remove(key, reservation));
    withRanges.remove(reservation);
    holdFloor();
    return reservation.waiters;
  }

  /** The oldest rerun, if it has been away for too long. */
  @Nullable Rerun<T> overdue(long nowNanos) {
    if (sent.isEmpty()) {
      return null;
    }
    Map.Entry<Rerun<T>, Reservation<T>> oldest = sent.entrySet().iterator().next();
    return nowNanos - oldest.getValue().sentNanos > LAPSE_NANOS ? oldest.getKey() : null;
  }

  /** Ends every reservation, and returns the attempts that are not away in a rerun. */
  List<Attempt<T>> clear() {
    List<Attempt<T>> parked = new ArrayList<>();
    forming.forEach(reservation -> parked.addAll(reservation.members));
    forming.addAll(sent.values());
    forming.forEach(each -> each.waiters.forEach(waiter -> parked.add(waiter.attempt)));
    forming.clear();
    sent.clear();
    byKey.clear();
    withRanges.clear();
    holdFloor();
    return parked;
  }

  /** Quick transactions share a rerun, and a slow one goes alone. */
  private static boolean admits(Reservation<?> reservation, Prepared<?> prepared) {
    return !reservation.isSent() && reservation.runNanos + prepared.runNanos <= SHARED_RUN_NANOS;
  }

  /** Only newcomers are turned away: whoever has a ticket keeps a place in line. */
  private void park(Reservation<T> holder, Prepared<T> prepared) {
    if (holder.waiters.size() >= MAX_WAITERS && prepared.attempt.ticket == Attempt.NO_TICKET) {
      turnAway.accept(prepared);
    } else {
      drawTicket(prepared.attempt);
      holder.waiters.add(prepared);
    }
  }

  private void enrol(
      Reservation<T> reservation, Prepared<T> prepared, @Nullable StoredKey contested) {
    Attempt<T> attempt = prepared.attempt;
    drawTicket(attempt);
    reservation.members.add(attempt);
    reservation.ticket = Math.min(reservation.ticket, attempt.ticket);
    reservation.runNanos += prepared.runNanos;
    // A key that it had read before was lost to an older ticket or a lapse: tables would not help.
    boolean surprised = contested != null && !attempt.keysRead.contains(contested);
    attempt.keysRead =
        prepared.accesses.stream().filter(Access::isRead).map(read -> read.key).toList();
    for (StoredKey key : attempt.keysRead) {
      Reservation<T> holder = byKey.get(key);
      if (holder == null || holder.ticket > reservation.ticket) {
        byKey.put(key, reservation);
        reservation.keys.add(key);
      }
    }
    if (surprised && attempt.defeats >= DEFEATS_BEFORE_TABLES) {
      attempt.tables = tablesRead(prepared);
    }
    if (!prepared.ranges.isEmpty() || !attempt.tables.isEmpty()) {
      if (reservation.ranges.isEmpty()) {
        withRanges.add(reservation);
      }
      reservation.ranges.addAll(prepared.ranges);
      reservation.ranges.addAll(attempt.tables);
      reservation.rangeUnion = Spans.of(reservation.ranges);
    }
  }

  private static Set<Span> tablesRead(Prepared<?> prepared) {
    Set<Span> tables = new HashSet<>(prepared.attempt.tables);
    prepared.ranges.forEach(range -> tables.add(Span.of(range.space())));
    prepared.accesses.stream()
        .filter(Access::isRead)
        .forEach(read -> tables.add(Span.of(Space.ofKey(read.key.bytes()))));
    return tables;
  }

  /** The oldest reservation that covers the key. */
  private @Nullable Reservation<T> holderOf(StoredKey key) {
    Reservation<T> oldest = byKey.get(key);
    for (Reservation<T> other : withRanges) {
      if ((oldest == null || other.ticket < oldest.ticket)
          && other.rangeUnion.contains(key.bytes())) {
        oldest = other;
      }
    }
    return oldest;
  }

  private void drawTicket(Attempt<T> attempt) {
    if (attempt.ticket == Attempt.NO_TICKET) {
      attempt.ticket = nextTicket++;
    }
  }

  /** A rerun must find the writes since its snapshot in the window when it comes back. */
  private void holdFloor() {
    long oldest = sent.isEmpty() ? Long.MAX_VALUE : sent.values().iterator().next().sentSeqno;
    store.window().holdFloorAt(oldest);
  }
}
