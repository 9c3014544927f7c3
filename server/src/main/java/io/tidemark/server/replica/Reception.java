package io.tidemark.server.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.MemberChange;
import io.tidemark.consensus.RecoveryPlan;
import io.tidemark.consensus.history.Verdict;
import io.tidemark.log.Floor;
import io.tidemark.log.Membership;
import io.tidemark.server.replica.ReadIndex.Proof;
import io.tidemark.server.replica.ReadIndex.Vouch;
import io.tidemark.server.replica.Watches.Until;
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
 * Answers requests on their own threads, from the published standing wherever it is enough. What it
 * hands to the core thread goes through queues that the next step reads.
 */
public final class Reception implements ReplicaService {
  private static final TidemarkException FAR_BEHIND =
      TidemarkException.unavailable(
          "this node is far behind the leader, or stuck; ask another node");

  private final Replica replica;
  private final Store store;
  private final Proposer proposer;
  private final Core core;
  private final LongSupplier clock;
  private final ReplicaAdmin admin;
  private final MemberChanges changes;

  public Reception(Replica replica, Store store, Proposer proposer, Core core, LongSupplier clock) {
    this.replica = replica;
    this.store = store;
    this.core = core;
    this.clock = clock;
    this.proposer = proposer;
    admin = new ReplicaAdmin(replica, clock);
    core.afterStep(admin::check);
    changes = new MemberChanges(replica.consensus(), clock);
    core.afterStep(changes::check);
  }

  @Override
  public Standing standing() {
    return replica.standing();
  }

  @Override
  public boolean hasLease() {
    return standing().hasLease(clock.getAsLong());
  }

  @Override
  public void requireKeepingUp() {
    if (replica.farBehind()) {
      throw FAR_BEHIND;
    }
  }

  @Override
  public void requireRecentRights(Role role) {
    if (role != Role.ADMIN
        && role != Role.OPERATOR
        && !replica.recency().isRecent(clock.getAsLong())) {
      throw TidemarkException.unavailable(
          "this node has not been up to date for %d s, and cannot tell who may read; ask another"
              .formatted(Recency.BOUND.toSeconds()));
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
  public Proposer proposer() {
    return proposer;
  }

  @Override
  public CompletableFuture<TxStatus> status(TxId id) {
    try {
      TxStatus local = standing().status(id, clock.getAsLong());
      return local != null
          ? completedFuture(local)
          : askLeader(Proof.LEASE).thenCompose(vouch -> statusGiven(vouch, id));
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
  public CompletableFuture<?> prepareRead(View view, @Nullable TxId after) {
    CompletableFuture<?> includes =
        after == null
            ? completedFuture(view)
            : watchBriefly(after, view == View.CURRENT ? Until.VISIBLE : Until.FINAL)
                .thenApply(status -> unlessInvalid(after, status));
    if (view != View.LINEARIZABLE) {
      return includes;
    }
    return askLeader(Proof.MAJORITY)
        .thenCompose(vouch -> watchBriefly(vouch.committed(), Until.FINAL))
        .thenCompose(_ -> includes);
  }

  @Override
  public Snapshot open(View view, @Nullable TxId after) {
    Standing standing = standing();
    long nowNanos = clock.getAsLong();
    standing.requireServing();
    // The wait for it is over, but a rollback may have come since.
    if (after != null) {
      standing.vouch(after, nowNanos);
    }
    TxId version = view == View.CURRENT ? standing.current(nowNanos) : standing.committed();
    try {
      return store.snapshotAt(version);
    } catch (TidemarkException e) {
      // Undone here since the standing was published, which does not yet make it Invalid.
      throw e.code() == ErrorCode.ROLLED_BACK
          ? TidemarkException.unavailable("this node is following a new leader; try again")
          : e;
    }
  }

  @Override
  public boolean vouch(TxId version) {
    return standing().vouch(version, clock.getAsLong());
  }

  @Override
  public CompletableFuture<Verdict> judge(Head head) {
    return check(head, null);
  }

  @Override
  public CompletableFuture<Verdict> show(Head head, String holder, String serial) {
    return check(head, Floor.of(head, holder, serial));
  }

  private CompletableFuture<Verdict> check(Head head, @Nullable Floor proved) {
    if (head.equals(standing().committedHead())) {
      return completedFuture(Verdict.CONTAINED);
    }
    CompletableFuture<Verdict> verdict =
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
  public CompletableFuture<Membership> changeMembers(MemberChange change) {
    return completedFuture(change).thenComposeAsync(changes::begin, core);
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
    throw Standing.notIssued(id);
  }

  private CompletableFuture<Vouch> askLeader(Proof proof) {
    CompletableFuture<Vouch> answer = replica.readIndexes().next(proof);
    core.wakeIfIdle();
    return answer;
  }

  private CompletableFuture<TxStatus> watchBriefly(TxId id, Until until) {
    Standing standing = standing();
    long nowNanos = clock.getAsLong();
    TxStatus known = until.statusIn(standing, id, nowNanos);
    if (known != null) {
      return completedFuture(known);
    }
    return replica.farBehind()
        ? CompletableFuture.failedFuture(FAR_BEHIND)
        : watch(id, until, nowNanos + ReadIndexClient.DEADLINE_NANOS);
  }

  private CompletableFuture<TxStatus> watch(TxId id, Until until, long deadlineNanos) {
    return replica.watches().watch(id, until, standing(), clock.getAsLong(), deadlineNanos);
  }

  private static TxId unlessInvalid(TxId id, TxStatus status) {
    if (status == TxStatus.INVALID) {
      throw Standing.rolledBack(id);
    }
    return id;
  }
}
