package io.tidemark.lab.drill;

import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.link.Conditions;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Faults that leave a node or a link half working, one at a time, on long links and varied traffic.
 */
final class Grey {
  private static final Duration SLOW_SYNC = Duration.ofMillis(400);

  private static final Duration CLOCK_STEP = Duration.ofMinutes(10);

  /** What a narrow link carries for each write that is offered: about a tenth of its bytes. */
  private static final long NARROW_BYTES_PER_WRITE = 60;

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
      endure("stepped_clock", () -> disk(leader()).stepClock(CLOCK_STEP));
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
        "narrow_leader_link",
        () -> {
          List<String> leader = List.of(leader());
          bothWays(
              leader,
              stage.network.others(leader),
              link -> link.withBandwidth(NARROW_BYTES_PER_WRITE * stage.settings.rate()));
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
    endure(
        "emptied_follower",
        () -> {
          String node = follower();
          stage.cluster.powerOff(node);
          Damage.EMPTY.applyTo(Path.of(stage.cluster.file().node(node).data()), stage.random);
          stage.trial.history.add(new Event.OldDisk(stage.trial.history.instant(node)));
          stage.cluster.process(node).launch();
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
                    timeline.secondsUntilUsual(mended).map(Figures::rounded).orElse(null)));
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
