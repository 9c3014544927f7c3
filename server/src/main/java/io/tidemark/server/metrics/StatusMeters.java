package io.tidemark.server.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** A node's status as meters. A figure that the node does not know is NaN. */
final class StatusMeters {
  private final MeterRegistry registry;
  private volatile NodeStatus status = NodeStatus.getDefaultInstance();

  StatusMeters(MeterRegistry registry) {
    this.registry = registry;
    flag("leader", "This node leads", s -> s.getRole().equals("leader"));
    flag("writable", "A write sent here can be expected to commit", NodeStatus::getWritable);
    flag("confirmed", "This node has caught up since it started", NodeStatus::getConfirmed);
    flag("lease", "This node may show uncommitted state", NodeStatus::getHasLease);
    gauge("term", "The current term", NodeStatus::getTerm);
    gauge("applied.seqno", "The last version applied", s -> s.getApplied().getSeqno());
    gauge("committed.seqno", "The commit watermark", s -> s.getCommitted().getSeqno());
    gauge("durable.seqno", "The last version synced here", s -> s.getDurable().getSeqno());
    gauge("pending.versions", "Applied and not known to be committed", NodeStatus::getPending);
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
    level("connections", "Open client connections", Counters::getConnections);
    level("window.bytes", "Memory held by the speculative window", Counters::getWindowBytes);
    level("history.bytes", "History on disk", Counters::getHistoryBytes);
    level("data.disk.bytes", "State and history on disk", Counters::getDataDiskBytes);
    level("disk.free.bytes", "Free space under the data folder", Counters::getFreeDiskBytes);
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

  void update(NodeStatus latest) {
    boolean first = status.getReplicasCount() == 0;
    status = latest;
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
