package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.probe.Probes;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * The leader is lost three times: frozen, so that it is silent to everyone; cut off from its peers
 * while clients still reach it; and killed. Each time it comes back believing that it leads.
 */
final class Failover {
  private static final int MOST_REPLAYS = 2;

  private Failover() {}

  static void play(Stage stage) throws IOException {
    lose(stage, "frozen", leader -> stage.cluster.process(leader).pause());
    cutOff(stage);
    lose(stage, "killed", leader -> stage.cluster.process(leader).kill());
    // A write is doomed only if it reaches the leader before its lease ends, which is partly luck.
    int replayed = 0;
    for (; replayed < MOST_REPLAYS && !sawAnInvalidId(stage); replayed++) {
      stage.trial.note("no probe has been told Invalid");
      cutOff(stage);
    }
    stage.trial.figures().put("rounds_replayed", replayed);
  }

  private static void cutOff(Stage stage) throws IOException {
    Probes probes = stage.trial.probes;
    var attempt = new AtomicReference<Event.Attempt>();
    lose(
        stage,
        "cut_off",
        leader -> {
          stage.network.partition(List.of(leader));
          // At once, as the probes' own writes may all be waiting for a commit.
          attempt.set(probes.line(leader).write(probes.newWrite(), false));
        });
    if (attempt.get() instanceof Event.Issued doomed) {
      probes.line(doomed.span().node()).ask(doomed.id(), true);
    }
  }

  private static boolean sawAnInvalidId(Stage stage) {
    return stage.trial.history.events().stream()
        .anyMatch(event -> event instanceof Event.Told told && told.status() == TxStatus.INVALID);
  }

  private static void lose(Stage stage, String how, Consumer<String> fault) throws IOException {
    stage.hold(0.1);
    String leader = stage.nodes.awaitLeader();
    stage.trial.note("the leader " + leader + " is " + how.replace('_', ' '));
    long lostAt = stage.trial.beginSpan();
    fault.accept(leader);
    String next = stage.nodes.awaitLeader(stage.network.others(List.of(leader)));
    stage.trial.note(next + " leads");
    stage.hold(0.2);
    long returnedAt = stage.trial.beginSpan();
    stage.mend();
    stage.awaitHealthy();
    stage.trial.measure(
        timeline -> {
          ObjectNode round = stage.trial.figures().putObject(how);
          round.put("commit_gap_ms", timeline.longestGap(lostAt, returnedAt).millis());
          stage.trial.describeDelays(lostAt, returnedAt, round);
          long gapStart = timeline.longestGap(lostAt, returnedAt).startNanos();
          round.put(
              "recovery_s", timeline.secondsUntilCalm(gapStart).map(Figures::rounded).orElse(null));
        });
  }
}
