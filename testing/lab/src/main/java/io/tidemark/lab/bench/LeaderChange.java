package io.tidemark.lab.bench;

import io.tidemark.admin.Await;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Source;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times what banks notice of one fault or planned step, on a cluster that is warm. */
@Command(
    name = "failover",
    description = "The reference traffic, through the loss of a leader or a planned step.")
final class LeaderChange extends Scenario {
  /** The writes that are under way at the fault must belong to the measured part. */
  private static final Duration LEAD_IN = Duration.ofSeconds(1);

  private static final Duration HAND_OVER_DEADLINE = Duration.ofSeconds(30);

  /** What befalls the cluster. A frozen process is silent, and closes no connection. */
  enum Fault {
    FREEZE,
    FREEZE_REGION,
    HAND_OVER,
    RESTART,
    RESTART_FOLLOWER
  }

  @Option(names = "--fault", description = "${COMPLETION-CANDIDATES} (${DEFAULT-VALUE}).")
  private Fault fault = Fault.FREEZE;

  LeaderChange() {
    seconds = 15;
  }

  @Override
  void validate() {
    Traffic.within("--seconds", seconds, 2, 200);
    if (!venue.isLocal()) {
      throw new IllegalArgumentException(
          "this scenario needs a local cluster; on yours, run 'steady' and cause the fault yourself");
    }
  }

  @Override
  void play(Session session) {
    Load load = session.load();
    Schedule schedule = warmUp(rate).then(rate, measured()).then(rate, measured());
    Schedule.Phase last = schedule.phases().getLast();
    var origin = new CompletableFuture<Long>();
    CompletableFuture<Void> inflicted =
        origin.thenAcceptAsync(
            originNanos -> {
              sleepUntil(originNanos + last.startNanos() + LEAD_IN.toNanos());
              inflict(session, originNanos + last.endNanos());
            },
            Thread.ofPlatform().name("fault").daemon()::start);

    List<Source> sources = Source.openLoop(load.shared(), load.banks(), schedule);
    Round round = session.play(schedule, sources, origin::complete);
    inflicted.join();
    cluster().nodes().awaitHealthy(cluster().file().names());
    session.headline(round);
    session.summary().put("fault", fault.name()).set("before", round.brief(round.lastPhase() - 1));
  }

  private void inflict(Session session, long untilNanos) {
    String leader = session.load().watch().leader();
    String follower = session.followers().getFirst();
    switch (fault) {
      case FREEZE -> freeze(List.of(leader), untilNanos);
      case FREEZE_REGION -> freeze(regionOf(leader), untilNanos);
      case HAND_OVER -> {
        var request = TransferLeaderRequest.newBuilder().setTo(follower).build();
        var _ = cluster().nodes().stub(leader, HAND_OVER_DEADLINE).transferLeader(request);
      }
      case RESTART -> restart(leader);
      case RESTART_FOLLOWER -> restart(follower);
    }
  }

  private List<String> regionOf(String node) {
    String region = cluster().file().node(node).region();
    return cluster().file().names().stream()
        .filter(other -> cluster().file().node(other).region().equals(region))
        .toList();
  }

  private void freeze(List<String> nodes, long untilNanos) {
    nodes.forEach(node -> cluster().process(node).pause());
    sleepUntil(untilNanos);
    nodes.forEach(node -> cluster().process(node).resume());
  }

  private void restart(String node) {
    cluster().process(node).stop();
    try {
      cluster().start(List.of(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private LocalCluster cluster() {
    return venue.local().orElseThrow();
  }

  private static void sleepUntil(long nanos) {
    Await.sleep(Duration.ofNanos(Math.max(0, nanos - System.nanoTime())));
  }
}
