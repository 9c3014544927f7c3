package io.tidemark.replica.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.Floor;
import io.tidemark.log.Membership;
import io.tidemark.replica.Replica;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.Lag;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.message.ReadIndex.Vouch;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.read.ReadIndexClient;
import io.tidemark.replica.read.ReadView;
import io.tidemark.replica.status.Recency;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.replica.status.Watches;
import io.tidemark.replica.status.Watches.Until;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests on their own threads, from the published replica status wherever it is enough.
 * What it hands to the core thread goes through queues that the next step reads.
 */
public final class LocalReplicaService implements ReplicaService {
  /**
   * A node with cold caches is prompt only while it has no clients. So it claims this lag, at which
   * they come only from a node that is slower still.
   */
  private static final long COLD_LAG_NANOS = 50_000_000;

  private final Replica replica;
  private final Store store;
  private final Proposer proposer;
  private final Core core;
  private final LongSupplier clock;
  private final ReplicaAdmin admin;
  private final MemberChanges changes;

  public LocalReplicaService(
      Replica replica, Store store, Proposer proposer, Core core, LongSupplier clock) {
    this.replica = replica;
    this.store = store;
    this.core = core;
    this.clock = clock;
    this.proposer = proposer;
    admin = new ReplicaAdmin(replica, clock);
    core.afterStep(admin::check);
    changes = new MemberChanges(replica.consensus(), store, clock);
    core.afterStep(changes::check);
  }

  @Override
  public ReplicaStatus replicaStatus() {
    return replica.replicaStatus();
  }

  @Override
  public boolean hasLease() {
    return replicaStatus().hasLease(clock.getAsLong());
  }

  @Override
  public long lagNanos() {
    return Math.max(
        replica.lag().nanos(clock.getAsLong()), store.isWarmingUp() ? COLD_LAG_NANOS : 0);
  }

  @Override
  public void requireKeepingUp() {
    if (replica.lag().hasLasted()) {
      proposer.gates().addRefusal(Gate.BEHIND);
      throw Lag.REFUSAL;
    }
  }

  @Override
  public void requireRecentRights(Role role) {
    if (!replica.recency().isRecent(clock.getAsLong())) {
      throw TidemarkException.unavailable(
          "this node has not been up to date for %d s, and cannot tell who may read; ask another%s"
              .formatted(
                  Recency.BOUND.toSeconds(),
                  role.runsTheCluster()
                      ? ", or connect from the node's own machine, as root or the node's user"
                      : ""));
    }
  }

  @Override
  public void afterStep(Runnable listener) {
    core.afterStep(listener);
  }

  @Override
  public void submit(List<? extends Write> writes) {
    proposer.submit(writes);
  }

  @Override
  public WriteFlow writeFlow() {
    return proposer;
  }

  public Proposer proposer() {
    return proposer;
  }

  @Override
  public CompletableFuture<TxStatus> status(TxId id) {
    try {
      TxStatus local = replicaStatus().status(id);
      return local != null
          ? completedFuture(local)
          : askLeader().thenCompose(vouch -> statusGiven(vouch, id));
    } catch (TidemarkException notIssued) {
      return CompletableFuture.failedFuture(notIssued);
    }
  }

  @Override
  public CompletableFuture<TxStatus> whenFinal(TxId id) {
    return watch(id, Until.FINAL, Watches.NO_DEADLINE);
  }

  @Override
  public CompletableFuture<TxId> whenVisible(TxId id) {
    CompletableFuture<TxStatus> watch = watch(id, Until.VISIBLE, Watches.NO_DEADLINE);
    CompletableFuture<TxId> visible = watch.thenApply(status -> unlessInvalid(id, status));
    var _ = visible.whenComplete((_, _) -> watch.cancel(false));
    return visible;
  }

  @Override
  public CompletableFuture<?> prepareRead(ReadView view, @Nullable TxId after) {
    CompletableFuture<?> includes =
        after == null
            ? completedFuture(view)
            : watchBriefly(after, until(view)).thenApply(status -> unlessInvalid(after, status));
    if (view != ReadView.LINEARIZABLE) {
      return includes;
    }
    return askLeader()
        .thenCompose(vouch -> watchBriefly(vouch.committed(), Until.FINAL))
        .thenCompose(_ -> includes);
  }

  @Override
  public boolean isReady(ReadView view, @Nullable TxId after) {
    if (view == ReadView.LINEARIZABLE || after == null) {
      return view != ReadView.LINEARIZABLE;
    }
    TxStatus known = until(view).statusIn(replicaStatus(), after, clock.getAsLong());
    return known != null && known != TxStatus.INVALID;
  }

