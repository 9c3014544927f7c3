package io.tidemark.lab.drill;

import io.tidemark.lab.history.Event;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A majority of the nodes goes away from a leader that stays: once cut off, and once killed. */
final class NoMajority {
  private NoMajority() {}

  static void play(Stage stage) throws IOException {
    double cut = lose(stage, "cut off, each alone", node -> stage.network.partition(List.of(node)));
    double killed = lose(stage, "killed", node -> stage.cluster.process(node).kill());
    stage.trial.figures().put("healed_to_healthy_s", cut).put("restarted_to_healthy_s", killed);
  }

  private static double lose(Stage stage, String how, Consumer<String> fault) throws IOException {
    stage.hold(0.2);
    String leader = stage.nodes.awaitLeader();
    List<String> lost = stage.pick(stage.majority(), stage.network.others(List.of(leader)));
    stage.trial.note(lost + " are " + how);
    lost.forEach(fault);
    long startNanos = stage.trial.history.now();
    // At once, while the leader still has its lease and gives IDs that must then stay Pending.
    stage.trial.probes.line(leader).write(stage.trial.probes.newWrite(), false);
    stage.hold(0.15);
    stage.trial.history.add(new Event.NoMajority(stage.trial.history.since("", startNanos)));
    stage.mend();
    return stage.secondsUntilHealthy();
  }
}
