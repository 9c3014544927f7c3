package io.tidemark.server.front.operation;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.server.replica.Report;
import io.tidemark.server.replica.Standing;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gathers a node's status. What needs the disk is sampled apart, so a stalled one hides nothing.
 */
public final class NodeStatuses {
  private static final Duration CORE_DEADLINE = Duration.ofSeconds(2);

  /** This many writes queue only while the executors or the sequencer are the limit. */
  private static final int BACKLOG = 1000;

  /** With less, the next file of the log or the engine may not fit. */
  private static final long LEAST_FREE_BYTES = 64L << 20;

  private record Disk(EngineStats engine, long freeBytes) {}

  private final Supplier<NodeConfig> config;
  private final Sources sources;
  private final Admission admission;
  private final Tally tally;
  private final LongSupplier sentBytes;
  private final LongSupplier connections;

  /** Not the process's start: a node that meets damage starts afresh within its process. */
  private final long startNanos = System.nanoTime();

  private volatile Disk disk;

  public NodeStatuses(
      Supplier<NodeConfig> config,
      Sources sources,
      Admission admission,
      Tally tally,
      LongSupplier sentBytes,
      LongSupplier connections) {
    this.config = config;
    this.sources = sources;
    this.admission = admission;
    this.tally = tally;
    this.sentBytes = sentBytes;
    this.connections = connections;
    this.disk = sample(config.get(), sources);
  }

  /** A member as the configuration has it. */
  public static Replica describe(NodeConfig.Member member) {
    return Replica.newBuilder()
        .setName(member.name())
        .setRegion(member.region())
        .setUrl(member.url().toString())
        .build();
  }

  /** Takes the figures of the disk afresh. It may block. */
  public void sampleDisk() {
    disk = sample(config.get(), sources);
  }

  /** Fails if the core thread does not answer in time. */
  public CompletableFuture<NodeStatus> status() {
    return Tasks.within(CORE_DEADLINE, sources.replica().report()).thenApplyAsync(this::describe);
  }

  private static Disk sample(NodeConfig config, Sources sources) {
    return new Disk(sources.engine().stats(), config.data().toFile().getUsableSpace());
  }

  private NodeStatus describe(Report report) {
    NodeConfig node = config.get();
    Standing standing = report.standing();
    List<TxId> pins = sources.history().pinned();
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setNode(node.name())
            .setClusterId(node.cluster())
            .setRegion(node.self().region())
            .setRole(report.role())
            .setLeader(Objects.requireNonNullElse(standing.leader(), ""))
            .setTerm(standing.term())
            .setApplied(Wire.version(standing.applied()))
            .setCommitted(Wire.version(standing.committed()))
            .setDurable(Wire.version(report.durable()))
            .setPending(standing.applied().seqno() - standing.committed().seqno())
            .setWritable(report.writable())
            .setFailuresSurvivable(report.failuresSurvivable())
            .setLimitedBy(limit(report))
            .setConfirmed(standing.serving())
            .setHasLease(report.hasLease())
            .setOldestAvailable(Wire.version(sources.history().oldest()))
            .setPins(pins.size())
            .setCounters(counters(report.counters()));

    pins.stream().findFirst().map(Wire::version).ifPresent(status::setOldestPin);
    node.members().forEach(member -> status.addReplicas(progress(member, report)));
    return status.build();
  }

  private String limit(Report report) {
    long freeBytes = disk.freeBytes();
    if (freeBytes < LEAST_FREE_BYTES) {
      return "its disk is full, with " + (freeBytes >> 20) + " MiB free";
    }
    if (!report.limitedBy().isEmpty()) {
      return report.limitedBy();
    }
    if (disk.engine().writesSlowed()) {
      return "the storage engine, which is behind with compaction";
    }
    int queued = admission.queuedWrites();
    return queued > BACKLOG ? "execution: " + queued + " writes wait for their turn" : "";
  }

  private static Replica progress(NodeConfig.Member member, Report report) {
    Replica.Builder replica = describe(member).toBuilder();
    for (Report.Member seen : report.members()) {
      if (seen.name().equals(member.name())) {
        replica.setReachable(seen.reachable()).setConfirmed(seen.confirmed()).setLag(seen.lag());
      }
    }
    return replica.build();
  }

  private Counters counters(Report.Counters replica) {
    Disk sampled = disk;
    return ProcessUsage.counters()
        .setUptimeMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .setReplicatedBytes(sentBytes.getAsLong())
        .setLogBytes(replica.logBytes())
        .setLeaderChanges(replica.leaderChanges())
        .setRollbacks(replica.rollbacks())
        .setLastRollbackVersions(replica.lastRollbackVersions())
        .setLastRollbackMicros(TimeUnit.NANOSECONDS.toMicros(replica.lastRollbackNanos()))
        .setWritesAdmitted(tally.admitted())
        .setWritesShed(tally.failures(ErrorCode.OVERLOADED))
        .setConflicts(tally.failures(ErrorCode.CONFLICT))
        .setConnections(connections.getAsLong())
        .setWindowBytes(sources.store().usage().bytes())
        .setHistoryBytes(sampled.engine().historyBytes())
        .setDataDiskBytes(sampled.engine().diskBytes())
        .setFreeDiskBytes(sampled.freeBytes())
        .build();
  }
}
