package io.tidemark.store.txn.oracle;

import io.tidemark.store.txn.Outcome;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Holds back a refusal that tells the caller to give up, until the state that it rests on is
 * committed. "That request has run" is false if the transaction that it speaks of turns Invalid,
 * and so are "that key has changed", and a procedure's "you may not" after a withdrawal that is
 * undone.
 */
final class OldWaitingRefusals<T> {
  private record Waiting<T>(T token, Outcome refusal, long seqno) {}

  private final Queue<Waiting<T>> waiting = new ArrayDeque<>();

  /** Whether the outcome is such a refusal. After any other, the caller tries again. */
  static boolean isFinal(Outcome outcome) {
    return outcome instanceof Outcome.Refused(var error) && !error.code().retryable();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** The refusal rests on the transactions up to {@code seqno}, which never falls. */
  void add(T token, Outcome refusal, long seqno) {
    waiting.add(new Waiting<>(token, refusal, seqno));
  }

  void release(long committedSeqno, BiConsumer<T, Outcome> deliver) {
    while (!waiting.isEmpty() && waiting.element().seqno() <= committedSeqno) {
      Waiting<T> next = waiting.remove();
      deliver.accept(next.token(), next.refusal());
    }
  }

  /** Gives up on them all, as the term has ended. */
  void clear(Consumer<T> abandoned) {
    waiting.forEach(each -> abandoned.accept(each.token()));
    waiting.clear();
  }
}
