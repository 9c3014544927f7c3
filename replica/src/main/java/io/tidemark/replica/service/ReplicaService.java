package io.tidemark.replica.service;

import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import io.tidemark.consensus.membership.MemberChange;
import io.tidemark.consensus.rejoin.RecoveryPlan;
import io.tidemark.log.Membership;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.read.ReadView;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.store.Snapshot;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A running replica, as request handlers see it. Any thread may call. Futures fail with a {@link
 * io.tidemark.api.TidemarkException}, and may complete on the core thread, so whatever follows them
 * must only hand the answer over.
 */
public interface ReplicaService {
  /** The latest replica status. One volatile read. */
  ReplicaStatus replicaStatus();

  /** Whether this node is in touch with a majority now. */
  boolean hasLease();

  /** How late this node shows what is Committed, or would if it had clients. */
  long lagNanos();

  /**
   * Refuses, with {@code UNAVAILABLE}, on a follower that is far behind its leader. A request that
   * has to wait for this node to catch up is better sent elsewhere.
   */
  void requireKeepingUp();

  /**
   * Throws {@code UNAVAILABLE} if this node may have missed the end of a caller's rights for ten
   * seconds. The bound is the same for all, and the role decides only what the error advises.
   */
  void requireRecentRights(Role role);

  /**
   * Runs the listener on the core thread after each step that changed the replica status or
   * answered.
   */
  void afterStep(Runnable listener);

  /** Gives the writes to this node's proposer, which keeps the list. It never waits. */
  void submit(List<? extends Write> writes);

  WriteFlow writeFlow();

  /**
   * The ID's status, asked of the leader if it is not final here. Fails with {@code NOT_FOUND} if
   * it is not issued, and with {@code UNAVAILABLE} within two seconds if nobody can vouch for it.
   */
  CompletableFuture<TxStatus> status(TxId id);

  /** Completes once the ID is final here. The caller sets the deadline, and cancels at it. */
  CompletableFuture<TxStatus> whenFinal(TxId id);

  /**
   * Completes once a current read here includes the ID. Fails with {@code ROLLED_BACK} if it is
   * Invalid. The caller sets the deadline, and cancels at it.
   */
  CompletableFuture<TxId> whenVisible(TxId id);

  /**
   * Completes once {@link #open} of this view is fresh enough and includes {@code after}. Usually
   * it is complete on return. Fails with {@code ROLLED_BACK} if {@code after} is Invalid, and with
   * {@code UNAVAILABLE} after two seconds.
   */
  CompletableFuture<?> prepareRead(ReadView view, @Nullable TxId after);

  /** Whether the view may be opened now, with no {@link #prepareRead}. */
  boolean isReady(ReadView view, @Nullable TxId after);

  /**
   * Opens the view after {@link #prepareRead}, with the same arguments. Call {@link #vouch} after
   * reading and before answering, and close the snapshot.
   */
  Snapshot open(ReadView view, @Nullable TxId after);

  /** See {@link ReplicaStatus#vouch}. */
  boolean vouch(TxId version);

  /**
   * Judges a client's claim against what is Committed here, and changes nothing. It waits up to two
   * seconds while the verdict is {@link HeadVerdict#AHEAD}. Fails with {@code OVERLOADED} if too
   * many wait.
   */
  CompletableFuture<HeadVerdict> judge(Head head);

  /**
   * The same for a head whose signature has been verified, which becomes a floor. If that stops the
   * node, the replica status shows it before the result does.
   *
   * @param holder the node that signed it
   * @param serial that of the signer's certificate, for {@link
   *     io.tidemark.replica.host.Environment#isRevoked}; or empty
   */
  CompletableFuture<HeadVerdict> show(Head head, String holder, String serial);

  CompletableFuture<Report> report();

  /**
   * Hands leadership to the named node, or to the best placed one. Only the leader accepts this.
   * Completes with the new leader's name.
   */
  CompletableFuture<String> transferLeadership(@Nullable String to);

  /** Keeps this node from standing in elections, as it is about to stop. */
  void retire();

  /**
   * Only the leader accepts this. Completes with the members once the change is Committed.
   *
   * @param checkedSeqno up to where the caller has found a new member's name unrevoked
   */
  CompletableFuture<Membership> changeMembers(MemberChange change, long checkedSeqno);

  /** Lets a roll call go on with the named members only. Empty if this node is not calling one. */
  CompletableFuture<Optional<RecoveryPlan>> recover(
      Set<String> named, List<TxId> lost, Instant date);

  /** What {@link #recover} would answer, once this node has applied the log that it started on. */
  CompletableFuture<Optional<RecoveryPlan>> planRecovery(Set<String> named, List<TxId> lost);
}
