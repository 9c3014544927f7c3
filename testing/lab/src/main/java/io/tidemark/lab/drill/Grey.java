package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.link.Conditions;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Faults that leave a node or a link half working, one at a time, on long links and varied traffic.
 */
final class Grey {
  private static final Duration SLOW_SYNC = Duration.ofMillis(400);

  private interface Fault {
    void begin() throws IOException;
  }

  private final Stage stage;

  Grey(Stage stage) {
    this.stage = stage;
  }

  void play() throws IOException {
    if (FaultyDisk.isAvailable()) {
      endure("slow_follower_disk", () -> disk(follower()).slow(SLOW_SYNC));
      endure("slow_leader_disk", () -> disk(leader()).slow(SLOW_SYNC));
      endure("full_disk", () -> disk(follower()).fill());
    }
    endure(
        "lossy_link",
        () -> {
          List<String> home = stage.regionOf(leader());
          bothWays(
              home,
              stage.regionOf(stage.pickOne(stage.network.others(home))),
              link -> link.withLoss(0.02));
        });
    endure(
        "deaf_follower",
        () -> {
          List<String> deaf = List.of(follower());
          stage.network.change(stage.network.others(deaf), deaf, Conditions::withCut);
        });
    // The leader loses as many links as it can spare, and everyone else still reaches both sides.
    endure(
        "half_broken_mesh",
        () -> {
          List<String> leader = List.of(leader());
          bothWays(
              leader,
              stage.pick(stage.all.size() - stage.majority(), stage.network.others(leader)),
              Conditions::withCut);
        });
  }

  private void endure(String name, Fault fault) throws IOException {
    stage.trial.note(name);
    long start = stage.trial.now();
    fault.begin();
    stage.hold(0.12);
    stage.mend();
    long mended = stage.trial.now();
    stage.awaitHealthy();
    stage.trial.letBacklogClear();
    stage.hold(0.05);
    long end = stage.trial.now();
    stage.trial.measure(
        timeline ->
            stage
                .trial
                .figures()
                .putObject(name)
                .put("commit_gap_ms", timeline.longestGap(start, end).millis())
                .put("wait_max_ms", timeline.longestWaitMillis(start, end))
                .put(
                    "recovery_s",
                    timeline.secondsUntilCalm(mended).map(Figures::rounded).orElse(null)));
  }

  private void bothWays(List<String> one, List<String> other, UnaryOperator<Conditions> how) {
    stage.network.change(one, other, how);
    stage.network.change(other, one, how);
  }

  private String leader() {
    return stage.nodes.awaitLeader();
  }

  private String follower() {
    return stage.pickOne(stage.network.others(List.of(leader())));
  }

  private FaultyDisk disk(String node) {
    return stage.cluster.process(node).disk().orElseThrow();
  }
}
