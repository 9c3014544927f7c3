package io.tidemark.server.front.operation;

import static java.util.stream.Collectors.joining;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.consensus.history.Missing;
import io.tidemark.consensus.history.Stop;
import io.tidemark.log.Ancestry;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.start.ReadyCheck;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.config.LastingPlaces;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.keys.Volumes;
import io.tidemark.server.metrics.PendingAge;
import io.tidemark.server.metrics.Probes;
import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.server.metrics.Waits;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.vitals.HeldRequests;
import io.tidemark.server.vitals.PeersVitals;
import io.tidemark.server.vitals.SupportFacts;
import io.tidemark.server.vitals.VitalSigns;
import io.tidemark.server.vitals.VitalsMeter;
import io.tidemark.store.app.Deployment;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.store.engine.EngineStats;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.ExplainRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.NodeStop;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.StatusRequest;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Gathers a node's status. What needs the disk is sampled apart, so a stalled one hides nothing.
 */
public final class NodeStatuses {
  private static final Duration CORE_DEADLINE = Duration.ofSeconds(2);

  /** Gates hold this many writes only while one of them limits the rate. */
  private static final int BACKLOG = 1000;

  /** A status names at most this many of the applications' faulty functions. */
  private static final int MOST_FAULTS = 10;

  /** With less, the next file of the log or the engine may not fit. */
  private static final long LEAST_FREE_BYTES = 64L << 20;

  private static final String RELEASE =
      Objects.requireNonNullElse(
          NodeStatuses.class.getPackage().getImplementationVersion(), "unpackaged");

  private record Disk(EngineStats engine, long freeBytes, long totalBytes, long openFiles) {}

  private final Supplier<NodeConfig> config;
  private final Sources sources;
  private final RequestCounts tally;
  private final LongSupplier sentBytes;
  private final LongSupplier connections;
  private final Supplier<String> auditLimit;
  private final Probes probes;
  private final VitalSigns vitalSigns;
  private final boolean isVolumeEncrypted;
  private final List<String> warnings;

  /** Not the process's start: a node that meets damage starts afresh within its process. */
  private final long startNanos = System.nanoTime();

  private final PendingAge pendingAge = new PendingAge();
  private volatile Disk disk;
  private volatile DiskUsage usage = DiskUsage.NONE;

  public NodeStatuses(
      Supplier<NodeConfig> config,
      Sources sources,
      RequestCounts tally,
      Peers peers,
      LongSupplier connections,
      Supplier<String> auditLimit,
      Probes probes,
      LongSupplier pausedNanos) {
    this.probes = probes;
    this.auditLimit = auditLimit;
    this.config = config;
    this.sources = sources;
    this.tally = tally;
    this.sentBytes = peers::sentBytes;
    this.connections = connections;
    this.warnings = LastingPlaces.warnings(config.get().data(), Logbooks.here());
    this.isVolumeEncrypted = Volumes.isEncrypted(config.get().data());
    this.disk = sample(config.get(), sources);
    var meter =
        new VitalsMeter(
            sources.replica().writeFlow(),
            tally.identities(),
            probes.syncs(),
            () -> sources.procedureMeters().reruns() + tally.failures(ErrorCode.CONFLICT),
            pausedNanos,
            () -> disk.engine().writesSlowed());
    vitalSigns =
        new VitalSigns(
            config.get().name(), sources.replica(), meter, tally.notes(), new PeersVitals(peers));
  }

  /** Whoever made this starts and closes them. */
  public VitalSigns vitalSigns() {
    return vitalSigns;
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
    usage = sources.engine().diskUsage();
  }

  /** Call it every {@link PendingAge#PERIOD}. */
  public synchronized void samplePending() {
    ReplicaStatus now = sources.replica().replicaStatus();
    pendingAge.note(System.nanoTime(), now.applied().seqno(), now.committed().seqno());
  }

  /** Fails if the core thread does not answer in time. */
  public CompletableFuture<NodeStatus> status() {
    return Tasks.within(CORE_DEADLINE, sources.replica().report()).thenApplyAsync(this::describe);
  }

  /** Leaves out tables and rows for a member, who is not told what the others store. */
  static NodeStatus shownTo(Principal caller, NodeStatus status) {
    if (caller.readsEverything()) {
      return status;
    }
    NodeStatus.Builder shown = status.toBuilder().clearWarnings();
    shown.setVitals(VitalSigns.shownTo(caller, status.getVitals()));
    shown.getCountersBuilder().clearTables();
    shown
        .getApplicationsBuilderList()
        .forEach(each -> each.setReason(Deployment.Refusal.withoutRow(each.getReason())));
    return shown.build();
  }

  /** Call it every {@link EventReaders#SAMPLE_PERIOD}. */
  public void sampleCommits() {
    tally.eventReaders().noteCommitted(sources.replica().replicaStatus().committed().seqno());
  }

