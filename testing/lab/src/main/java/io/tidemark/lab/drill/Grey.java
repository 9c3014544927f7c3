package io.tidemark.lab.drill;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.load.report.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Plays each {@link GreyFault} in turn, on long links and varied traffic. */
final class Grey {
  private Grey() {}

  static void play(Stage stage) throws IOException {
    List<GreyFault> faults =
        stage.settings.faultsAmong(GreyFault.values()).stream()
            .filter(fault -> !fault.needsFaultyDisk() || FaultyDisk.isAvailable())
            .toList();
    try (var _ = stage.trial.showProgressEvery(Duration.ofSeconds(1))) {
      for (GreyFault fault : faults) {
        endure(stage, fault);
      }
    }
  }

  private static void endure(Stage stage, GreyFault fault) throws IOException {
    Trial trial = stage.trial;
    trial.note(fault.toString());
    long start = trial.beginSpan();
    int leadersBefore = trial.load.watch().leadersSeen();
    var _ = trial.limits.takeCommonest();
    fault.begin(stage);
    stage.hold(0.12);
    List<String> named = trial.limits.takeCommonest();
    stage.mend();
    long mended = trial.beginSpan();
    stage.awaitHealthy();
    trial.letBacklogClear();
    stage.hold(0.05);
    long end = trial.now();
    int leaderChanges = trial.load.watch().leadersSeen() - leadersBefore;
    trial.measure(
        timeline -> {
          Double recovery = timeline.secondsUntilUsual(mended).map(Figures::rounded).orElse(null);
          trial
              .listFault(fault.toString(), start, mended)
              .put("recovery_s", recovery)
              .put("leader_changes", leaderChanges);
          ObjectNode figures = trial.figures().putObject(fault.toString());
          figures
              .put("commit_gap_ms", timeline.longestGap(start, end).millis())
              .put("wait_max_ms", timeline.longestWaitMillis(start, end))
              .put("recovery_s", recovery);
          named.forEach(figures.putArray("limited_by")::add);
        });
  }
}
