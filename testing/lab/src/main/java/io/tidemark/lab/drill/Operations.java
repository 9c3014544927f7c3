package io.tidemark.lab.drill;

import io.tidemark.lab.history.Event;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.v1.RevokeRequest;
import java.io.IOException;
import java.util.List;

/**
 * Planned work under load: leadership is handed over, every node gets a new certificate and is
 * restarted in turn, and a dead machine is replaced by an empty one at a new address.
 */
final class Operations {
  private interface Step {
    void run(Stage stage) throws IOException;
  }

  private Operations() {}

  static void play(Stage stage) throws IOException {
    time(stage, "transfer_leader", Operations::transferLeader);
    time(stage, "rolling_restart", Operations::restartInTurn);
    time(stage, "transfer_to_restarted", Operations::transferToRestarted);
    time(stage, "replace_machine", Operations::replaceMachine);
  }

  private static void time(Stage stage, String name, Step step) throws IOException {
    stage.hold(0.05);
    long start = stage.trial.now();
    step.run(stage);
    long end = stage.trial.now();
    stage.trial.measure(
        timeline ->
            stage
                .trial
                .figures()
                .putObject(name)
                .put("seconds", Figures.rounded((end - start) / 1e9))
                .put("commit_gap_ms", timeline.longestGap(start, end).millis())
                .put("wait_max_ms", timeline.longestWaitMillis(start, end)));
  }

  private static void transferLeader(Stage stage) {
    for (int i = 0; i < 3; i++) {
      stage.handOver(stage.pickOne(stage.network.others(List.of(stage.nodes.awaitLeader()))));
      stage.hold(0.05);
    }
  }

  /** A node that has just started has compiled nothing, and has nothing in its caches. */
  private static void transferToRestarted(Stage stage) throws IOException {
    String node = stage.pickOne(stage.network.others(List.of(stage.nodes.awaitLeader())));
    stage.trial.note("restarting " + node);
    stage.cluster.process(node).stop();
    stage.cluster.start(List.of(node));
    stage.awaitHealthy();
    stage.handOver(node);
    stage.hold(0.1);
  }

  private static void restartInTurn(Stage stage) throws IOException {
    for (String node : stage.all) {
      stage.trial.note("restarting " + node + " with a new certificate");
      stage.cluster.folder().certify(node, stage.cluster.file().node(node).url().getHost());
      stage.cluster.process(node).stop();
      stage.cluster.start(List.of(node));
      stage.awaitHealthy();
    }
  }

  private static void replaceMachine(Stage stage) throws IOException {
    String node = stage.pickOne(stage.all);
    stage.trial.note(node + " is dead, and is replaced");
    stage.cluster.powerOff(node);
    stage.nodes.revoke(
        RevokeRequest.newBuilder()
            .setSerial(stage.cluster.folder().serial(node))
            .setAtOnce(true)
            .build());
    stage.cluster.replaceMachine(node);
    stage.trial.history.add(new Event.OldDisk(stage.trial.history.instant(node)));
    stage.cluster.start(List.of(node));
    stage.awaitHealthy();
  }
}
