package io.tidemark.replica;

import io.tidemark.consensus.Consensus;
import io.tidemark.consensus.Overview;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.host.RepairObstacle;
import io.tidemark.replica.lead.WritePath;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.start.ReadyCheck;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.store.Store;
import io.tidemark.store.txn.execute.RerunLimits;
import java.time.Duration;

/** Puts a replica's health into words and figures. Nothing is decided from them. */
final class Reporter {
  static final String AWAITS_STATE = "its state is damaged or lost, and awaits a sound copy";
  static final String AWAITS_CLOCKS = "waiting to hear a majority's wall clocks";

  private final Consensus consensus;
  private final Store store;
  private final Applier applier;
  private final WritePath writes;
  private final Environment environment;
  private long lastLedTerm;
  private long leaderChanges;

  Reporter(
      Consensus consensus,
      Store store,
      Applier applier,
      WritePath writes,
      Environment environment) {
    this.environment = environment;
    this.consensus = consensus;
    this.store = store;
    this.applier = applier;
    this.writes = writes;
  }

  void observe(ReplicaStatus replicaStatus) {
    if (replicaStatus.leader() != null && replicaStatus.term() != lastLedTerm) {
      leaderChanges += lastLedTerm == 0 ? 0 : 1;
      lastLedTerm = replicaStatus.term();
    }
  }

  Report report(
      ReplicaStatus replicaStatus, Readiness readiness, boolean farBehind, long nowNanos) {
    Overview overview = consensus.overview();
    Applier.Rollbacks rollbacks = applier.rollbacks();
    boolean hasLease = replicaStatus.hasLease(nowNanos);
    boolean writable =
        hasLease
            && !farBehind
            && !store.isFull()
            && (!replicaStatus.leading()
                || (consensus.canPropose() && !writes.isStoppedByDamage()));
    String limit = limit(replicaStatus, readiness, overview, hasLease);
    return new Report(
        replicaStatus,
        overview.confirmed() ? overview.role() : "unconfirmed",
        overview.durable(),
        hasLease,
        writable,
        Math.max(0, overview.spareMembers()),
        limit,
        readiness
            .require(ReadyCheck.LEADER, replicaStatus.leader() != null, "no leader is known")
            .require(ReadyCheck.LEASE, hasLease, "out of touch with a majority")
            .require(
                ReadyCheck.WRITABLE,
                writable,
                limit.isEmpty() ? "it is far behind, or handing over the lead" : limit),
        overview.members(),
        new Report.Counters(
            applier.appliedBytes() + writes.proposedBytes(),
            leaderChanges,
            rollbacks.count(),
            rollbacks.lastVersions(),
            rollbacks.lastNanos()));
  }

  private String limit(
      ReplicaStatus replicaStatus, Readiness readiness, Overview overview, boolean hasLease) {
    if (overview.waitingFor() != null) {
      return "waiting for " + overview.waitingFor();
    }
    if (environment.needsRepair()) {
      return environment.repairObstacle().map(RepairObstacle::describe).orElse(AWAITS_STATE);
    }
    if (!readiness.passes(ReadyCheck.CLOCK)) {
      return AWAITS_CLOCKS;
    }
    if (!replicaStatus.serving()) {
      return applier.suspended() ? "installing a checkpoint" : "catching up after a start";
    }
    if (!hasLease) {
      return "out of touch with a majority";
    }
    if (store.isFull()) {
      return applier.isEngineBehind()
          ? "the window is full: the storage engine is not keeping up"
          : "the window is full: replication is not keeping up";
    }
    if (!environment.canReadLog()) {
      return "its log cannot be read";
    }
    if (overview.stalled()) {
      return "its disk has stopped taking writes";
    }
    if (writes.waitingForKeys() > RerunLimits.MAX_CALLS) {
      return "%s: %d writes wait for contended keys, which 'tidemark top' names"
          .formatted(Gate.RERUNS.label(), writes.waitingForKeys());
    }
    Duration doubt = environment.clockDoubt();
    return doubt.isZero()
        ? ""
        : "the nodes' wall clocks are %d s apart, so no deadline that near is judged; set them"
            .formatted(doubt.toSeconds());
  }
}
