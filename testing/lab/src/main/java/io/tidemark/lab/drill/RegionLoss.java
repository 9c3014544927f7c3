package io.tidemark.lab.drill;

import io.tidemark.admin.Await;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.wire.v1.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** The largest region loses power, stays dark, and then catches up under load. */
final class RegionLoss {
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private RegionLoss() {}

  static void play(Stage stage) throws IOException {
    stage.hold(0.1);
    List<String> region = stage.regionOf(stage.all.getFirst());
    List<String> others = stage.network.others(region);
    stage.trial.note(region + " are lost");
    // Cut first, so that the others hear no connection close.
    stage.network.partition(region);
    for (String node : region) {
      stage.cluster.powerOff(node);
    }
    stage.trial.note(stage.nodes.awaitLeader(others) + " leads");
    stage.hold(0.25);
    long settledAt = stage.trial.now();
    stage.hold(0.25);
    long returnedAt = stage.trial.now();
    stage.mend();
    Await.until("the region to catch up", PATIENCE, () -> hasCaughtUp(stage));
    long caughtUpAt = stage.trial.now();
    stage.trial.note("the region has caught up");
    stage.hold(0.1);
    stage.trial.measure(
        timeline ->
            stage
                .trial
                .figures()
                .put(
                    "committed_per_s_without_region",
                    Math.round(timeline.commitsPerSecond(settledAt, returnedAt)))
                .put(
                    "committed_per_s_catching_up",
                    Math.round(timeline.commitsPerSecond(returnedAt, caughtUpAt)))
                .put("catch_up_s", Figures.rounded((caughtUpAt - returnedAt) / 1e9)));
  }

  /** Whether all are confirmed, and within half a second's writes of each other. */
  private static boolean hasCaughtUp(Stage stage) {
    Collection<NodeStatus> all = stage.nodes.statuses(stage.all).values();
    var seqnos =
        all.stream().mapToLong(status -> status.getCommitted().getSeqno()).summaryStatistics();
    return all.stream().filter(NodeStatus::getConfirmed).count() == stage.all.size()
        && seqnos.getMax() - seqnos.getMin() < stage.settings.rate() / 2 + 100;
  }
}
