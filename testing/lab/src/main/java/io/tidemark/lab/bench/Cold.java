package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.traffic.Traffic;
import java.util.function.Predicate;
import picocli.CommandLine.Command;

@Command(name = "cold", description = "Steady traffic on several times more data than memory.")
final class Cold extends Steady {
  static final int COLD_RATIO = 6;

  Cold() {
    setDefaults(this, _ -> false);
  }

  /** Gives a scenario much data and small nodes, except by the options that were given. */
  static void setDefaults(Scenario scenario, Predicate<String> given) {
    if (!given.test("--accounts")) {
      scenario.traffic.accounts = 8_000_000;
    }
    if (!given.test("--node-heap-mb")) {
      scenario.venue.heapMegabytes = 768;
    }
    if (!given.test("--node-memory-mb")) {
      scenario.venue.memoryMegabytes = 512;
    }
  }

  @Override
  void play(Session session) {
    super.play(session);
    reportRatios(session);
  }

  /** The size of all accounts' details. */
  static long dataBytes(Traffic traffic) {
    return (long) traffic.accounts * traffic.detailsBytes;
  }

  /** Adds by how much the data exceeds the nodes' memory, and says so if that is too little. */
  static void reportRatios(Session session) {
    Traffic traffic = session.load().shared().traffic();
    ObjectNode summary = session.summary();
    long dataMegabytes = dataBytes(traffic) >> 20;
    long allowedMegabytes = session.meter().memoryAllowedBytes() >> 20;
    double ratio = (double) dataMegabytes / allowedMegabytes;
    summary
        .put("data_mb", dataMegabytes)
        .put("memory_allowed_mb", allowedMegabytes)
        .put("data_to_memory", Figures.rounded(ratio))
        .put(
            "disk_to_memory",
            Figures.rounded(summary.path("data_disk_mb").asDouble() / allowedMegabytes));
    if (ratio < COLD_RATIO) {
      session.say(
          "Note: this was not a cold run, as a node may use %,d MB, page cache included. Start each under a memory limit of at most %,d MB"
              .formatted(allowedMegabytes, dataMegabytes / COLD_RATIO));
    }
  }
}
