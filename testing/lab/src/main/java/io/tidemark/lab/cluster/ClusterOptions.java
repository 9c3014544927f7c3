package io.tidemark.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.RoundTrips;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Describes a {@link LocalCluster}. Unless changed, it is the reference: seven voters in three
 * regions, with 1 ms of jitter and 0.01% loss between regions, in a temporary folder.
 */
public final class ClusterOptions {
  /** Less than a node's default, because all the nodes share one machine. */
  public static final NodeConfig.Budget BUDGET =
      NodeConfig.Budget.DEFAULT.withMemory(2L << 30).withLogDisk(2L << 30);

  /** Longer than a busy machine keeps a process from its cores or its disk. */
  public static final Duration PATIENT_LEASE = Duration.ofSeconds(2);

  @Nullable Path folder;

  /** Makes the archive's settings from the cluster's folder. */
  @Nullable Function<Path, ArchiveConfig> archive;

  int voters = 7;
  int nonVoters;
  List<String> regions = List.of("east", "central", "west");
  RoundTrips roundTrips = RoundTrips.REFERENCE;
  Duration jitter = Duration.ofMillis(1);
  double loss = 0.0001;
  int basePort;
  boolean announce = true;
  boolean faultyDisks;
  boolean directWithinRegions;
  Duration withinRegions = Duration.ZERO;
  final Map<String, Duration> tunnelWaits = new HashMap<>();
  long seed = System.nanoTime();
  Duration lease = ConsensusSettings.chosenLease();
  long heapBytes = 3L << 30;
  NodeConfig.Budget budget = BUDGET;
  final List<String> jvmOptions = new ArrayList<>();
  @Nullable Path patches;
  @Nullable Function<String, Cores> cores;
  @Nullable String onlyOnDisk;
  Install install = Install.own();
  final List<Path> applications = new ArrayList<>();

  ClusterOptions() {}

  /** Keeps everything in this folder, also after closing. A cluster found there starts again. */
  @CanIgnoreReturnValue
  public ClusterOptions folder(Path path) {
    folder = path;
    return this;
  }

  /** How many nodes vote. They are dealt to the regions in turn: east-1, central-1, ... */
  @CanIgnoreReturnValue
  public ClusterOptions voters(int count) {
    if (count < 1 || count > NodeConfig.MAX_MEMBERS) {
      throw new IllegalArgumentException("a cluster has 1 to " + NodeConfig.MAX_MEMBERS + " nodes");
    }
    voters = count;
    return this;
  }

  /** How many more nodes the first region has, which serve clients and do not vote. */
  @CanIgnoreReturnValue
  public ClusterOptions nonVoters(int count) {
    if (count < 0 || voters + count > NodeConfig.MAX_MEMBERS) {
      throw new IllegalArgumentException(
          "%d voters leave room for 0 to %d non-voters"
              .formatted(voters, NodeConfig.MAX_MEMBERS - voters));
    }
    nonVoters = count;
    return this;
  }

  /** The regions, and how far apart they are. */
  @CanIgnoreReturnValue
  public ClusterOptions regions(List<String> names, RoundTrips distances) {
    regions = List.copyOf(names);
    roundTrips = distances;
    return this;
  }

  /** The most that is added to a round trip between regions. */
  @CanIgnoreReturnValue
  public ClusterOptions jitter(Duration most) {
    jitter = most;
    return this;
  }

  /** The chance, from 0 to 0.5, that a segment between regions is lost. */
  @CanIgnoreReturnValue
  public ClusterOptions loss(double chance) {
    loss = chance;
    return this;
  }

  /**
   * Has the nodes of one region dial each other. Their link adds nothing, so a proxy would add only
   * its own delay and cost. But no fault can then be put on that link.
   */
  @CanIgnoreReturnValue
  public ClusterOptions directWithinRegions() {
    directWithinRegions = true;
    return this;
  }

  /** The round trip inside a region, between nodes and from clients. No floor counts it. */
  @CanIgnoreReturnValue
  public ClusterOptions withinRegions(Duration roundTrip) {
    withinRegions = roundTrip;
    directWithinRegions = false;
    return this;
  }

  /** Has all that crosses an emulated link to or from this node wait so long on average. */
  @CanIgnoreReturnValue
  public ClusterOptions slowTunnel(String node, Duration meanWait) {
    tunnelWaits.put(node, meanWait);
    return this;
  }

  /** Uses three ports a node from here up, client ports first. Zero picks free ones. */
  @CanIgnoreReturnValue
  public ClusterOptions basePort(int port) {
    basePort = port;
    return this;
  }

  /** Like {@link #basePort}, but picks free ports if these are taken. Set the voters first. */
  @CanIgnoreReturnValue
  public ClusterOptions preferBasePort(int port) {
    return basePort(Ports.areFree(port, 3 * (voters + nonVoters)) ? port : 0);
  }

  /** Gives each node a {@link FaultyDisk}, which takes a C compiler. */
  @CanIgnoreReturnValue
  public ClusterOptions faultyDisks(boolean wanted) {
    faultyDisks = wanted;
    return this;
  }

