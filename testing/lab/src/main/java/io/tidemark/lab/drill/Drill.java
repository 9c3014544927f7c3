package io.tidemark.lab.drill;

import static io.tidemark.consensus.host.ConsensusSettings.chosenLease;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.admin.RoundTrips;
import io.tidemark.api.TidemarkException;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.ExampleApplication;
import io.tidemark.lab.load.measure.Tally;
import io.tidemark.lab.load.report.Figures;
import io.tidemark.lab.load.report.Report;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** The drills, each with the load under which it is judged. */
public enum Drill {
  FAILOVER(90_000),
  ROLLBACK(40_000),
  REGION_LOSS(40_000),
  NO_MAJORITY(40_000),
  OLD_DISK(40_000),
  CHAOS(40_000),
  GREY(30_000),
  OPERATIONS(40_000),
  DESIGN_SIZE(90_000);

  /** So little that a node which was away for long, or is empty, needs a checkpoint. */
  private static final long SHORT_LOG_BYTES = 16L << 20;

  /** Up to this rate, nodes sized for tests will do. */
  private static final int LIGHT_RATE = 2_000;

  /** Market close jumps to its rate from this share of it. */
  private static final double ORDINARY_SHARE = 4.0 / 9;

  /** So little that a test machine's disk holds the keys of 100 million accounts. */
  private static final int SHORT_DETAILS_BYTES = 16;

  /** Above the light rate, design-size reads back the payments of only so many of the banks. */
  private static final int SAMPLED_BANKS_PERCENT = 5;

  private final int usualRate;

  Drill(int usualRate) {
    this.usualRate = usualRate;
  }

  public int usualRate() {
    return usualRate;
  }

  /** Runs the drill on a cluster of its own. */
  public Report run(Settings settings) throws IOException {
    return run(settings, cluster(settings));
  }

  /** The same, on nodes of the release that is unpacked in a folder. */
  public Report run(Settings settings, Path install) throws IOException {
    return run(settings, cluster(settings).install(install));
  }

  private Report run(Settings settings, ClusterOptions options) throws IOException {
    requireKnownFaults(settings);
    if (this == DESIGN_SIZE) {
      Traffic traffic = traffic(settings);
      traffic.take(settings.traffic());
      options.requireRoom(settings.accounts(), traffic.detailsBytes);
    }
    settings.progress().accept("starting " + settings.voters() + " nodes");
    try (var _ = CoreShares.deal(settings, options);
        LocalCluster cluster = options.start();
        Trial trial = begin(cluster::file, cluster.nodes(), settings);
        var stage = new Stage(cluster, trial, settings)) {
      try {
        play(stage);
      } catch (IllegalStateException | StatusRuntimeException | TidemarkException e) {
        trial.fail("the drill could not go on: " + e.getMessage() + stage.describeNodes());
      }
      stage.mend();
      try {
        stage.awaitHealthy();
      } catch (Await.Timeout e) {
        trial.fail("the cluster did not recover: " + e.getMessage() + stage.describeNodes());
      }
      Report report = trial.finish();
      if (!trial.isClean()) {
        stage.keepLogs();
      }
      return report;
    }
  }

  /**
   * Loads and judges a running cluster for a time, while someone else causes the faults. Every node
   * must be back by the end, at the address that the file then has.
   */
  public static Report observe(Path clusterFile, Settings settings) throws IOException {
    Supplier<ClusterFile> cluster = ClusterFile.follow(clusterFile);
    if (!settings.placement().isFirst()) {
      return assist("observe", cluster.get(), new Traffic(), 1, settings);
    }
    try (var nodes = new Nodes(cluster);
        var trial = new Trial("observe", cluster, nodes, new Traffic(), 1, settings)) {
      trial.note(
          "ready: faults may begin, and should be over in " + settings.length().toSeconds() + " s");
      Await.sleep(settings.length());
      return judge(trial, nodes);
    }
  }

