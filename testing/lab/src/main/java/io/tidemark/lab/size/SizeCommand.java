package io.tidemark.lab.size;

import io.tidemark.api.TxId;
import io.tidemark.lab.load.check.Violations;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Generator;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.store.Store;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.os.Trees;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tidemark bench size}. */
@Command(
    name = "size",
    description = {
      "Loads one replica's store with --accounts balances, with no cluster around it.",
      "Measures its restart, transfers, memory, rollback and audits at that size."
    })
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
public final class SizeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", description = "Where to make a folder, which is deleted afterwards.")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--memory-mb", description = "The engine's memory (${DEFAULT-VALUE}).")
  private long memoryMb = EngineOptions.DEFAULT.memoryBytes() >> 20;

  @Option(names = "--rate", description = "Most transactions a second (no limit).")
  private double rate = 1e7;

  @Option(names = "--seconds", description = "The measured part (${DEFAULT-VALUE}).")
  private int seconds = 30;

  @Option(names = "--executors", description = "Threads that run requests (${DEFAULT-VALUE}).")
  private int executors = 4;

  @Option(names = "--stored-ids", description = "Random request IDs to store beforehand (none).")
  private long storedIds;

  @Option(names = "--seed", description = "Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Mixin private final Traffic traffic = smallKeysOnly();
  @Mixin private final Report.Output output = new Report.Output();

  @Override
  public Integer call() throws IOException, InterruptedException {
    traffic.validate();
    Traffic.within("--rate", rate, 1, 1e7);
    Traffic.within("--seconds", seconds, 1, 86_400);
    Traffic.within("--stored-ids", (double) storedIds, 0, 1e12);
    Traffic.within("--executors", executors, 1, 256);
    if (traffic.holds + traffic.captures + traffic.releases + traffic.nettings > 0
        || (traffic.rewrites > 0 && traffic.detailsBytes == 0)) {
      throw new IllegalArgumentException(
          "size sends only transfers, and rewrites if --details-bytes is given");
    }
    Violations violations = new Violations();
    Report report = new Report("size", "Tidemark, one store", seed, violations);
    report.summary().put("accounts", traffic.accounts).put("engine_memory_mb", memoryMb);
    Generator.Shared shared = new Generator.Shared(traffic, List.of("here"), seed);
    Path folder = Files.createTempDirectory(parent, "tidemark-size");
    try {
      measure(new Trial(shared, report.summary(), violations), folder);
    } finally {
      Trees.delete(folder);
    }
    return report.publish(output, spec.commandLine().getOut());
  }

  private void measure(Trial trial, Path folder) throws IOException, InterruptedException {
    EngineOptions options = EngineOptions.DEFAULT.withMemoryBytes(memoryMb << 20);
    say("Loading %,d accounts into %s".formatted(traffic.accounts, folder));
    var ids = new StoredIds(traffic.banks, storedIds);
    trial.load(folder, options, ids);
    try (Engine engine = trial.restart(folder, options)) {
      TxId loaded = engine.position();
      engine.holdHistory(loaded::seqno);
      Store store =
          new Store(
              engine,
              WindowLimits.defaults().withRoomForCounters(Runtime.getRuntime().maxMemory()));
      say("Settling");
      trial.settle(engine, store, executors, rate, Duration.ofSeconds(seconds));
      trial.rollBack(store);
      if (storedIds > 0) {
        trial.findResends(store, ids);
      }
      say("Auditing");
      trial.audit(store, store.head(), "scan_keys_per_s");
      trial.audit(store, loaded, "past_scan_keys_per_s");
      trial.readPast(store, loaded);
    }
  }

  private static Traffic smallKeysOnly() {
    Traffic traffic = new Traffic();
    traffic.plainTransfers();
    traffic.detailsBytes = 0;
    return traffic;
  }

  private void say(String progress) {
    spec.commandLine().getErr().println(progress);
  }
}
