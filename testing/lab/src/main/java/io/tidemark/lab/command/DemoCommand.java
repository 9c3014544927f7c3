package io.tidemark.lab.command;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Verb;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.demo.Demo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the demonstration in the foreground. */
@Command(
    name = "demo",
    description = "Run seven nodes in three emulated regions, with bank traffic, until Ctrl-C.")
public final class DemoCommand implements Verb, Callable<Integer> {
  private static final int USUAL_PORT = 7400;

  @Option(
      names = "--dir",
      description =
          "Where certificates, data and logs go. A demo that ran there before starts again with its data. Default: ${DEFAULT-VALUE}.")
  Path folder = Path.of(ClusterFolder.DEMO);

  @Option(
      names = "--base-port",
      description = "The first of three ports a node. Default: 7400, or others if those are taken.")
  int basePort;

  @Option(names = "--idle", description = "No accounts and no traffic.")
  boolean idle;

  @Option(names = "--nodes", description = "Default: ${DEFAULT-VALUE}.")
  int nodes = 7;

  @Option(names = "--accounts", description = "Default: ${DEFAULT-VALUE}.")
  int accounts = 20_000;

  @Option(names = "--rate", description = "Writes a second. Default: ${DEFAULT-VALUE}.")
  int rate = 1_000;

  @Option(names = "--application", paramLabel = "JAR", description = "A jar of procedures to load.")
  List<Path> applications = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    if (rate < 0) {
      throw new IllegalArgumentException("--rate cannot be negative");
    }
    ClusterOptions options = LocalCluster.options().folder(folder).voters(nodes).memoryOnDemand();
    options.archiveInFolder(null);
    applications.forEach(options::application);
    if (basePort == 0) {
      options.preferBasePort(USUAL_PORT);
    } else {
      options.basePort(basePort);
    }
    Demo.run(options, accounts, idle ? 0 : rate, System.out);
    return 0;
  }
}
