package io.tidemark.lab.drill;

import static io.tidemark.consensus.host.ConsensusSettings.chosenLease;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.admin.Await;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Question;
import io.tidemark.lab.history.probe.Line;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The links out of the leader's region are throttled until the leader is far ahead, and then cut.
 * The others go on, and after healing the whole region must undo its tail: once with the old leader
 * alive, and once with it killed and restarted. The probes read old versions and the index all
 * along.
 */
final class Rollback {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** About a twentieth of what a transaction needs: the leader makes progress, but falls behind. */
  private static final int THROTTLED_BYTES_PER_WRITE = 20;

  /** With less, the heartbeats' share of a link is too small for them, whatever the load. */
  private static final int LEAST_BYTES_PER_SECOND = 100_000;

  private static final int MOST_ROUNDS = 3;
  private static final String REPLAYED = "rounds_replayed";
  private static final int MOST_STARVED_ROUNDS = 10;
  private static final String STARVED = "rounds_starved";

  private record Outcome(
      long versions,
      double millis,
      long toldInvalid,
      double toldMillis,
      double healedToRightMillis) {
    void describe(ObjectNode figures) {
      figures
          .put("rolled_back_versions", versions)
          .put("rollback_ms", Figures.rounded(millis))
          .put("told_invalid", toldInvalid)
          .put("rollback_to_last_told_ms", Figures.rounded(toldMillis))
          .put("healed_to_right_answer_ms", Figures.rounded(healedToRightMillis));
    }
  }

  private static final class StoppedLeading extends IllegalStateException {
    private static final long serialVersionUID = 1;

    StoppedLeading(String message) {
      super(message);
    }
  }

  private Rollback() {}

  static void play(Stage stage) throws IOException {
    stage.trial.figures().put(REPLAYED, 0).put(STARVED, 0);
    Outcome alive = deposeDeepEnough(stage, false);
    Outcome dead = deposeDeepEnough(stage, true);
    new Outcome(
            Math.min(alive.versions(), dead.versions()),
            Math.max(alive.millis(), dead.millis()),
            Math.max(alive.toldInvalid(), dead.toldInvalid()),
            Math.max(alive.toldMillis(), dead.toldMillis()),
            Math.max(alive.healedToRightMillis(), dead.healedToRightMillis()))
        .describe(stage.trial.figures());
    alive.describe(stage.trial.figures().putObject("leader_alive"));
    dead.describe(stage.trial.figures().putObject("leader_dead"));
  }

  /**
   * The links go on delivering between the last look at the tail and the cut, so only the nodes can
   * say how deep a round was, afterwards. One that fell short is judged like any other, and is
   * followed by one that aims further.
   */
  private static Outcome deposeDeepEnough(Stage stage, boolean kill) throws IOException {
    long depth = stage.settings.depth();
    double millis = 0;
    double toldMillis = 0;
    double healedMillis = 0;
    for (int round = 1; ; round++) {
      Outcome outcome = depose(stage, kill, depth + depth * round * round / 10);
      millis = Math.max(millis, outcome.millis());
      toldMillis = Math.max(toldMillis, outcome.toldMillis());
      healedMillis = Math.max(healedMillis, outcome.healedToRightMillis());
      if (outcome.versions() >= depth) {
        return new Outcome(
            outcome.versions(), millis, outcome.toldInvalid(), toldMillis, healedMillis);
      }
      String shortfall = "only " + outcome.versions() + " versions of " + depth + " were undone";
      if (round == MOST_ROUNDS) {
        throw new IllegalStateException(MOST_ROUNDS + " rounds fell short; last, " + shortfall);
      }
      stage.trial.note("the round fell short: " + shortfall);
      count(stage, REPLAYED);
    }
  }

  private static void count(Stage stage, String figure) {
    stage.trial.figures().put(figure, stage.trial.figures().get(figure).asInt() + 1);
  }

