package io.tidemark.server.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tidemark.store.engine.DiskUsage;
import io.tidemark.wire.v1.ArchiveStatus;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** A node's status as meters. A figure that the node does not know is NaN. */
final class StatusMeters {
  private final MeterRegistry registry;
  private final MultiGauge tables;
  private final VitalsGauges vitals;
  private volatile NodeStatus status = NodeStatus.getDefaultInstance();

  StatusMeters(MeterRegistry registry) {
    this.registry = registry;
    vitals = new VitalsGauges(registry);
    flag("leader", "This node leads", s -> s.getRole().equals("leader"));
    flag("writable", "A write sent here can be expected to commit", NodeStatus::getWritable);
    flag("confirmed", "This node has caught up since it started", NodeStatus::getConfirmed);
    flag(
        "stopped", "This node serves nothing for the sake of a proved commit", NodeStatus::hasStop);
    flag("lease", "This node may show uncommitted state", NodeStatus::getHasLease);
    gauge("term", "The current term", NodeStatus::getTerm);
    gauge("applied.seqno", "The last version applied", s -> s.getApplied().getSeqno());
    gauge("committed.seqno", "The commit watermark", s -> s.getCommitted().getSeqno());
    gauge("durable.seqno", "The last version synced here", s -> s.getDurable().getSeqno());
    gauge("pending.versions", "Applied and not known to be committed", NodeStatus::getPending);
    gauge(
        "oldest.pending.seconds",
        "The age of the oldest pending version",
        s -> s.getOldestPendingMs() / 1e3);
    gauge(
        "ledger.time.ahead.seconds",
        "How far the ledger's time is ahead of the majority's wall clocks",
        s ->
            s.getClocks().hasLedgerMs()
                ? (s.getClocks().getLedgerMs() - s.getClocks().getMajorityMs()) / 1e3
                : 0);
    gauge(
        "failures.survivable",
        "How many more replicas may fail",
        NodeStatus::getFailuresSurvivable);
    gauge("pins", "Versions pinned by readers", NodeStatus::getPins);
    gauge(
        "oldest.pin.seqno",
        "The oldest pinned version",
        s -> s.hasOldestPin() ? s.getOldestPin().getSeqno() : Double.NaN);
    gauge("oldest.seqno", "The oldest readable version", s -> s.getOldestAvailable().getSeqno());
    archive("seqno", "The last version in the archive", a -> a.getThrough().getSeqno());
    archive(
        "behind.seconds", "The age of the oldest commit not archived", a -> a.getBehindMs() / 1e3);
    archive(
        "problem",
        "The archive is down, slow, damaged or ahead",
        a -> a.getProblem().isEmpty() ? 0 : 1);
    archive("ahead", "The archive holds commits that the cluster lacks", a -> a.getAhead() ? 1 : 0);
    archive(
        "disk.left.seconds",
        "How long the disk can bear the archive's problem",
        a -> a.hasDiskLeftSeconds() ? a.getDiskLeftSeconds() : Double.NaN);
    level("connections", "Open client connections", Counters::getConnections);
    level("window.bytes", "Memory held by the speculative window", Counters::getWindowBytes);
    level("history.bytes", "History on disk", Counters::getHistoryBytes);
    level("data.disk.bytes", "State and history on disk", Counters::getDataDiskBytes);
    level("undated.id.bytes", "Request IDs that are kept for good", Counters::getUndatedIdBytes);
    level("disk.free.bytes", "Free space under the data folder", Counters::getFreeDiskBytes);
    level("disk.size.bytes", "Size of the data folder's volume", Counters::getTotalDiskBytes);
    level(
        "disk.days.left",
        "Until the disk is full, at the last day's growth",
        c -> c.hasDiskDaysLeft() ? c.getDiskDaysLeft() : Double.NaN);
    level(
        "engine.level0.files",
        "Files waiting for their first compaction",
        Counters::getLevel0Files);
    total(
        "engine.skipped.deletes",
        "Deleted keys that scans passed over",
        Counters::getSkippedDeletes);
    total(
        "history.read.bytes",
        "History fetched by reads of old versions",
        Counters::getHistoryReadBytes);
    total("engine.scrubbed.bytes", "Cold files checked", Counters::getScrubbedBytes);
    tables =
        MultiGauge.builder("tidemark.table.bytes")
            .description("Estimated disk of the largest tables")
            .register(registry);
    level("process.rss.bytes", "Resident memory", Counters::getRssBytes);
    level("process.peak.rss.bytes", "Peak resident memory", Counters::getPeakRssBytes);
    level(
        "last.rollback.versions", "Undone by the last rollback", Counters::getLastRollbackVersions);
    level(
        "last.rollback.seconds", "Time of the last rollback", c -> c.getLastRollbackMicros() / 1e6);
    total("replication.sent.bytes", "Sent to other nodes", Counters::getReplicatedBytes);
    total("log.appended.bytes", "Appended to this node's log", Counters::getLogBytes);
    total("leader.changes", "Changes of leader seen", Counters::getLeaderChanges);
    total("rollbacks", "Rollbacks of uncommitted versions", Counters::getRollbacks);
  }

  synchronized void update(NodeStatus latest) {
    vitals.update(latest);
    boolean first = status.getReplicasCount() == 0;
    status = latest;
    tables.register(
        latest.getCounters().getTablesList().stream()
            // The operations port asks for no certificate, so it names no member.
            .filter(table -> !table.getName().startsWith(DiskUsage.UNDATED_OF))
            .map(table -> MultiGauge.Row.of(Tags.of("table", table.getName()), table.getBytes()))
            .toList(),
        true);
    for (int i = 0; first && i < latest.getReplicasCount(); i++) {
      String name = latest.getReplicas(i).getName();
      ofReplica(name, "lag.versions", "Versions not acknowledged", Replica::getLag);
      ofReplica(name, "reachable", "The leader hears it", r -> r.getReachable() ? 1 : 0);
    }
  }

  private void ofReplica(String node, String name, String help, ToDoubleFunction<Replica> value) {
    Gauge.builder(
            "tidemark.replica." + name,
            () ->
                status.getReplicasList().stream()
                    .filter(replica -> replica.getName().equals(node) && replica.hasLag())
                    .mapToDouble(value)
                    .findAny()
                    .orElse(Double.NaN))
        .description(help)
        .tag("replica", node)
        .register(registry);
  }

  private void archive(String name, String help, ToDoubleFunction<ArchiveStatus> value) {
    gauge(
        "archive." + name,
        help,
        s -> s.hasArchive() ? value.applyAsDouble(s.getArchive()) : Double.NaN);
  }

  private void flag(String name, String help, Predicate<NodeStatus> value) {
    gauge(name, help, s -> value.test(s) ? 1 : 0);
  }

  private void level(String name, String help, ToDoubleFunction<Counters> value) {
    gauge(name, help, s -> value.applyAsDouble(s.getCounters()));
  }

  private void gauge(String name, String help, ToDoubleFunction<NodeStatus> value) {
    Gauge.builder("tidemark." + name, () -> value.applyAsDouble(status))
        .description(help)
        .register(registry);
  }

  private void total(String name, String help, ToDoubleFunction<Counters> value) {
    FunctionCounter.builder(
            "tidemark." + name, this, meters -> value.applyAsDouble(meters.status.getCounters()))
        .description(help)
        .register(registry);
  }
}