  /** Leaves it to the caller to {@link LocalCluster#announce} the cluster. */
  @CanIgnoreReturnValue
  public ClusterOptions unannounced() {
    announce = false;
    return this;
  }

  /** The seed of jitter and loss. */
  @CanIgnoreReturnValue
  public ClusterOptions seed(long value) {
    seed = value;
    return this;
  }

  /** Each node's largest heap. */
  @CanIgnoreReturnValue
  public ClusterOptions heap(long bytes) {
    heapBytes = bytes;
    return this;
  }

  /** Each node's budget of memory and disk. */
  @CanIgnoreReturnValue
  public ClusterOptions budget(NodeConfig.Budget each) {
    budget = each;
    return this;
  }

  /** Has the nodes archive their log. The cluster's folder supplies the key. */
  @CanIgnoreReturnValue
  public ClusterOptions archive(URI url, @Nullable Duration retention) {
    archive = _ -> trialArchive(url, retention);
    return this;
  }

  /** The same, into the cluster's own folder, wherever that comes to be. */
  @CanIgnoreReturnValue
  public ClusterOptions archiveInFolder(@Nullable Duration retention) {
    archive =
        root ->
            trialArchive(root.toAbsolutePath().normalize().resolve("archive").toUri(), retention);
    return this;
  }

  /** An earlier release would refuse the setting, so another install gets it only if it must. */
  private ArchiveConfig trialArchive(URI url, @Nullable Duration retention) {
    boolean ownDisk = voters == 1 || install.equals(Install.own());
    return new ArchiveConfig(url, Path.of(""), ArchiveConfig.DEFAULT_DELAY, retention, ownDisk);
  }

  /** Has the nodes take memory as they need it, which costs the slowest requests some time. */
  @CanIgnoreReturnValue
  public ClusterOptions memoryOnDemand() {
    return jvmOption("-Xms256m").jvmOption("-XX:-AlwaysPreTouch");
  }

  /**
   * Every node's lease. Each interval of elections and hand-overs is a multiple of it. With more
   * than the default, the first leader is also told to stay.
   */
  @CanIgnoreReturnValue
  public ClusterOptions lease(Duration length) {
    lease = length;
    return this;
  }

  /**
   * Fits the nodes for tests: quick to start and light, for a few thousand writes a second, and
   * with the {@link #PATIENT_LEASE}, so that the only elections are those that the test causes.
   */
  @CanIgnoreReturnValue
  public ClusterOptions small() {
    jvmOptions.addAll(briefOptions());
    return heap(1L << 30)
        .lease(PATIENT_LEASE)
        .budget(budget.withMemory(256L << 20))
        .memoryOnDemand();
  }

  /** JVM options with which a short-lived process spends little time on compiling. */
  public static List<String> briefOptions() {
    try {
      return Resources.readLines(
              Resources.getResource(ClusterOptions.class, "brief.options"), UTF_8)
          .stream()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds an option to each node's JVM. {@code {node}} in it becomes the node's name. */
  @CanIgnoreReturnValue
  public ClusterOptions jvmOption(String option) {
    jvmOptions.add(option);
    return this;
  }

  /** At each start, a node prefers the classes in the subfolder of its name to this build's. */
  @CanIgnoreReturnValue
  public ClusterOptions patches(Path parent) {
    patches = parent.toAbsolutePath();
    return this;
  }

  /** Has the nodes run the release that is unpacked in this folder, in place of this build. */
  @CanIgnoreReturnValue
  public ClusterOptions install(Path home) throws IOException {
    install = Install.in(home);
    return this;
  }

  /** Confines each node to the cores that this gives for its name. */
  @CanIgnoreReturnValue
  public ClusterOptions cores(Function<String, Cores> ofNode) {
    cores = ofNode;
    return this;
  }

  /**
   * Keeps a temporary cluster's files in memory, but for one node's data. That node so has the disk
   * to itself, as it would on a machine of its own.
   */
  @CanIgnoreReturnValue
  public ClusterOptions inMemoryBut(String node) {
    onlyOnDisk = node;
    return this;
  }

  /** Adds a jar of procedures to every node. */
  @CanIgnoreReturnValue
  public ClusterOptions application(Path jar) {
    applications.add(jar.toAbsolutePath());
    return this;
  }

  /** Refuses more accounts than fit. All replicas share one disk, and others may need it too. */
  public void requireRoom(int accounts, int detailsBytes) throws IOException {
    Path place =
        folder != null ? folder.toAbsolutePath() : Path.of(System.getProperty("java.io.tmpdir"));
    while (!Files.exists(place)) {
      place = place.resolve("..").normalize();
    }
    long needed = (long) (voters + nonVoters) * accounts * (detailsBytes + 100);
    long free = Files.getFileStore(place).getUsableSpace();
    if (needed > free) {
      throw new IllegalArgumentException(
          "the accounts need about %,d MB on %d replicas, and %s has %,d MB free; lower --accounts"
              .formatted(needed >> 20, voters + nonVoters, place, free >> 20));
    }
  }

  /** Starts the cluster, and returns once it takes writes and every node is confirmed. */
  public LocalCluster start() throws IOException {
    return LocalCluster.start(this);
  }
}
