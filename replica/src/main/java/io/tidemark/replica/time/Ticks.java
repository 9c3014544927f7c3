package io.tidemark.replica.time;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Commits <em>ticks</em>: transactions that change nothing, and so only put a later date into the
 * log. Any node can ask for one. Callers share the tick that is in flight. Thread-safe.
 */
public final class Ticks {
  private static final Duration LONGEST_SILENCE = Duration.ofDays(1);
  private static final Request TICK =
      Request.of(new Principal("clock", Role.NODE), new Operation.ServerWrite(List.of()));

  private final ReplicaService replica;
  private final Store store;
  private final AtomicReference<CompletableFuture<Boolean>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(false));

  public Ticks(ReplicaService replica, Store store) {
    this.replica = replica;
    this.store = store;
  }

  /** The latest date that this node knows to be Committed, or zero. It may wait for the disk. */
  public long committedMillis() {
    try (Snapshot committed = store.snapshotAt(replica.replicaStatus().committed())) {
      return LedgerTime.latestMillis(committed);
    }
  }

  /**
   * Call it every second or so. A leader starts its clock, and commits a tick after a day without a
   * write, so that a cold start never mistakes an idle week for a jump of the clocks.
   */
  public void keepRecent(LedgerClock clock) {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    long latest = replicaStatus.leading() && replicaStatus.serving() ? committedMillis() : 0;
    if (latest > 0 && clock.dateAfter(latest) - latest > LONGEST_SILENCE.toMillis()) {
      var _ = tick();
    }
  }

  /** Says whether a tick has committed, on a thread that must not be kept waiting. */
  public CompletableFuture<Boolean> tick() {
    CompletableFuture<Boolean> before = last.get();
    var own = new CompletableFuture<Boolean>();
    if (before.isDone() && last.compareAndSet(before, own)) {
      replica.submit(List.of(new Tick(TICK, own)));
    }
    return last.get().copy();
  }

  private record Tick(Request request, CompletableFuture<Boolean> done) implements Write {
    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      done.complete(status == TxStatus.COMMITTED);
    }

    @Override
    public void refused(TidemarkException reason) {
      done.complete(false);
    }
  }
}