  private static Outcome depose(Stage stage, boolean kill, long wanted) throws IOException {
    // Left to itself, leadership drifts to the best placed region, and might do so in mid-run.
    String leader = stage.all.getFirst();
    List<String> region = stage.regionOf(leader);
    TxId doomed = leadAndRunAhead(stage, leader, region, wanted);
    stage.network.partition(region);
    if (kill) {
      stage.cluster.process(leader).kill();
    }
    stage.trial.note(region + " are cut off" + (kill ? ", and " + leader + " is dead" : ""));
    stage.nodes.awaitLeader(stage.network.others(region));
    stage.cluster.start(region);
    stage.hold(0.1);

    Map<String, NodeStatus> before = stage.nodes.statuses(region);
    stage.trial.note("healing");
    long healedAt = System.nanoTime();
    stage.network.heal();
    region.forEach(node -> awaitRightAnswer(stage.trial.probes.line(node), doomed));
    double healedToRightMillis = (System.nanoTime() - healedAt) / 1e6;
    stage.awaitHealthy();

    List<Counters> undone =
        stage.nodes.statuses(region).values().stream()
            .filter(
                s ->
                    s.getCounters().getRollbacks()
                        > before
                            .getOrDefault(s.getNode(), NodeStatus.getDefaultInstance())
                            .getCounters()
                            .getRollbacks())
            .map(NodeStatus::getCounters)
            .toList();
    undone.forEach(
        c ->
            stage.trial.note(
                "undone: "
                    + c.getLastRollbackVersions()
                    + " versions in "
                    + c.getLastRollbackMicros()
                    + " us"));
    return new Outcome(
        undone.stream().mapToLong(Counters::getLastRollbackVersions).max().orElse(0),
        undone.stream().mapToLong(Counters::getLastRollbackMicros).max().orElse(0) / 1e3,
        undone.stream().mapToLong(Counters::getLastInvalidWrites).sum(),
        undone.stream()
                .mapToLong(c -> c.getLastRollbackMicros() + c.getLastInvalidMicros())
                .max()
                .orElse(0)
            / 1e3,
        healedToRightMillis);
  }

  /** A leader that stops leading fails the drill, unless the machine's own delays explain it. */
  private static TxId leadAndRunAhead(
      Stage stage, String leader, List<String> region, long wanted) {
    while (true) {
      var starvation = new Starvation(stage);
      stage.handOver(leader);
      stage.hold(0.15);
      try {
        return runAhead(stage, leader, region, wanted);
      } catch (StoppedLeading e) {
        Duration starved = starvation.worst();
        stage.trial.note(
            e.getMessage() + "; the machine starved the drill for " + starved.toMillis() + " ms");
        if (starved.compareTo(chosenLease().dividedBy(2)) < 0
            || stage.trial.figures().get(STARVED).asInt() == MOST_STARVED_ROUNDS) {
          throw e;
        }
        count(stage, STARVED);
        stage.network.heal();
        stage.awaitHealthy();
      }
    }
  }

  /**
   * Throttles until the leader is deep enough ahead, and returns an ID from the end of its tail.
   */
  private static TxId runAhead(Stage stage, String leader, List<String> region, long wanted) {
    long bandwidth =
        Math.max(LEAST_BYTES_PER_SECOND, (long) stage.settings.rate() * THROTTLED_BYTES_PER_WRITE);
    stage.trial.note("throttling the links out of " + region + " to " + bandwidth + " B/s");
    stage.network.change(
        region, stage.network.others(region), link -> link.withBandwidth(bandwidth));
    Await.until(
        leader + " to be " + wanted + " versions ahead",
        PATIENCE,
        () -> versionsAhead(stage, leader, region) >= wanted);
    Line line = stage.trial.probes.line(leader);
    return Await.value(
        leader + " to issue an ID",
        PATIENCE,
        () -> {
          var answer = line.write(stage.trial.probes.newWrite(), false);
          // One that no longer leads forwards the write, which may then commit.
          return statusAsLeader(stage, leader).isPresent() && answer instanceof Event.Issued issued
              ? Optional.of(issued.id())
              : Optional.empty();
        });
  }

  private static Optional<NodeStatus> statusAsLeader(Stage stage, String leader) {
    Optional<NodeStatus> status = stage.nodes.status(leader);
    if (status.isPresent() && !status.get().getRole().equals("leader")) {
      throw new StoppedLeading(
          leader + " stopped leading " + status.get().getPending() + " versions ahead");
    }
    return status;
  }

  /**
   * What the leader has on disk and nobody outside its region has. Its count of Pending versions is
   * more than that: it includes those whose acknowledgement is on its way, and they will survive.
   */
  private static long versionsAhead(Stage stage, String leader, List<String> region) {
    Optional<NodeStatus> status = statusAsLeader(stage, leader);
    List<String> others = stage.network.others(region);
    Map<String, NodeStatus> outside = stage.nodes.statuses(others);
    if (status.isEmpty() || outside.size() < others.size()) {
      return 0;
    }
    return status.get().getDurable().getSeqno()
        - outside.values().stream().mapToLong(s -> s.getApplied().getSeqno()).max().orElse(0);
  }

  /** Waits until the node calls the ID Invalid and serves its index again. */
  private static void awaitRightAnswer(Line line, TxId doomed) {
    var index = new Question(Event.Scope.HOLDS, Event.View.CURRENT, null, null);
    Await.until(
        line.node() + " to call " + doomed + " Invalid and serve current reads",
        PATIENCE,
        () ->
            line.ask(doomed, true).equals(Optional.of(TxStatus.INVALID))
                && line.read(index).isPresent());
  }
}
