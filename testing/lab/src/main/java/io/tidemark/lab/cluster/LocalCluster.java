package io.tidemark.lab.cluster;

import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.LocalFounding;
import io.tidemark.admin.Nodes;
import io.tidemark.admin.RemoteFounding;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.log.NodeId;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.store.os.Trees;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.TransferLeaderRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * A cluster of real node processes on this machine, behind emulated links. As a JUnit fixture:
 *
 * {@snippet :
 * @AutoClose static LocalCluster cluster;
 *
 * @BeforeAll
 * static void start() throws IOException {
 *   cluster = LocalCluster.options().voters(3).small().start();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  /** The system property that names a folder in which a cluster leaves its nodes' logs. */
  public static final String KEPT_LOGS_PROPERTY = "tidemark.keptLogs";

  private static final Duration STARTUP = Duration.ofMinutes(3);
  private static final Path MEMORY = Path.of("/dev/shm");
  private static final String TEMPORARY_PREFIX = "tidemark-";

  private final ClusterOptions options;
  private final FolderClaim claim;
  private final ClusterFolder folder;
  private final List<Machine> machines;
  private final Network network;
  private final Map<String, NodeProcess> processes = new LinkedHashMap<>();
  private final Map<String, Integer> generations = new HashMap<>();
  private final Nodes nodes;
  private final List<Path> temporaries = new ArrayList<>();
  private volatile ClusterFile file;
  private boolean closed;

  private LocalCluster(ClusterOptions options) throws IOException {
    this.options = options;
    machines = Machine.place(options);
    Path root = options.folder == null ? temporaryFolder() : options.folder;
    claim = new FolderClaim(root, machines.stream().map(Machine::name).toList());
    folder = ClusterFolder.openOrCreate(root);
    Files.deleteIfExists(folder.clusterFile());
    network = new Network(options, machines);
    file = writeConfigurations(machines);
    if (options.folder == null && options.onlyOnDisk != null) {
      Path data = Path.of(file.node(options.onlyOnDisk).data());
      temporaries.add(Files.createTempDirectory(TEMPORARY_PREFIX));
      Files.deleteIfExists(data);
      Files.createSymbolicLink(data, temporaries.getLast());
    }
    Path library = options.faultyDisks ? FaultyDisk.compile(folder.root()) : null;
    for (Inventory.Node node : file.nodes()) {
      FaultyDisk disk = library == null ? null : new FaultyDisk(library, Path.of(node.data()));
      processes.put(
          node.name(), new NodeProcess(node.name(), folder.configFile(node.name()), options, disk));
    }
    nodes = new Nodes(this::file);
  }

  private Path temporaryFolder() throws IOException {
    temporaries.add(
        options.onlyOnDisk == null
            ? Files.createTempDirectory(TEMPORARY_PREFIX)
            : Files.createTempDirectory(MEMORY, TEMPORARY_PREFIX));
    return temporaries.getLast();
  }

  /** Describes a cluster, which {@link ClusterOptions#start} then starts. */
  public static ClusterOptions options() {
    return new ClusterOptions();
  }

  static LocalCluster start(ClusterOptions options) throws IOException {
    var cluster = new LocalCluster(options);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "stop-nodes"));
    try {
      List<String> all = cluster.file.names();
      cluster.startAndFound();
      cluster.addNonVoters();
      cluster.await("the cluster to take writes", all, () -> cluster.nodes.isHealthy(all));
      if (options.lease.compareTo(ConsensusSettings.DEFAULT_LEASE) > 0) {
        cluster.pinLeader();
        cluster.await("the voters to hear from each other", all, cluster::votersKnowEachOther);
      }
      if (options.announce) {
        cluster.announce();
      }
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** A new cluster gets its order before it starts, and one with data as {@code found} gives it. */
  private void startAndFound() throws IOException {
    // Whoever is in the files at the founding becomes a voter.
    file = writeConfigurations(machines.stream().filter(Machine::votes).toList());
    List<Path> configs = file.names().stream().map(folder::configFile).toList();
    if (configs.stream().noneMatch(ClusterFolder::wasFounded)
        && file.nodes().stream().noneMatch(node -> Files.exists(Path.of(node.data(), "log")))) {
      var local = new LocalFounding(configs.stream().map(ConfigFile::read).toList());
      folder.pin().pin(local.order(null, options.install.protocol()).history());
    }
    start(file.names());
    if (configs.stream().noneMatch(ClusterFolder::wasFounded)
        && new RemoteFounding(folder, nodes, STARTUP).run()
            instanceof RemoteFounding.Delivered(var order)) {
      folder.pin().pin(order.history());
    }
  }

  private void addNonVoters() throws IOException {
    List<String> voters = file.names();
    List<String> others = machines.stream().filter(m -> !m.votes()).map(Machine::name).toList();
    if (!others.isEmpty()) {
      await("the voters to take writes", voters, () -> nodes.isHealthy(voters));
      for (String name : others) {
        int generation = nodes.changeMember(ChangeMemberRequest.Kind.ADD, name).getGeneration();
        generations.put(name, generation);
        folder.certify(new NodeId(name, generation), "127.0.0.1");
        folder.noteVotes(name, false);
      }
      file = writeConfigurations(machines);
      start(others);
    }
  }

  /** Writes {@code cluster.json}, by which other processes learn that the cluster is ready. */
  public void announce() throws IOException {
    file.write(folder.clusterFile());
  }

  /** The cluster's description. */
  public ClusterFile file() {
    return file;
  }

  /** The folder of certificates, configurations, data and logs. */
  public ClusterFolder folder() {
    return folder;
  }

  /** The links between the nodes, and their faults. */
  public Network network() {
    return network;
  }

  /** The administrator's line to each node. */
  public Nodes nodes() {
    return nodes;
  }

  /** One node's process, to kill, stop, pause or resume. */
  public NodeProcess process(String node) {
    return Objects.requireNonNull(processes.get(file.node(node).name()));
  }

  /** Describes each node that has ended without being told to, with the end of its log. */
  public List<String> deaths() {
    var deaths = new ArrayList<String>();
    processes.forEach(
        (name, process) ->
            process
                .crash()
                .ifPresent(
                    code ->
                        deaths.add(
                            "%s died with exit code %d:\n%s"
                                .formatted(name, code, process.logTail()))));
    return deaths;
  }

  /** Starts those of the nodes that are down, and waits until each answers, confirmed or not. */
  public void start(Collection<String> names) throws IOException {
    synchronized (this) {
      for (String name : names) {
        if (closed) {
          throw new IllegalStateException("the cluster is closed");
        }
        if (process(name).isPaused()) {
          throw new IllegalStateException(name + " is paused, not down; resume it");
        }
        process(name).launch();
      }
    }
    await(names + " to answer", names, () -> nodes.statuses(names).size() == names.size());
  }

  /** Kills a node and wipes what it kept in memory-backed storage, as a reboot would. */
  public void powerOff(String node) throws IOException {
    process(node).kill();
    delete(NodeConfig.defaultWitness(file.cluster(), node));
  }

  /**
   * Swaps a node's machine for an empty one with a new address and certificate, and tells the other
   * nodes through their configuration files. The new machine is not started.
   */
  public synchronized void replaceMachine(String node) throws IOException {
    powerOff(node);
    delete(Path.of(file.node(node).data()));
    int index = file.names().indexOf(node);
    machines.set(index, machines.get(index).moved());
    folder.certify(node, machines.get(index).listen().client().host());
    file = writeConfigurations(machines);
    announce();
  }

  /** Kills every node, which loses nothing Committed, and deletes a temporary folder. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    nodes.close();
    // Together, as the kernel takes about a second to free each node's memory.
    processes.values().forEach(NodeProcess::beginKill);
    processes.values().forEach(NodeProcess::kill);
    network.close();
    try {
      for (String name : file.names()) {
        powerOff(name);
      }
      Files.deleteIfExists(folder.clusterFile());
      claim.close();
      keepLogs();
      for (Path temporary : temporaries) {
        delete(temporary);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void keepLogs() throws IOException {
    String kept = System.getProperty(KEPT_LOGS_PROPERTY);
    if (kept != null) {
      Path copies = Files.createTempDirectory(Files.createDirectories(Path.of(kept)), "cluster-");
      for (Map.Entry<String, NodeProcess> node : processes.entrySet()) {
        if (Files.isRegularFile(node.getValue().log())) {
          Files.copy(node.getValue().log(), copies.resolve(node.getKey() + ".log"));
        }
      }
    }
  }

  /** Whether the nodes have been stopped for good, as they are when this JVM begins to exit. */
  public synchronized boolean isClosed() {
    return closed;
  }

  /** Deletes a file or a whole folder, if it exists. */
  public static void delete(Path path) throws IOException {
    Trees.delete(path);
  }

  private ClusterFile writeConfigurations(List<Machine> listed) throws IOException {
    var entries = new ArrayList<Inventory.Node>();
    for (Machine machine : listed) {
      List<NodeConfig.Member> members = listed.stream().map(to -> member(machine, to)).toList();
      NodeConfig config =
          folder.configure(
              machine.name(), machine.listen(), members, options.applications, options.budget);
      if (options.archive != null) {
        config =
            config.withHistory(
                0, options.archive.apply(folder.root()).withKey(folder.archiveKey(machine.name())));
      }
      folder.write(folder.portable(config));
      entries.add(ClusterFolder.entry(config, network.clientUrls(machine)));
    }
    return new ClusterFile(folder.describe(0, entries, options.roundTrips));
  }

  private NodeConfig.Member member(Machine from, Machine to) {
    return new NodeConfig.Member(
            to.name(),
            to.region(),
            network.peerAddress(from.name(), to),
            to.listen().client().httpsUrl())
        .withGeneration(generations.getOrDefault(to.name(), 0));
  }

  /** Leadership that an operator has put somewhere stays, though another node is better placed. */
  private void pinLeader() {
    String leader = nodes.awaitLeader();
    var request = TransferLeaderRequest.newBuilder().setTo(leader).build();
    var _ = nodes.stub(leader, STARTUP).transferLeader(request);
  }

  /** A node goes by its peers' last greetings, which a long lease makes rare. */
  private boolean votersKnowEachOther() {
    List<String> voters = machines.stream().filter(Machine::votes).map(Machine::name).toList();
    Collection<NodeStatus> answers = nodes.statuses(voters).values();
    return answers.size() == voters.size()
        && answers.stream()
            .flatMap(own -> own.getReplicasList().stream())
            .filter(peer -> voters.contains(peer.getName()))
            .allMatch(peer -> peer.getReachable() && peer.getConfirmed());
  }

  /** Waits for a condition, but not for a node that has died. */
  private void await(String what, Collection<String> needed, BooleanSupplier condition) {
    Await.until(
        what,
        STARTUP,
        () -> {
          for (String name : needed) {
            if (!process(name).isAlive()) {
              throw new IllegalStateException(name + " ended:\n" + process(name).logTail());
            }
          }
          return condition.getAsBoolean();
        });
  }
}
