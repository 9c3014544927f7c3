package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.drive.Schedule;
import io.tidemark.lab.load.drive.Schedule.Phase;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.report.Figures;

/**
 * One schedule, played by all drivers together.
 *
 * @param originNanos when it started, by {@link System#nanoTime}
 */
record Round(Schedule schedule, Tally tally, long originNanos, Meter meter) {
  int lastPhase() {
    return schedule.phases().size() - 1;
  }

  /** What the banks saw in a phase, and what the nodes spent on it. */
  ObjectNode figures(int index) {
    Phase phase = schedule.phases().get(index);
    return Figures.ofPhase(tally, schedule, index)
        .setAll(meter.between(originNanos + phase.startNanos(), originNanos + phase.endNanos()));
  }

  /** The elections since the round began, also those outside the measured part. */
  long leaderChanges() {
    return meter.between(originNanos, System.nanoTime()).path("leader_changes").asLong();
  }

  /** The few of them that tell one stage of a scenario from another. */
  ObjectNode brief(int index) {
    return figures(index)
        .retain(
            "rate",
            "committed_per_s",
            "wait_p50_ms",
            "wait_p99_ms",
            "excess_p50_ms",
            "excess_p99_ms",
            "excess_p999_ms",
            "driver_late_p99_ms",
            "leader_changes",
            "leader_cpu_us_per_tx",
            "rss_mb",
            "data_disk_mb",
            "aging_disk_mb",
            "open_files",
            "limited_by");
  }
}
