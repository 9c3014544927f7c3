package io.tidemark.replica.status;

import io.tidemark.api.TxId;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Those who wait for something to become true of an ID. IDs become visible and final in the order
 * of (term, sequence number), so only the first waiter is ever looked at. That order also wakes
 * everyone from an earlier term at a new leader's first commit, however far ahead they were.
 */
public final class Waiters {
  public interface Waiter {
    TxId id();

    /** Answers if the replica status allows it, and says whether it did. */
    boolean tryAnswer(ReplicaStatus replicaStatus, long nowNanos);
  }

  // Nearly all come in order, and a rollback answers 60,000 at once, so only the rest pay for a
  // heap.
  private final ArrayDeque<Waiter> inOrder = new ArrayDeque<>();
  private final Queue<Waiter> outOfOrder = new PriorityQueue<>(Comparator.comparing(Waiter::id));

  public void add(Waiter waiter) {
    boolean last = inOrder.isEmpty() || inOrder.getLast().id().compareTo(waiter.id()) <= 0;
    (last ? inOrder : outOfOrder).add(waiter);
  }

  public void answer(ReplicaStatus replicaStatus, long nowNanos) {
    answer(outOfOrder, replicaStatus, nowNanos);
    answer(inOrder, replicaStatus, nowNanos);
  }

  private static void answer(Queue<Waiter> queue, ReplicaStatus replicaStatus, long nowNanos) {
    while (!queue.isEmpty() && queue.element().tryAnswer(replicaStatus, nowNanos)) {
      queue.remove();
    }
  }

  boolean isEmpty() {
    return inOrder.isEmpty() && outOfOrder.isEmpty();
  }

  public void removeIf(Predicate<Waiter> done) {
    inOrder.removeIf(done);
    outOfOrder.removeIf(done);
  }
}
