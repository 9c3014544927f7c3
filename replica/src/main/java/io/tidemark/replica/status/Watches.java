package io.tidemark.replica.status;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Requests that wait for an ID to become visible or final on this node. */
public final class Watches {
  static final int CAPACITY = 500_000;
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final long SWEEP_NANOS = 100_000_000;

  /** What is waited for. */
  public enum Until {
    /** A current read includes the ID, or it is Invalid. */
    VISIBLE,
    FINAL;

    /** The status that ends the wait, or null if the replica status gives none yet. */
    public @Nullable TxStatus statusIn(ReplicaStatus replicaStatus, TxId id, long nowNanos) {
      TxStatus status = replicaStatus.trusted() ? replicaStatus.finalStatus(id) : null;
      return status == null && this == VISIBLE && replicaStatus.mayShow(id, nowNanos)
          ? TxStatus.PENDING
          : status;
    }
  }

  private final Queue<Watch> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicInteger size = new AtomicInteger();
  private final Waiters forVisible = new Waiters();
  private final Waiters forFinal = new Waiters();
  private long nextSweepNanos = Long.MIN_VALUE;

  /**
   * Any thread. Completes with the status that ended the wait; Pending there means only "visible".
   * A watch that cannot be answered at once is picked up by the next step, which is what could
   * change the answer, so it does not wake the core.
   */
  public CompletableFuture<TxStatus> watch(
      TxId id, Until until, ReplicaStatus replicaStatus, long nowNanos, long deadlineNanos) {
    var watch = new Watch(id, until, deadlineNanos);
    if (size.incrementAndGet() > CAPACITY) {
      watch.fail(
          TidemarkException.overloaded(
              "too many requests are waiting on this node", Duration.ofMillis(100)));
    } else if (!watch.tryAnswer(replicaStatus, nowNanos)) {
      arrivals.add(watch);
    }
    return watch.result;
  }

  public void answer(ReplicaStatus replicaStatus, long nowNanos) {
    for (Watch watch = arrivals.poll(); watch != null; watch = arrivals.poll()) {
      if (!watch.tryAnswer(replicaStatus, nowNanos)) {
        (watch.until == Until.FINAL ? forFinal : forVisible).add(watch);
      }
    }
    forVisible.answer(replicaStatus, nowNanos);
    forFinal.answer(replicaStatus, nowNanos);
    if (nowNanos >= nextSweepNanos) {
      nextSweepNanos = nowNanos + SWEEP_NANOS;
      forVisible.removeIf(waiter -> ((Watch) waiter).sweep(replicaStatus, nowNanos));
      forFinal.removeIf(waiter -> ((Watch) waiter).sweep(replicaStatus, nowNanos));
    }
  }

  private final class Watch implements Waiters.Waiter {
    private final TxId id;
    private final Until until;
    private final long deadlineNanos;
    private final CompletableFuture<TxStatus> result = new CompletableFuture<>();

    Watch(TxId id, Until until, long deadlineNanos) {
      this.id = id;
      this.until = until;
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public TxId id() {
      return id;
    }

    @Override
    public boolean tryAnswer(ReplicaStatus replicaStatus, long nowNanos) {
      TxStatus status = until.statusIn(replicaStatus, id, nowNanos);
      if (status == null) {
        TidemarkException never = replicaStatus.serving() ? replicaStatus.unanswerable(id) : null;
        if (never != null) {
          fail(never);
        }
        return never != null;
      }
      size.decrementAndGet();
      result.complete(status);
      return true;
    }

    /** Ends the watch if it is answered out of order, cancelled or overdue. */
    boolean sweep(ReplicaStatus replicaStatus, long nowNanos) {
      if (tryAnswer(replicaStatus, nowNanos)) {
        return true;
      }
      if (!result.isDone() && nowNanos < deadlineNanos) {
        return false;
      }
      fail(
          TidemarkException.unavailable(
              "this node has not reached " + id + "; try again or ask another node"));
      return true;
    }

    void fail(TidemarkException reason) {
      size.decrementAndGet();
      result.completeExceptionally(reason);
    }
  }
}