  /** The status for this caller, with whatever else it has asked for. */
  NodeStatus answer(Principal caller, StatusRequest request, NodeStatus status) {
    NodeStatus.Builder shown = shownTo(caller, status).toBuilder();
    if (request.getTraffic()) {
      shown
          .getTrafficBuilder()
          .setBoot(startNanos)
          .addAllWaitBoundsMs(Waits.BOUNDS_MS)
          .addAllEventReaders(tally.eventReaders().shownTo(caller))
          .addAllIdentities(tally.identities().shownTo(caller))
          .addAllProcedures(
              caller.role() == Role.MEMBER ? List.of() : sources.procedureMeters().counts());
    }
    if (request.hasExplain()) {
      ExplainRequest question = request.getExplain();
      shown.setExplanation(
          vitalSigns.explain(caller, question).toBuilder()
              .addAllHeld(
                  HeldRequests.find(sources.store(), sources.preparer(), caller, question)));
    }
    if (request.getSupport()) {
      if (!caller.readsEverything()) {
        throw TidemarkException.forbidden("only an administrator or an auditor may take a bundle");
      }
      shown
          .getSupportBuilder()
          .putAllMachine(SupportFacts.machine(config.get()))
          .setMetrics(SupportFacts.bounded(probes.scrape(Optional.of(status))))
          .setThreads(SupportFacts.threads())
          .addAllHistory(vitalSigns.history())
          .addAllWarnings(warnings);
    }
    return shown.build();
  }

  private static Disk sample(NodeConfig config, Sources sources) {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return new Disk(
        sources.engine().stats(),
        config.data().toFile().getUsableSpace(),
        config.data().toFile().getTotalSpace(),
        system.getOpenFileDescriptorCount());
  }

  private NodeStatus describe(Report report) {
    samplePending();
    NodeConfig node = config.get();
    ReplicaStatus replicaStatus = report.replicaStatus();
    List<ApplicationStatus> applications = sources.applications().get();
    Readiness readiness =
        report
            .readiness()
            .require(
                ReadyCheck.REVOCATIONS,
                sources.revocations().isComplete(),
                "its list of revocations was damaged, and is being rebuilt")
            .require(ReadyCheck.REVOCATIONS, !awaitsConfirmation(), Revocations.UNCONFIRMED)
            .requireRunnable(applications);
    List<TxId> pins = sources.history().pinned();
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setNode(node.name())
            .setClusterId(node.cluster())
            .setRelease(RELEASE)
            .setVitals(vitalSigns.latest())
            .addAllPeersVitals(vitalSigns.ofPeers())
            .setSigns(Attestor.signs(replicaStatus))
            .setVolumeEncrypted(isVolumeEncrypted)
            .addAllWarnings(warnings)
            .addAllWarnings(sources.procedureMeters().sweepWarnings())
            .setIncarnation(node.incarnation())
            .setRehearsal(replicaStatus.terms().isRehearsal())
            .setRegion(node.self().region())
            .setRole(report.role())
            .setLeader(Objects.requireNonNullElse(replicaStatus.leader(), ""))
            .setTerm(replicaStatus.term())
            .setApplied(Wire.version(replicaStatus.applied()))
            .setCommitted(Wire.version(replicaStatus.committed()))
            .setDurable(Wire.version(report.durable()))
            .setPending(replicaStatus.applied().seqno() - replicaStatus.committed().seqno())
            .setOldestPendingMs(pendingAge.at(System.nanoTime()).toMillis())
            .setWritable(report.writable())
            .setFailuresSurvivable(report.failuresSurvivable())
            .setLimitedBy(limit(report))
            .setConfirmed(replicaStatus.serving())
            .setHasLease(report.hasLease())
            .setOldestAvailable(Wire.version(sources.history().oldest()))
            .setPins(pins.size())
            .addAllApplications(applications)
            .addAllUnmet(readiness.describe())
            .setLeaderRegion(
                Objects.requireNonNullElse(sources.placement().get().leaderRegion(), ""))
            .addAllDrained(sources.placement().get().drained())
            .setCounters(counters(report.counters()));

    sources.archive().status().ifPresent(status::setArchive);
    MajorityClock clock = sources.clock();
    if (clock.isKnown()) {
      var clocks = status.getClocksBuilder();
      clocks.setOwnMs(clock.ownMillis()).setMajorityMs(clock.millis());
      clock.ledger().reading().ifPresent(clocks::setLedgerMs);
      clock.ledger().refusal().ifPresent(clocks::setRefusal);
    }
    Optional.ofNullable(replicaStatus.stop()).map(NodeStatuses::stop).ifPresent(status::setStop);
    pins.stream().findFirst().map(Wire::version).ifPresent(status::setOldestPin);
    node.members().forEach(member -> status.addReplicas(progress(describe(member), report)));
    report.members().stream()
        .filter(member -> node.member(member.name()).isEmpty())
        .map(member -> Replica.newBuilder().setName(member.name()).build())
        .forEach(member -> status.addUnlistedReplicas(progress(member, report)));
    Ancestry ancestry = replicaStatus.ancestry();
    if (ancestry != null) {
      status.setHistory(ancestry.id().hex());
      for (Ancestry.Ancestor each : ancestry.ancestors()) {
        status
            .addAncestorsBuilder()
            .setHistory(each.id().hex())
            .setCutAt(Wire.version(each.cutAt()));
      }
    }
    return status.build();
  }

