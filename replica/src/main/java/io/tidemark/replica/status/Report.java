package io.tidemark.replica.status;

import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.replica.start.Readiness;
import java.util.List;

/**
 * A replica's health, for {@code status} and metrics.
 *
 * @param role as in {@code Overview}, or {@code unconfirmed}
 * @param failuresSurvivable how many more of the members that this node reaches can be lost
 * @param limitedBy what stops or slows writes, in words; empty if nothing does
 * @param members every replica's progress, as this node knows it
 */
public record Report(
    ReplicaStatus replicaStatus,
    String role,
    TxId durable,
    boolean hasLease,
    boolean writable,
    int failuresSurvivable,
    String limitedBy,
    Readiness readiness,
    List<Overview.Member> members,
    Counters counters) {

  /** Totals since the process started, and the size and duration of the last rollback. */
  public record Counters(
      long logBytes,
      long leaderChanges,
      long rollbacks,
      long lastRollbackVersions,
      long lastRollbackNanos) {}
}
