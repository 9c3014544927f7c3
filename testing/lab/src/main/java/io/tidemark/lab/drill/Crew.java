package io.tidemark.lab.drill;

import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.lab.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Whoever causes a script's faults. Each method returns once its fault has begun. */
sealed interface Crew {
  /** Stops a node and starts it again. */
  void restart(String node) throws IOException;

  /** Starts a node again with an empty disk. */
  void empty(String node) throws IOException;

  /** Has nodes answer nobody until {@link #mend}. */
  void silence(List<String> nodes);

  /** Leaves a node a third of the processor time that it uses, until {@link #mend}. */
  void starve(String node) throws IOException;

  /** Ends the silence or the starvation of these nodes. */
  void mend(List<String> nodes) throws IOException;

  /** The drill itself, on a local cluster. */
  record Local(Stage stage) implements Crew {
    @Override
    public void restart(String node) throws IOException {
      stage.cluster.process(node).stop();
      stage.cluster.process(node).launch();
    }

    @Override
    public void empty(String node) throws IOException {
      stage.empty(node);
    }

    @Override
    public void silence(List<String> nodes) {
      nodes.forEach(node -> stage.cluster.process(node).pause());
    }

    @Override
    public void starve(String node) throws IOException {
      stage.starve(node);
    }

    @Override
    public void mend(List<String> nodes) throws IOException {
      stage.mend();
    }
  }

  /** The operator of a running cluster, who is told each step in a line with {@code NOW:}. */
  record Operator(Trial trial, Nodes cluster) implements Crew {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    @Override
    public void restart(String node) {
      awaitSilence("stop " + node, List.of(node));
      tell("start " + node);
    }

    @Override
    public void empty(String node) {
      awaitSilence("kill " + node + ", and leave it down", List.of(node));
      trial.history.add(new Event.OldDisk(trial.history.instant(node)));
      tell("empty the data folder of " + node + ", and start it");
    }

    @Override
    public void silence(List<String> nodes) {
      awaitSilence("freeze " + String.join(" ", nodes), nodes);
    }

    /** No answer of a node shows that it is starved, so this cannot wait for the operator. */
    @Override
    public void starve(String node) {
      tell("leave " + node + " a third of the processor time that it uses");
    }

    @Override
    public void mend(List<String> nodes) {
      tell("resume " + String.join(" ", nodes));
    }

    private void awaitSilence(String step, List<String> nodes) {
      tell(step);
      Await.until("somebody to " + step, PATIENCE, () -> cluster.statuses(nodes).isEmpty());
    }

    private void tell(String step) {
      trial.note("NOW: " + step);
    }
  }
}
