package io.tidemark.replica.flow;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One queue for each owner, served round robin. An owner's items leave in the order in which they
 * came, and a long queue delays nobody else. An owner whose item turns out dear can be made to sit
 * out some turns, so that what is shared evenly is time. The caller bounds the lengths, and locks
 * if need be.
 *
 * @param <K> an owner, of which there are few
 * @param <T> an item
 */
public final class FairQueue<K, T> {
  private static final class Line<K, T> {
    final K owner;
    final ArrayDeque<T> items = new ArrayDeque<>();
    int turnsOwed;

    Line(K owner) {
      this.owner = owner;
    }
  }

  private final Map<K, Line<K, T>> lines = new HashMap<>();

  /** The lines that are not empty. The first has the next turn. */
  private final ArrayDeque<Line<K, T>> turns = new ArrayDeque<>();

  private int size;

  public void addLast(K owner, T item) {
    join(owner).addLast(item);
  }

  /** Puts back an item that had its turn already. */
  public void addFirst(K owner, T item) {
    join(owner).addFirst(item);
  }

  /** The owner's oldest item. */
  public @Nullable T peek(K owner) {
    Line<K, T> line = lines.get(owner);
    return line == null ? null : line.items.peekFirst();
  }

  /** Whether {@link #poll} would return an item. */
  public boolean has(BiPredicate<K, T> mayGo) {
    for (Line<K, T> line : turns) {
      if (mayGo.test(line.owner, line.items.getFirst())) {
        return true;
      }
    }
    return false;
  }

  /** Takes the oldest item of the next owner for whom that item may go. */
  public @Nullable T poll(BiPredicate<K, T> mayGo) {
    for (int left = turns.size(); left > 0; left--) {
      Line<K, T> line = turns.removeFirst();
      T taken = null;
      if (line.turnsOwed > 0) {
        line.turnsOwed--;
        left = turns.size() + 2; // Its turn comes again in this call, unless another takes one.
      } else if (mayGo.test(line.owner, line.items.getFirst())) {
        taken = line.items.removeFirst();
      }
      if (!line.items.isEmpty()) {
        turns.addLast(line);
      }
      if (taken != null) {
        size--;
        return taken;
      }
    }
    return null;
  }

  /** Takes the item that came first of all those that may go, whoever's turn it is. */
  public @Nullable T pollEarliest(ToLongFunction<T> arrival, BiPredicate<K, T> mayGo) {
    Line<K, T> earliest = null;
    long earliestArrival = Long.MAX_VALUE;
    for (Line<K, T> line : turns) {
      T first = line.items.getFirst();
      if (arrival.applyAsLong(first) < earliestArrival && mayGo.test(line.owner, first)) {
        earliest = line;
        earliestArrival = arrival.applyAsLong(first);
      }
    }
    return earliest == null ? null : takeOutOfTurn(earliest);
  }

  /** Takes the owner's oldest item, which must exist, whoever's turn it is. */
  public T take(K owner) {
    return takeOutOfTurn(Objects.requireNonNull(lines.get(owner)));
  }

  private T takeOutOfTurn(Line<K, T> line) {
    line.turnsOwed = 0;
    if (line.items.size() == 1) {
      turns.remove(line);
    }
    size--;
    return line.items.removeFirst();
  }

  /**
   * Has an owner that has had a turn sit out this many more. Nobody waits while nobody else goes.
   */
  public void charge(K owner, int extraTurns) {
    Line<K, T> line = lines.get(owner);
    if (line != null && !line.items.isEmpty()) {
      line.turnsOwed += extraTurns;
    }
  }

  /** Removes each owner's oldest items, up to the first one that the test keeps. */
  public void removeWhile(Predicate<T> remove) {
    for (int left = turns.size(); left > 0; left--) {
      Line<K, T> line = turns.removeFirst();
      while (!line.items.isEmpty() && remove.test(line.items.getFirst())) {
        line.items.removeFirst();
        size--;
      }
      if (!line.items.isEmpty()) {
        turns.addLast(line);
      }
    }
  }

  /** Removes the matching items, wherever they stand. It looks at all of them. */
  public void removeIf(Predicate<T> remove) {
    for (Line<K, T> line : turns) {
      size -= line.items.size();
      line.items.removeIf(remove);
      size += line.items.size();
    }
    turns.removeIf(line -> line.items.isEmpty());
  }

  /** Shows each owner's oldest item, with the number of its items. */
  public void forEachLine(ObjIntConsumer<T> action) {
    turns.forEach(line -> action.accept(line.items.getFirst(), line.items.size()));
  }

  public int size() {
    return size;
  }

  private ArrayDeque<T> join(K owner) {
    Line<K, T> line = lines.computeIfAbsent(owner, Line::new);
    if (line.items.isEmpty()) {
      turns.addLast(line);
    }
    size++;
    return line.items;
  }
}
