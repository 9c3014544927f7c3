package io.tidemark.store.txn.contention;

import io.tidemark.store.txn.execute.Attempt;
import io.tidemark.store.txn.execute.RerunLimits;
import io.tidemark.store.txn.execute.WaitQueue;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps deferred calls in a line for each key, and chooses those that run next.
 *
 * <p>A <em>round</em> takes one call from each line in turn, so a long line delays no other. Calls
 * whose claims clash share a rerun, and the others get reruns of their own. A round looks only at
 * the fronts of lines, and at a bounded number of them, so its time does not depend on how many
 * calls wait.
 */
final class WaitQueues<T> {
  private static final int MAX_SLOW_RERUNS = RerunLimits.MAX_RERUNS / 2;
  private static final int ROUND_KEYS = 8192;

  /**
   * Waking a thread costs the sequencer as much as several calls, so less work is not worth one.
   */
  private static final long THREAD_NANOS = 400_000;

  /** A round ends once this many lines could not give it a call. */
  private static final int ROUND_SETBACKS = 64;

  /** After waiting for this many reruns, a call waits for older ones only, so none starves. */
  private static final int PATIENCE = 3;

  private final Consumer<Attempt<T>> drawTicket;
  private final Map<StoredKey, WaitQueue<T>> byName = new HashMap<>();
  private final Deque<WaitQueue<T>> ready = new ArrayDeque<>();

  /** Lines that waited for a rerun which has ended. They go before the ready ones. */
  private final Woken<WaitQueue<T>> woken = new Woken<>();

  private long round;

  WaitQueues(Consumer<Attempt<T>> drawTicket) {
    this.drawTicket = drawTicket;
  }

  /** Whether no line is ready. Others may be waiting for a rerun. */
  boolean isEmpty() {
    return ready.isEmpty() && woken.isEmpty();
  }

  int lengthOf(@Nullable StoredKey name) {
    WaitQueue<T> line = name == null ? null : byName.get(name);
    return line == null ? 0 : line.calls.size();
  }

  /** Puts the call in the line that its claim names. One that was there before keeps its place. */
  void add(Attempt<T> call) {
    StoredKey name = call.lockRequest().line();
    WaitQueue<T> line = name == null ? null : byName.get(name);
    if (line == null) {
      WaitQueue<T> former = call.line;
      boolean resumes = name != null && former != null && name.equals(former.name);
      line = resumes ? Objects.requireNonNull(former) : new WaitQueue<>(name);
      if (name != null) {
        byName.put(name, line);
      }
      ready.add(line);
    }
    call.line = line;
    call.waits = 0;
    line.calls.add(call);
  }

  void wake(List<WaitQueue<T>> lines) {
    woken.add(lines);
  }

  /** Forms the next reruns, none of which clashes with another or with those that are out. */
  List<Reservation<T>> nextRound(Collection<Reservation<T>> out, long turnNanos) {
    round++;
    List<Reservation<T>> forming = new ArrayList<>();
    List<WaitQueue<T>> unseated = new ArrayList<>();
    List<WaitQueue<T>> served = new ArrayList<>();
    int keys = 0;
    int setbacks = 0;
    while (keys < ROUND_KEYS && setbacks < ROUND_SETBACKS && !isEmpty()) {
      WaitQueue<T> line = woken.isEmpty() ? ready.remove() : woken.remove();
      Attempt<T> call = line.calls.element();
      keys += 1 + call.lockRequest().size();
      Reservation<T> blocker = blockerOf(call, out, forming);
      if (blocker != null) {
        setbacks++;
        drawTicket.accept(call);
        call.waits++;
        if (blocker.isLong()) {
          blocker.setAside.add(line.calls.remove());
          passOn(line, ready);
        } else {
          blocker.lines.add(line);
        }
      } else if (!seat(call, forming, RerunLimits.MAX_RERUNS - out.size(), turnNanos)) {
        setbacks++;
        unseated.add(line);
      } else {
        boolean mayGoOn = line.advance(round);
        passOn(line, mayGoOn ? ready : served);
      }
    }
    unseated.reversed().forEach(ready::addFirst);
    ready.addAll(served);
    return forming;
  }

  /** Empties every line that is not waiting for a rerun, and returns the calls. */
  List<Attempt<T>> clear() {
    List<Attempt<T>> calls = new ArrayList<>();
    while (!isEmpty()) {
      calls.addAll((woken.isEmpty() ? ready.remove() : woken.remove()).calls);
    }
    byName.clear();
    return calls;
  }

  /** For a line that has just given up its first call. */
  private void passOn(WaitQueue<T> line, Collection<WaitQueue<T>> next) {
    if (line.calls.isEmpty()) {
      byName.remove(line.name);
    } else {
      next.add(line);
    }
  }

  private @Nullable Reservation<T> blockerOf(
      Attempt<T> call, Collection<Reservation<T>> out, List<Reservation<T>> forming) {
    for (Reservation<T> other : out) {
      if ((call.waits < PATIENCE || other.ticket < call.ticket)
          && other.clashesWith(call.lockRequest())) {
        return other;
      }
    }
    if (!call.isSlow()) {
      return null;
    }
    // Slow calls must leave threads for the quick ones.
    List<Reservation<T>> slow = new ArrayList<>(out);
    slow.addAll(forming);
    slow.removeIf(other -> !other.isSlow());
    return slow.size() < MAX_SLOW_RERUNS
        ? null
        : Collections.min(slow, Comparator.comparingLong(other -> other.lapseNanos));
  }

  /** Adds the call to a forming rerun, if all that it clashes with fit into one. */
  private boolean seat(Attempt<T> call, List<Reservation<T>> forming, int room, long turnNanos) {
    List<Reservation<T>> together = new ArrayList<>(2);
    for (Reservation<T> other : forming) {
      if (other.clashesWith(call.lockRequest())) {
        together.add(other);
      }
    }
    if (together.isEmpty() && forming.size() < room && !joinsLast(call, forming)) {
      forming.add(new Reservation<>(turnNanos));
      together.add(forming.getLast());
    } else {
      if (together.isEmpty()) {
        together.add(forming.size() < room ? forming.getLast() : smallest(forming));
      }
      if (!Reservation.fitTogether(together, call)) {
        return false;
      }
    }
    together.sort((first, second) -> second.keys() - first.keys());
    Reservation<T> largest = together.getFirst();
    for (Reservation<T> other : together.subList(1, together.size())) {
      largest.absorb(other);
      forming.remove(other);
    }
    drawTicket.accept(call);
    largest.add(call);
    return true;
  }

  /** Whether the call is better run in a row with others than on a thread of its own. */
  private boolean joinsLast(Attempt<T> call, List<Reservation<T>> forming) {
    return !forming.isEmpty()
        && forming.getLast().nanos() + call.runNanos < THREAD_NANOS
        && Reservation.fitTogether(List.of(forming.getLast()), call);
  }

  private Reservation<T> smallest(List<Reservation<T>> forming) {
    Reservation<T> smallest = forming.getFirst();
    for (Reservation<T> other : forming) {
      if (smallest.isSlow() || (!other.isSlow() && other.keys() < smallest.keys())) {
        smallest = other;
      }
    }
    return smallest;
  }
}
