package io.tidemark.server.replica;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One thread's writes that have an ID and await their final status. That thread keeps them, and
 * judges them by the published standing. The core thread only wakes it when the watermark moves, so
 * a commit or a rollback costs the core the same however many wait. Admission bounds their number.
 */
public final class Finals {
  private final Supplier<Standing> standing;
  private final Executor thread;
  private final Waiters waiters = new Waiters();
  private final Waiters hasty = new Waiters();
  private volatile TxId heard = TxId.ZERO;
  private volatile boolean waiting;

  Finals(Supplier<Standing> standing, Executor thread) {
    this.standing = standing;
    this.thread = thread;
  }

  /** Calls {@code then} on this thread once the ID is final, which may be at once. */
  public void await(TxId id, Consumer<TxStatus> then) {
    add(new Waiter(id, then), waiters);
  }

  /** As {@link #await}, but what is {@link #hear}d counts too, though reads here may lack it. */
  public void awaitAhead(TxId id, Consumer<TxStatus> then) {
    add(new Hasty(new Waiter(id, then)), hasty);
  }

  /** Takes a leader's word that an ID is Committed. One other thread calls this. */
  public void hear(TxId committed) {
    if (committed.compareTo(heard) > 0) {
      heard = committed;
      wake();
    }
  }

  private void add(Waiters.Waiter waiter, Waiters queue) {
    // Before the standing is read: the core publishes one and then looks here, so neither misses.
    if (!waiting) {
      waiting = true;
    }
    if (!waiter.tryAnswer(standing.get(), 0)) {
      queue.add(waiter);
    }
  }

  /** The core thread calls this after it publishes a standing that settles more IDs. */
  void wake() {
    if (waiting) {
      thread.execute(this::answer);
    }
  }

  private void answer() {
    waiters.answer(standing.get(), 0);
    hasty.answer(standing.get(), 0);
    waiting = !waiters.isEmpty() || !hasty.isEmpty();
  }

  private final class Hasty implements Waiters.Waiter {
    private final Waiter waiter;

    Hasty(Waiter waiter) {
      this.waiter = waiter;
    }

    @Override
    public TxId id() {
      return waiter.id();
    }

    @Override
    public boolean tryAnswer(Standing standing, long nowNanos) {
      // A commit covers all that its own term issued before. Of other terms only the log can tell.
      TxId committed = heard;
      if (id().term() == committed.term() && id().seqno() <= committed.seqno()) {
        waiter.then().accept(TxStatus.COMMITTED);
        return true;
      }
      return waiter.tryAnswer(standing, nowNanos);
    }
  }

  private record Waiter(TxId id, Consumer<TxStatus> then) implements Waiters.Waiter {
    @Override
    public boolean tryAnswer(Standing standing, long nowNanos) {
      TxStatus status = standing.serving() ? standing.finalStatus(id) : null;
      if (status != null) {
        then.accept(status);
      }
      return status != null;
    }
  }
}
