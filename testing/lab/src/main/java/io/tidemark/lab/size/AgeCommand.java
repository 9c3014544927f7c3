package io.tidemark.lab.size;

import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench age}. */
@Command(
    name = "age",
    description = {
      "Gives one replica's store a scaled-down month of payments and undated request IDs.",
      "Compares what writes, reads and a start cost on its first day and on its last."
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class AgeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", description = "Where to make a folder, which is deleted afterwards.")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--days", description = "The store's final age (${DEFAULT-VALUE}).")
  private int days = 30;

  @Option(names = "--segments-per-day", description = "A busy node makes 8,640 (${DEFAULT-VALUE}).")
  private int segmentsPerDay = 60;

  @Option(
      names = "--payments-per-segment",
      description = "Each has an undated ID. A busy node has 400,000 (${DEFAULT-VALUE}).")
  private int paymentsPerSegment = 4000;

  @Option(names = "--memory-mb", description = "The engine's memory (${DEFAULT-VALUE}).")
  private long memoryMb = EngineOptions.LEAST_MEMORY_BYTES >> 20;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Mixin private final Report.Output output = new Report.Output();

  @Override
  public Integer call() throws IOException {
    Traffic.within("--days", days, 2, 10_000);
    Traffic.within("--segments-per-day", segmentsPerDay, 1, 100_000);
    Traffic.within("--payments-per-segment", paymentsPerSegment, AgedStore.PAYEES, 400_000);
    Violations violations = new Violations();
    Report report = new Report("age", "Tidemark, one store", seed, violations);
    report.summary().put("days", days).put("segments", (long) days * segmentsPerDay);
    EngineOptions options = EngineOptions.DEFAULT.withMemoryBytes(memoryMb << 20);
    Path folder = Files.createTempDirectory(parent, "tidemark-age");
    try (var store = new AgedStore(folder, options, paymentsPerSegment, seed, violations)) {
      measure(store, report);
    } finally {
      Trees.delete(folder);
    }
    return report.publish(output, spec.commandLine().getOut());
  }

  private void measure(AgedStore store, Report report) throws IOException {
    store.liveADay(segmentsPerDay);
    var _ = store.costs(); // Warms the code up, which would otherwise make the first day dear.
    Map<String, Double> first = store.costs();
    for (int day = 2; day <= days; day++) {
      store.liveADay(segmentsPerDay);
      spec.commandLine().getErr().println("Day " + day);
    }
    double worst = 0;
    for (Map.Entry<String, Double> last : store.costs().entrySet()) {
      double before = first.getOrDefault(last.getKey(), 0.0);
      report
          .summary()
          .putObject(last.getKey())
          .put("first_day", rounded(before))
          .put("last_day", rounded(last.getValue()));
      worst = Math.max(worst, last.getValue() / before);
    }
    report.summary().put("worst_cost_ratio", rounded(worst));
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
