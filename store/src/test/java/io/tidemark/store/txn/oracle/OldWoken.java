package io.tidemark.store.txn.oracle;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/** A queue of waiters that takes a whole list of them in constant time. */
final class OldWoken<E> {
  private final Queue<Iterator<E>> lists = new ArrayDeque<>();

  /** Takes the list over. */
  void add(List<E> waiters) {
    if (!waiters.isEmpty()) {
      lists.add(waiters.iterator());
    }
  }

  boolean isEmpty() {
    return lists.isEmpty();
  }

  E remove() {
    Iterator<E> first = lists.element();
    E next = first.next();
    if (!first.hasNext()) {
      lists.remove();
    }
    return next;
  }
}
