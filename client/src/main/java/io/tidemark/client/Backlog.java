package io.tidemark.client;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations that wait for a node, in the order in which they were submitted. One that comes back
 * takes its old place. One that has ended meanwhile is skipped.
 */
final class Backlog {
  private final ArrayDeque<Operation<?>> inOrder = new ArrayDeque<>();
  private final PriorityQueue<Operation<?>> returned =
      new PriorityQueue<>(Comparator.comparingLong(operation -> operation.number));

  void add(Operation<?> operation) {
    boolean isLast = inOrder.isEmpty() || inOrder.getLast().number < operation.number;
    (isLast ? inOrder : returned).add(operation);
  }

  boolean isEmpty() {
    return inOrder.isEmpty() && returned.isEmpty();
  }

  @Nullable Operation<?> poll() {
    Operation<?> first;
    do {
      first = oldest().poll();
    } while (first != null && first.ended);
    return first;
  }

  void forEach(Consumer<Operation<?>> action) {
    returned.forEach(action);
    inOrder.forEach(action);
  }

  void removeEnded() {
    returned.removeIf(operation -> operation.ended);
    inOrder.removeIf(operation -> operation.ended);
  }

  private Queue<Operation<?>> oldest() {
    return returned.isEmpty()
            || (!inOrder.isEmpty() && inOrder.getFirst().number < returned.element().number)
        ? inOrder
        : returned;
  }
}