  /** Runs {@link #DESIGN_SIZE} on a running cluster, whose operator is told each fault to cause. */
  public static Report direct(Path clusterFile, Settings settings) throws IOException {
    DESIGN_SIZE.requireKnownFaults(settings);
    Supplier<ClusterFile> cluster = ClusterFile.follow(clusterFile);
    try (var nodes = new Nodes(cluster)) {
      nodes.awaitHealthy(nodes.names());
      if (!nodes.awaitStatus(nodes.awaitLeader()).hasArchive()) {
        throw new IllegalArgumentException(DESIGN_SIZE + " needs a cluster that has an archive");
      }
      if (!settings.placement().isFirst()) {
        Traffic traffic = DESIGN_SIZE.traffic(settings);
        return assist(DESIGN_SIZE.toString(), cluster.get(), traffic, ORDINARY_SHARE, settings);
      }
      try (Trial trial = DESIGN_SIZE.begin(cluster, nodes, settings)) {
        try {
          new DesignSize(trial, nodes, new Crew.Operator(trial, nodes), settings).play();
        } catch (IllegalStateException | StatusRuntimeException | TidemarkException e) {
          trial.fail("the drill could not go on: " + e.getMessage());
        }
        return judge(trial, nodes);
      }
    }
  }

  /** A further driver only plays its banks. The first one's report has what they saw. */
  private static Report assist(
      String name, ClusterFile cluster, Traffic traffic, double warmShare, Settings settings)
      throws IOException {
    try (var driver = new Driver(cluster, traffic, settings)) {
      settings.progress().accept("waiting for the first driver");
      var _ = driver.start(warmShare, _ -> {});
      settings.progress().accept("playing %d banks".formatted(driver.load.banks().size()));
      Tally tally = driver.stop();
      driver.handOver(tally);
      var report = new Report(name, "tidemark", settings.seed(), driver.load.violations());
      report.summary().set("load", Figures.counts(tally));
      return report;
    }
  }

  private static Report judge(Trial trial, Nodes nodes) throws IOException {
    try {
      nodes.awaitHealthy(nodes.names());
    } catch (Await.Timeout e) {
      trial.fail(String.valueOf(e.getMessage()));
    }
    return trial.finish();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private void requireKnownFaults(Settings settings) {
    var _ = settings.faultsAmong(this == DESIGN_SIZE ? SizeFault.values() : GreyFault.values());
  }

  private Trial begin(Supplier<ClusterFile> cluster, Nodes nodes, Settings settings)
      throws IOException {
    double warmShare = this == DESIGN_SIZE ? ORDINARY_SHARE : 1;
    return new Trial(toString(), cluster, nodes, traffic(settings), warmShare, settings);
  }

  private void play(Stage stage) throws IOException {
    switch (this) {
      case FAILOVER -> Failover.play(stage);
      case ROLLBACK -> Rollback.play(stage);
      case REGION_LOSS -> RegionLoss.play(stage);
      case NO_MAJORITY -> NoMajority.play(stage);
      case OLD_DISK -> OldDisk.play(stage);
      case CHAOS -> new Chaos(stage).play();
      case GREY -> Grey.play(stage);
      case OPERATIONS -> Operations.play(stage);
      case DESIGN_SIZE ->
          new DesignSize(stage.trial, stage.nodes, new Crew.Local(stage), stage.settings).play();
    }
  }

  private Traffic traffic(Settings settings) {
    var traffic = new Traffic();
    if (this == GREY) {
      settings.progress().accept("traffic of " + traffic.contend(settings.seed(), _ -> false));
    } else if (this == DESIGN_SIZE) {
      traffic.detailsBytes = SHORT_DETAILS_BYTES;
      traffic.checkedRowsPercent = settings.rate() <= LIGHT_RATE ? 100 : SAMPLED_BANKS_PERCENT;
    }
    return traffic;
  }

  private ClusterOptions cluster(Settings settings) throws IOException {
    ClusterOptions options = LocalCluster.options().voters(settings.voters()).seed(settings.seed());
    NodeConfig.Budget budget = ClusterOptions.BUDGET.withMemory(1L << 30);
    boolean losesDisks = this == OLD_DISK || this == CHAOS || this == OPERATIONS;
    options
        .budget(losesDisks ? budget.withLogDisk(SHORT_LOG_BYTES) : budget)
        .faultyDisks((this == CHAOS || this == GREY) && FaultyDisk.isAvailable());
    if (this == GREY) {
      options
          .regions(List.of("east", "central", "west"), RoundTrips.FAR)
          .loss(0.0002)
          .application(ExampleApplication.temporaryJar());
    }
    if (settings.full()) {
      options.archiveInFolder(null);
    }
    // A drill is about what real nodes do in a fault, so even a light one keeps their lease.
    return (settings.rate() <= LIGHT_RATE ? options.small() : options).lease(chosenLease());
  }
}
