package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.lab.load.PaymentProof;
import io.tidemark.lab.load.RepeatedAudit;
import io.tidemark.lab.load.measure.Timeline;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Market close with everything on: an archive, every bank's events and an audit. Under that load
 * each {@link SizeFault} is played in turn, and the new replica must then prove a payment from
 * before it joined. It runs on a local cluster or a running one, as its {@link Crew} does.
 */
final class DesignSize {
  /** An empty replica copies hundreds of gigabytes, and then builds its index. */
  private static final Duration PATIENCE = Duration.ofHours(1);

  private final Trial trial;
  private final Nodes nodes;
  private final Crew crew;
  private final Settings settings;
  private final Deaths deaths;
  private final PaymentProof proof;
  private @Nullable String newReplica;
  private long newReplicaStart;

  DesignSize(Trial trial, Nodes nodes, Crew crew, Settings settings) {
    this.trial = trial;
    this.nodes = nodes;
    this.crew = crew;
    this.settings = settings;
    deaths = new Deaths(() -> nodes.statuses(nodes.names()).values(), trial.history::now);
    proof = new PaymentProof(trial.load, trial.earlyPayment());
  }

  void play() throws IOException {
    try (var audit = new RepeatedAudit(trial.load);
        var _ = trial.showProgressEvery(Duration.ofSeconds(5))) {
      long start = trial.beginSpan();
      settings.hold(0.25);
      long end = trial.beginSpan();
      trial.measure(_ -> trial.describeDelays(start, end, trial.figures().putObject("healthy")));
      for (SizeFault fault : settings.faultsAmong(SizeFault.values())) {
        endure(fault);
      }
      if (newReplica != null) {
        takeStatement(newReplica);
        takeReceipt(newReplica);
      }
      audit.finish(trial.figures());
    }
    // A node may yet die of the last checks, and be back before anything else would miss it.
    trial.measure(_ -> requireNoDeaths(List.of()));
  }

  private void endure(SizeFault fault) throws IOException {
    requireNoDeaths(List.of());
    stopAtViolation();
    List<String> victims = victimsOf(fault, nodes.awaitLeader());
    String node = victims.getFirst();
    trial.note(fault + ": " + String.join(" ", victims));
    long start = trial.beginSpan();
    switch (fault) {
      case RESTARTED_FOLLOWER -> crew.restart(node);
      case REPLACED_REPLICA -> crew.empty(node);
      case SILENT_LEADER, SILENT_REGION -> crew.silence(victims);
      case STARVED_FOLLOWER, STARVED_LEADER -> crew.starve(node);
    }
    ObjectNode times = fault == SizeFault.REPLACED_REPLICA ? awaitCopy(node) : null;
    if (fault == SizeFault.RESTARTED_FOLLOWER || times != null) {
      awaitHealthy(victims);
    } else {
      settings.hold(0.25);
      crew.mend(victims);
    }
    long over = trial.now();
    awaitHealthy(victims);
    if (times != null) {
      newReplica = node;
      times.put("serves_after_s", seconds(over - newReplicaStart));
      takeStatement(node);
      times.put("statement_after_s", seconds(trial.now() - newReplicaStart));
      takeReceipt(node);
      times.put("proves_after_s", seconds(trial.now() - newReplicaStart));
      trial.note("the new replica: " + times);
    }
    trial.letBacklogClear();
    settings.hold(0.1);
    long end = trial.beginSpan();
    requireNoDeaths(victims);
    trial.measure(timeline -> describe(fault, timeline, start, over, end));
  }

  private List<String> victimsOf(SizeFault fault, String leader) {
    var cluster = trial.load.cluster();
    var followers = new ArrayList<>(nodes.names());
    followers.remove(leader);
    return switch (fault) {
      case RESTARTED_FOLLOWER, STARVED_FOLLOWER -> List.of(trial.nearestToLargestBank(followers));
      case REPLACED_REPLICA -> List.of(followers.getLast());
      case SILENT_LEADER, STARVED_LEADER -> List.of(leader);
      case SILENT_REGION -> cluster.namesIn(cluster.node(leader).region());
    };
  }

  /** A cluster should recover from a lost leader by itself, so that counts from the gap's start. */
  private void describe(SizeFault fault, Timeline timeline, long start, long over, long end) {
    Timeline.Gap gap = timeline.longestGap(start, end);
    boolean losesLeader = fault == SizeFault.SILENT_LEADER || fault == SizeFault.SILENT_REGION;
    long from = losesLeader ? timeline.longestGap(start, over).startNanos() : over;
    ObjectNode entry = trial.listFault(fault.toString(), start, end);
    entry
        .put("recovery_s", timeline.secondsUntilCalm(from).map(Figures::rounded).orElse(null))
        .put("commit_gap_ms", gap.millis())
        .put("wait_max_ms", timeline.longestWaitMillis(start, end));
  }

  /** Begins the new replica's times. They count from its own start, as an operator may be slow. */
  private ObjectNode awaitCopy(String node) {
    Await.until(
        node + " to have a state",
        PATIENCE,
        () -> {
          Optional<NodeStatus> status = nodes.status(node);
          status.ifPresent(
              own -> newReplicaStart = trial.now() - own.getCounters().getUptimeMs() * 1_000_000);
          return !trial.isClean()
              || status.filter(own -> own.getApplied().getSeqno() > 0).isPresent();
        });
    trial.note(node + " has a state");
    return trial
        .figures()
        .putObject("new_replica")
        .put("name", node)
        .put("copied_after_s", seconds(trial.now() - newReplicaStart));
  }

  private void takeStatement(String node) {
    trial.note("taking a statement from " + node);
    proof.statementError(node, PATIENCE).ifPresent(trial::fail);
  }

  private void takeReceipt(String node) {
    trial.note("taking a receipt from " + node);
    proof.receiptError(node, PATIENCE).ifPresent(trial::fail);
  }

  /**
   * Only a fault's victims may take long. It gives up at a violation, since a node that dies at
   * every start would never be healthy.
   */
  private void awaitHealthy(List<String> victims) {
    nodes.awaitHealthy(nodes.names().stream().filter(node -> !victims.contains(node)).toList());
    Await.until(
        "all nodes to be healthy",
        PATIENCE,
        () -> !trial.isClean() || nodes.isHealthy(nodes.names()));
    stopAtViolation();
    trial.note("all nodes are healthy");
  }

  private void stopAtViolation() {
    if (!trial.isClean()) {
      throw new IllegalStateException("it has found a violation");
    }
  }

  /**
   * It asks until the excused have answered, or their restart would count against the next fault.
   */
  private void requireNoDeaths(List<String> excused) {
    long since = trial.history.now();
    Await.until(
        excused + " to answer",
        PATIENCE,
        () -> {
          deaths.takeRestarted().stream()
              .filter(node -> !excused.contains(node))
              .forEach(node -> trial.fail(node + " has died, and was started again"));
          return !trial.isClean()
              || excused.stream().allMatch(node -> deaths.hasAnsweredSince(node, since));
        });
  }

  private static double seconds(long nanos) {
    return Figures.rounded(nanos / 1e9);
  }
}