  private static Until until(ReadView view) {
    return view == ReadView.CURRENT ? Until.VISIBLE : Until.FINAL;
  }

  @Override
  public Snapshot open(ReadView view, @Nullable TxId after) {
    ReplicaStatus replicaStatus = replicaStatus();
    long nowNanos = clock.getAsLong();
    replicaStatus.requireServing();
    // The wait for it is over, but a rollback may have come since.
    if (after != null) {
      replicaStatus.vouch(after, nowNanos);
    }
    TxId version =
        view == ReadView.CURRENT ? replicaStatus.current(nowNanos) : replicaStatus.committed();
    try {
      return store.snapshotAt(version);
    } catch (TidemarkException e) {
      // Undone here since the replica status was published, which does not yet make it Invalid.
      throw e.code() == ErrorCode.ROLLED_BACK
          ? TidemarkException.unavailable("this node is following a new leader; try again")
          : e;
    }
  }

  @Override
  public boolean vouch(TxId version) {
    return replicaStatus().vouch(version, clock.getAsLong());
  }

  @Override
  public CompletableFuture<HeadVerdict> judge(Head head) {
    return check(head, null);
  }

  @Override
  public CompletableFuture<HeadVerdict> show(Head head, String holder, String serial) {
    return check(head, Floor.of(head, holder, serial));
  }

  private CompletableFuture<HeadVerdict> check(Head head, @Nullable Floor proved) {
    if (head.equals(replicaStatus().committedHead())) {
      return completedFuture(HeadVerdict.CONTAINED);
    }
    CompletableFuture<HeadVerdict> verdict =
        replica.headChecks().submit(head, proved, clock.getAsLong());
    core.wakeIfIdle();
    return verdict;
  }

  @Override
  public CompletableFuture<Report> report() {
    return CompletableFuture.supplyAsync(replica::report, core);
  }

  @Override
  public CompletableFuture<String> transferLeadership(@Nullable String to) {
    return completedFuture(admin).thenComposeAsync(s -> s.transfer(to), core);
  }

  @Override
  public void retire() {
    core.execute(replica.consensus()::retire);
  }

  @Override
  public CompletableFuture<Membership> changeMembers(MemberChange change, long checkedSeqno) {
    return completedFuture(changes).thenComposeAsync(s -> s.begin(change, checkedSeqno), core);
  }

  @Override
  public CompletableFuture<Optional<RecoveryPlan>> recover(
      Set<String> named, List<TxId> lost, Instant date) {
    return CompletableFuture.supplyAsync(() -> admin.recover(named, lost, date), core);
  }

  @Override
  public CompletableFuture<Optional<RecoveryPlan>> planRecovery(
      Set<String> named, List<TxId> lost) {
    return CompletableFuture.supplyAsync(() -> admin.planRecovery(named, lost), core);
  }

  private CompletableFuture<TxStatus> statusGiven(Vouch vouch, TxId id) {
    if (id.compareTo(vouch.committed()) <= 0) {
      return watchBriefly(id, Until.FINAL);
    }
    if (id.term() == vouch.term() && id.seqno() <= vouch.appliedSeqno()) {
      return completedFuture(TxStatus.PENDING);
    }
    throw ReplicaStatus.notIssued(id);
  }

  private CompletableFuture<Vouch> askLeader() {
    CompletableFuture<Vouch> answer = replica.readIndexes().next();
    core.wakeIfIdle();
    return answer;
  }

  private CompletableFuture<TxStatus> watchBriefly(TxId id, Until until) {
    ReplicaStatus replicaStatus = replicaStatus();
    long nowNanos = clock.getAsLong();
    TxStatus known = until.statusIn(replicaStatus, id, nowNanos);
    if (known != null) {
      return completedFuture(known);
    }
    return replica.lag().hasLasted()
        ? CompletableFuture.failedFuture(Lag.REFUSAL)
        : watch(id, until, nowNanos + ReadIndexClient.DEADLINE_NANOS);
  }

  private CompletableFuture<TxStatus> watch(TxId id, Until until, long deadlineNanos) {
    return replica.watches().watch(id, until, replicaStatus(), clock.getAsLong(), deadlineNanos);
  }

  private static TxId unlessInvalid(TxId id, TxStatus status) {
    if (status == TxStatus.INVALID) {
      throw ReplicaStatus.rolledBack(id);
    }
    return id;
  }
}