  private String limit(Report report) {
    long freeBytes = disk.freeBytes();
    if (freeBytes < LEAST_FREE_BYTES) {
      return "its disk is full, with " + (freeBytes >> 20) + " MiB free";
    }

    if (report.writable() && awaitsConfirmation()) {
      return Revocations.UNCONFIRMED;
    }
    long committedTerm = report.replicaStatus().committed().term();
    if (committedTerm > 0 && committedTerm < config.get().incarnation()) {
      return "it was made by init --from, and started without a restore; begin again with init";
    }
    if (!report.limitedBy().isEmpty()) {
      return report.limitedBy();
    }
    String blocked = sources.replica().writeFlow().blocked();
    if (!blocked.isEmpty()) {
      return "execution: blocked in " + blocked;
    }
    if (disk.engine().writesSlowed()) {
      return "the storage engine, which is behind with compaction";
    }
    GateCounts gates = sources.replica().writeFlow().gates();
    Gate gate = gates.busiest();
    if (gates.heldInAll() > BACKLOG) {
      return "%s: %d writes wait because %s"
          .formatted(gate.label(), gates.held(gate), gate.cause());
    }
    String audits = auditLimit.get();
    return audits.isEmpty()
        ? sources.catalog().faults().stream().limit(MOST_FAULTS).collect(joining("; "))
        : audits;
  }

  private static NodeStop stop(Stop stop) {
    var described = NodeStop.newBuilder().setKind(stop.kind().name()).setReason(stop.reason());
    for (Missing each : stop.missing()) {
      described
          .addMissingBuilder()
          .setTxid(Wire.version(each.id()))
          .addAllHolders(each.holders())
          .addAllPossibleHolders(each.possibleHolders());
    }
    return described.build();
  }

  private boolean awaitsConfirmation() {
    return !sources.revocations().owedConfirmations().isEmpty();
  }

  private static Replica progress(Replica member, Report report) {
    Replica.Builder replica = member.toBuilder().setNonVoter(true);
    for (Overview.Member seen : report.members()) {
      if (seen.name().equals(member.getName())) {
        replica.setReachable(seen.reachable()).setConfirmed(seen.confirmed()).setLag(seen.lag());
        replica.setStalled(seen.stalled()).setGeneration(seen.node().generation());
        replica.setNonVoter(!seen.suffrage().votes());
      }
    }
    return replica.build();
  }

  private Counters counters(Report.Counters replica) {
    Disk sampled = disk;
    Counters.Builder counters = ProcessUsage.counters();
    usage.daysLeft(sampled.freeBytes()).ifPresent(counters::setDiskDaysLeft);
    usage
        .tableBytes()
        .forEach((name, bytes) -> counters.addTablesBuilder().setName(name).setBytes(bytes));
    return counters
        .setLevel0Files(sampled.engine().level0Files())
        .setSkippedDeletes(sampled.engine().skippedDeletes())
        .setHistoryReadBytes(sampled.engine().undoBytesRead())
        .setScrubbedBytes(sampled.engine().scrubbedBytes())
        .setUptimeMs(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
        .setReplicatedBytes(sentBytes.getAsLong())
        .setLogBytes(replica.logBytes())
        .setLeaderChanges(replica.leaderChanges())
        .setRollbacks(replica.rollbacks())
        .setLastRollbackVersions(replica.lastRollbackVersions())
        .setLastRollbackMicros(TimeUnit.NANOSECONDS.toMicros(replica.lastRollbackNanos()))
        .setLastInvalidWrites(tally.invalidReplies().count())
        .setLastInvalidMicros(TimeUnit.NANOSECONDS.toMicros(tally.invalidReplies().nanos()))
        .setWritesAdmitted(tally.admitted())
        .setWritesShed(tally.failures(ErrorCode.OVERLOADED))
        .setConflicts(tally.failures(ErrorCode.CONFLICT))
        .setConnections(connections.getAsLong())
        .setWindowBytes(sources.store().usage().bytes())
        .setHistoryBytes(sampled.engine().historyBytes())
        .setDataDiskBytes(sampled.engine().diskBytes())
        .setUndatedIdBytes(sampled.engine().undatedIdBytes())
        .setOpenFiles(sampled.openFiles())
        .setFreeDiskBytes(sampled.freeBytes())
        .setTotalDiskBytes(sampled.totalBytes())
        .build();
  }
}
