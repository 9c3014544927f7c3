package io.tidemark.lab.bench;

import io.tidemark.admin.RoundTrips;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.ClusterOptions;
import io.tidemark.lab.cluster.Cores;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.ExampleApplication;
import io.tidemark.lab.load.Placement;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** Where a run takes place: on a running cluster, or on a local one that it starts. */
final class Venue {
  private static final Set<String> LOCAL_ONLY =
      Set.of(
          "--dir",
          "--install",
          "--base-port",
          "--voters",
          "--non-voters",
          "--round-trips",
          "--jitter-ms",
          "--loss",
          "--node-cores",
          "--node-heap-mb",
          "--node-memory-mb",
          "--node-jvm-option");

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "Drive the running cluster that this cluster.json describes.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--drivers",
      split = ",",
      paramLabel = "REGION",
      description =
          "The region of each driver machine. Give all of them the same options and --seed.")
  private List<String> drivers = new ArrayList<>();

  @Option(names = "--driver", paramLabel = "N", description = "Which of them this is, from 0.")
  private int driver;

  @Option(names = "--dir", description = "Keep the local cluster here, for the next run to use.")
  private @Nullable Path folder;

  @Option(
      names = "--install",
      paramLabel = "FOLDER",
      description = "Its nodes run the release unpacked here. The banks keep this one's client.")
  private @Nullable Path install;

  @Option(names = "--base-port", description = "Its first port; 0 picks free ones.")
  private int basePort;

  @Option(names = "--voters", description = "Its nodes that vote (${DEFAULT-VALUE}).")
  int voters = 7;

  @Option(names = "--non-voters", description = "More nodes in its first region, which only serve.")
  int nonVoters;

  @Option(
      names = "--round-trips",
      split = ",",
      paramLabel = "PAIR=MS",
      description = "Such as east-west=80 (east-central=20,east-west=64,central-west=48).")
  private Map<String, Double> roundTrips = new HashMap<>();

  @Option(names = "--jitter-ms", description = "Between its regions (${DEFAULT-VALUE}).")
  private double jitterMillis = 1;

  @Option(names = "--loss", description = "Percent lost between its regions (${DEFAULT-VALUE}).")
  double lossPercent = 0.01;

  @Option(
      names = "--node-cores",
      description = "Cores that each node has to itself. The driver gets the rest.")
  private int nodeCores;

  @Option(names = "--node-heap-mb", description = "Each node's heap.")
  @Nullable Integer heapMegabytes;

  @Option(names = "--node-memory-mb", description = "Each node's budget for its storage engine.")
  @Nullable Integer memoryMegabytes;

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "For each node's JVM; {node} becomes its name.")
  private List<String> jvmOptions = new ArrayList<>();

  /** A local cluster's round trips, but for those that an option gives. */
  Map<String, Double> distances = RoundTrips.REFERENCE.millis();

  /** If set, a local cluster has an archive, and keeps nothing for longer than this. */
  @Nullable Duration retention;

  /** Whether a local cluster has an archive, whatever its retention. */
  boolean needsArchive;

  /** Whether a local cluster gets the example jar, whatever the traffic. */
  boolean needsExampleJar;

  /** A scenario's own changes to a local cluster. */
  Consumer<ClusterOptions> arrangement = _ -> {};

  private @Nullable LocalCluster started;

  /** A cluster to drive. Closing it stops the cluster only if the run started it. */
  record Reached(ClusterFile file, @Nullable LocalCluster local) implements AutoCloseable {
    @Override
    public void close() {
      if (local != null) {
        local.close();
      }
    }
  }

  /** Whether the run starts its own cluster. */
  boolean isLocal() {
    return clusterFile == null;
  }

  Placement placement() {
    return new Placement(drivers, driver);
  }

  /** Draws a local cluster's links from the seed, and returns them as options. */
  String vary(long seed, Predicate<String> given) {
    if (clusterFile != null) {
      return "";
    }
    var random = new SplittableRandom(~seed);
    double near = random.nextInt(10, 91);
    distances = Map.of("east-central", near, "central-west", near + 28, "east-west", near + 44);
    if (!given.test("--loss")) {
      lossPercent = random.nextInt(6) / 100.0;
    }
    return " --loss=%s --round-trips=east-central=%s,central-west=%s,east-west=%s"
        .formatted(lossPercent, near, near + 28, near + 44);
  }

  /** Refuses options that would silently do nothing. */
  void validate(ParseResult given) {
    if (clusterFile == null && !drivers.isEmpty()) {
      throw new IllegalArgumentException("--drivers needs --cluster");
    }
    if (placement().count() > 1 && !given.hasMatchedOption("--seed")) {
      throw new IllegalArgumentException("several drivers need the same --seed, new for each run");
    }
    for (String option : LOCAL_ONLY) {
      if (clusterFile != null && given.hasMatchedOption(option)) {
        throw new IllegalArgumentException(option + " is for a local cluster, not for --cluster");
      }
    }
    Set<String> pairs = RoundTrips.REFERENCE.millis().keySet();
    if (!pairs.containsAll(roundTrips.keySet())) {
      throw new IllegalArgumentException("--round-trips takes the pairs " + pairs);
    }
    roundTrips.values().forEach(millis -> Traffic.within("--round-trips", millis, 0, 10_000));
    Traffic.within("--jitter-ms", jitterMillis, 0, 10_000);
    Traffic.within("--loss", lossPercent, 0, 50);
    int most = (Runtime.getRuntime().availableProcessors() - 1) / Math.max(1, voters + nonVoters);
    Traffic.within("--node-cores", nodeCores, 0, most);
  }

  Reached reach(Traffic traffic, long seed) throws IOException {
    if (clusterFile != null) {
      return new Reached(ClusterFile.read(clusterFile), null);
    }
    var millis = new HashMap<>(distances);
    millis.putAll(roundTrips);
    ClusterOptions options =
        LocalCluster.options()
            .voters(voters)
            .nonVoters(nonVoters)
            .regions(List.of("east", "central", "west"), new RoundTrips(millis))
            .jitter(Duration.ofNanos((long) (jitterMillis * 1e6)))
            .loss(lossPercent / 100)
            .directWithinRegions()
            .basePort(basePort)
            .seed(seed);
    if (folder != null) {
      options.folder(folder);
    }
    if (install != null) {
      options.install(install);
    }
    if (heapMegabytes != null) {
      options.heap((long) heapMegabytes << 20);
    }
    NodeConfig.Budget budget = ClusterOptions.BUDGET;
    if (memoryMegabytes != null) {
      budget = budget.withMemory((long) memoryMegabytes << 20);
    }
    if (retention != null) {
      budget = budget.withRetentions(retention, retention, retention).withLogDisk(256L << 20);
    }
    if (retention != null || needsArchive) {
      options.archiveInFolder(retention);
    }
    options.budget(budget);
    jvmOptions.forEach(options::jvmOption);
    if (needsExampleJar
        || traffic.revisions > 0
        || traffic.application == Traffic.ApplicationName.EXAMPLE) {
      options.application(ExampleApplication.temporaryJar());
    }
    if (folder == null || !Files.exists(folder)) {
      options.requireRoom(traffic.accounts, traffic.detailsBytes);
    }
    arrangement.accept(options);
    started = nodeCores == 0 ? options.start() : startOnOwnCores(options);
    return new Reached(started.file(), started);
  }

  private LocalCluster startOnOwnCores(ClusterOptions options) throws IOException {
    Cores all = Cores.allowed();
    var taken = new AtomicInteger();
    Map<String, Cores> byNode = new ConcurrentHashMap<>();
    Function<String, Cores> next = _ -> all.part(taken.get(), taken.addAndGet(nodeCores));
    LocalCluster cluster = options.cores(node -> byNode.computeIfAbsent(node, next)).start();
    all.part(taken.get(), all.count()).confineThisProcess();
    return cluster;
  }

  /** The cluster, if this run started it. */
  Optional<LocalCluster> local() {
    return Optional.ofNullable(started);
  }
}
