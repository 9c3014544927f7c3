package io.tidemark.lab.drill;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Network;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * What a drill's script works with. It also stands in for the service manager: a node that stops by
 * itself is started again, and that is a violation.
 */
final class Stage implements AutoCloseable {
  private static final Duration HAND_OVER_DEADLINE = Duration.ofSeconds(30);
  private static final Duration HAND_OVER_PATIENCE = Duration.ofMinutes(1);

  final LocalCluster cluster;
  final Network network;
  final Nodes nodes;
  final Trial trial;
  final Settings settings;
  final Random random;
  final List<String> all;

  private final ScheduledExecutorService supervisor = Executors.newSingleThreadScheduledExecutor();

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its executor.
  Stage(LocalCluster cluster, Trial trial, Settings settings) {
    this.cluster = cluster;
    this.trial = trial;
    this.settings = settings;
    network = cluster.network();
    nodes = cluster.nodes();
    all = nodes.names();
    random = new Random(settings.seed());
    supervisor.scheduleWithFixedDelay(() -> all.forEach(this::supervise), 1, 1, TimeUnit.SECONDS);
  }

  int majority() {
    return all.size() / 2 + 1;
  }

  /** Every node in the region of this one. */
  List<String> regionOf(String node) {
    return cluster.file().namesIn(cluster.file().node(node).region());
  }

  /** Some of the nodes, chosen by the seed. */
  List<String> pick(int count, List<String> among) {
    var shuffled = new ArrayList<>(among);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }

  String pickOne(List<String> among) {
    return pick(1, among).getFirst();
  }

  /** Lets the given share of the drill's length pass. */
  void hold(double share) {
    settings.hold(share);
  }

  /** Waits until every node is confirmed and takes writes, and returns how many seconds it took. */
  double secondsUntilHealthy() {
    long start = System.nanoTime();
    awaitHealthy();
    return Figures.rounded((System.nanoTime() - start) / 1e9);
  }

  void awaitHealthy() {
    nodes.awaitHealthy(all);
    trial.note("all nodes are healthy");
  }

  /** Moves leadership as an operator would, and waits until the node leads. */
  void handOver(String to) {
    Await.until(to + " to lead", HAND_OVER_PATIENCE, () -> tryHandOver(to));
  }

  /** An election that comes between is no fault of the hand-over, so the operator asks again. */
  private boolean tryHandOver(String to) {
    String from = nodes.awaitLeader();
    if (from.equals(to)) {
      return true;
    }
    trial.note(from + " hands over to " + to);
    try {
      nodes
          .stub(from, HAND_OVER_DEADLINE)
          .transferLeader(TransferLeaderRequest.newBuilder().setTo(to).build());
    } catch (StatusRuntimeException e) {
      boolean wasDeposed = String.valueOf(e.getMessage()).contains("the leader has stepped down");
      if (e.getStatus().getCode() != Status.Code.UNAVAILABLE && !wasDeposed) {
        throw e;
      }
      trial.note("no hand-over: " + e.getMessage());
    }
    return nodes.awaitLeader().equals(to);
  }

  void starve(String node) throws IOException {
    trial.note("%s is left %.2f cores".formatted(node, cluster.process(node).starve()));
  }

  /** Cuts a node's power, and starts it again with an empty disk. */
  void empty(String node) throws IOException {
    cluster.powerOff(node);
    Damage.EMPTY.applyTo(Path.of(cluster.file().node(node).data()), random);
    trial.history.add(new Event.OldDisk(trial.history.instant(node)));
    cluster.process(node).launch();
  }

  /** Undoes every fault, without waiting for the nodes to notice. */
  void mend() throws IOException {
    trial.note("mending");
    for (String node : all) {
      NodeProcess process = cluster.process(node);
      Optional<FaultyDisk> disk = process.disk();
      if (disk.isPresent()) {
        disk.get().mend();
      }
      process.endStarvation();
      if (process.isPaused()) {
        process.resume();
      }
      supervise(node);
      process.launch();
    }
    network.heal();
  }

  /** What each node says of itself, for the report of a drill that is stuck. */
  String describeNodes() {
    return nodes.statuses(all).values().stream()
        .map(
            s ->
                "\n    %s: %s of term %d, leader '%s', applied %s, committed %s, lease %s; %s"
                    .formatted(
                        s.getNode(),
                        s.getRole(),
                        s.getTerm(),
                        s.getLeader(),
                        Wire.txId(s.getApplied()),
                        Wire.txId(s.getCommitted()),
                        s.getHasLease(),
                        s.getLimitedBy()))
        .collect(Collectors.joining());
  }

  void keepLogs() throws IOException {
    for (String node : all) {
      Files.copy(
          cluster.process(node).log(),
          settings.evidence().resolve(node + ".log"),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @Override
  public void close() {
    supervisor.close();
  }

  private synchronized void supervise(String node) {
    NodeProcess process = cluster.process(node);
    if (process.crash().isEmpty()) {
      return;
    }
    trial.fail(node + " crashed:\n" + process.logTail());
    try {
      process.launch();
    } catch (IOException e) {
      trial.fail(node + " could not be started: " + e);
    }
  }
}
