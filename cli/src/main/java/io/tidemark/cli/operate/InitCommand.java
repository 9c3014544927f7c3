package io.tidemark.cli.operate;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.RoundTrips;
import io.tidemark.admin.UnreportedActs;
import io.tidemark.api.history.Epoch;
import io.tidemark.cli.user.HeadFile;
import io.tidemark.client.KeptHeads;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.ParentCluster;
import io.tidemark.server.archive.SeenArchive;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.Units;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Turns a list of hosts into a new cluster's folder. */
@Command(
    name = "init",
    description = "Write the configurations and certificates of a new cluster.",
    footer = {
      "",
      "Example:",
      "  tidemark init --dir prod --archive s3://bucket/prod east=e1,e2,e3 central=c1,c2 west=w1,w2"
    })
public final class InitCommand implements Callable<Integer> {
  /** Under the folder that the systemd unit makes, as it may not write beside its configuration. */
  private static final String SERVICE_DATA = "/var/lib/tidemark/{node}";

  @Option(names = "--dir", required = true, description = "The folder to create.")
  Path folder = Path.of("");

  @Parameters(
      arity = "0..*",
      paramLabel = "REGION=HOST[:PORT],...",
      description =
          "Each region's machines. A node takes its port (7400) for clients, the next for peers"
              + " and the third for health and metrics.")
  List<String> regions = List.of();

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description =
          "Where to archive the log: file:///FOLDER, which all machines share, or"
              + " s3://BUCKET/PREFIX.")
  @Nullable URI archive;

  @Option(
      names = "--own-disk",
      description =
          "For a trial: a lone node may keep this archive on its own disk, and lose both together.")
  boolean ownDisk;

  @Option(
      names = "--no-archive",
      description = "Do without an archive. A cluster on several machines needs this or --archive.")
  boolean noArchive;

  @Option(
      names = "--from",
      paramLabel = "OLD",
      description =
          "For a restore: keep the authority, the members' certificates and the archive of the"
              + " cluster in this folder. With no regions given, keep its machines and settings too.")
  @Nullable Path from;

  @Option(
      names = "--new-authority",
      description =
          "With --from, replace the authority. Every client then needs a new certificate.")
  boolean newAuthority;

  @Option(
      names = "--data",
      paramLabel = "PATH",
      description =
          "The data folder on each machine; {node} becomes the node's name. Default: "
              + SERVICE_DATA
              + ", or beside node.toml for a node on loopback.")
  @Nullable String data;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "The most memory for the storage engine, such as 8GiB. Default: about half of the machine's.")
  @Nullable String memory;

  @Option(
      names = "--application",
      paramLabel = "JAR",
      description = "A jar of procedures, by its path on each machine.")
  List<Path> applications = new ArrayList<>();

  @Option(
      names = "--open-metrics",
      description = "Serve health and metrics, which need no certificate, beyond loopback.")
  boolean openMetrics;

  @Mixin ServiceNames serviceNames = new ServiceNames();

  @Option(
      names = "--round-trip",
      paramLabel = "REGION-REGION=MS",
      description =
          "A round trip, from which benchmarks compute their floor. Default: those of east, central and west.")
  Map<String, Double> roundTrips = new LinkedHashMap<>();

  @Override
  public Integer call() throws IOException {
    if (Files.exists(folder.resolve(Inventory.NAME))) {
      throw new IllegalArgumentException(
          folder + " holds a cluster already; 'tidemark replace' changes one of its machines");
    }
    if (newAuthority && from == null) {
      throw new IllegalArgumentException(
          "--new-authority needs --from OLD; without that, the new cluster could not read the old one's archive");
    }
    if (noArchive && archive != null) {
      throw new IllegalArgumentException("give either --archive or --no-archive");
    }
    List<NodeConfig> old = from == null ? List.of() : votersOf(ClusterFolder.open(from));
    if (regions.isEmpty() && old.isEmpty()) {
      throw new IllegalArgumentException("name each region's machines, such as east=e1,e2,e3");
    }
    if (from != null && old.isEmpty() && archive == null && !noArchive) {
      throw new IllegalArgumentException(
          from + " has no node's files; give --archive URL, or --no-archive");
    }
    if (ownDisk && archiveAfter(old) == null) {
      throw new IllegalArgumentException("--own-disk needs --archive file:///FOLDER");
    }
    if (!noArchive && !old.isEmpty() && old.getFirst().archive() != null) {
      requireOldArchiveKey();
    }
    List<NodeConfig.Member> members =
        regions.isEmpty()
            ? old.stream().map(config -> config.self().withGeneration(0)).toList()
            : Hosts.members(regions);
    for (int i = 0; from != null && i < members.size(); i++) {
      ClusterFolder.open(from).requireUnrevoked(members.get(i).name());
    }
    List<Path> parts =
        ClusterFolder.parts(folder, members.stream().map(NodeConfig.Member::name).toList());
    for (Path part : parts) {
      if (Files.exists(part, LinkOption.NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException(
            part + " exists, perhaps from a demo or an earlier cluster; use another folder");
      }
    }
    ClusterFolder cluster;
    try {
      cluster = create(members, old);
    } catch (IOException | RuntimeException e) {
      for (Path part : parts) {
        Trees.delete(part);
      }
      throw e;
    }
    System.out.printf("Created cluster %s in %s.%n%n", cluster.authority().cluster(), folder);
    for (NodeConfig.Member member : members) {
      System.out.printf(
          member.isOnLoopback() ? "  %s/ runs on %s%n" : "  copy %s/ to %s%n",
          folder.resolve(member.name()),
          member.url().getHost());
    }
    if (from != null) {
      System.out.printf(
          "%nRun 'tidemark restore', with --take-over or --rehearsal, on one of those machines before any starts.%n");
    }
    if (from != null && old.isEmpty() && !newAuthority) {
      System.out.printf(
          "%s lacks the old nodes' certificates, so they stay valid. --new-authority ends them.%n",
          from);
    }
    if (archiveAfter(old) == null) {
      System.out.printf(
          "%nWithout an archive, every payment stays on every disk. A terabyte holds about 4 billion,%n"
              + "or 45 days at 1,000 a second. 'tidemark status' says how long yours last.%n");
    }
    System.out.printf(
        "%nKeep a copy of %s in a safe place: backups%s cannot be read without it.%n",
        folder, archiveAfter(old) == null ? "" : " and the archive");
    System.out.printf(
        "%nThen run 'tidemark start node.toml' on each, or the service that docs/operations.md%n"
            + "describes.%n");
    if (from == null) {
      System.out.println(
          LoopbackOrder.around(cluster.configFile(members.getFirst().name())).write(null));
    }
    System.out.printf(
        "Keep %s off the nodes: it can issue any identity.%n", folder.resolve("certs/ca.key"));
    return 0;
  }

  private void requireOldArchiveKey() throws IOException {
    Path key = oldFolder().resolve("certs").resolve(ArchiveKey.FILE_NAME);
    if (!Files.exists(key)) {
      throw new IOException(
          key
              + " is missing, and no other key opens the archive. Copy it from a node's folder. If"
              + " it is lost for good, put a new one there, and give --archive another place");
    }
  }

  /** Every founder votes, so commits would wait for a non-voter that was taken along. */
  private List<NodeConfig> votersOf(ClusterFolder old) throws IOException {
    var voters = new ArrayList<NodeConfig>();
    for (NodeConfig node : old.configsIfAny()) {
      if (old.votes(node.name())) {
        voters.add(node);
      } else if (regions.isEmpty()) {
        System.out.printf(
            "%s did not vote, and is left out. Add it with 'tidemark member add' after the restore.%n",
            node.name());
      }
    }
    return voters;
  }

  private ClusterFolder create(List<NodeConfig.Member> members, List<NodeConfig> old)
      throws IOException {
    ArchiveConfig archived = archiveAfter(old);
    String dataPattern = data == null && !members.getFirst().isOnLoopback() ? SERVICE_DATA : data;
    if (dataPattern != null
        && !dataPattern.contains("{node}")
        && Path.of(dataPattern).isAbsolute()
        && Hosts.shareOne(members)) {
      throw new IllegalArgumentException(
          "two nodes on one machine would share " + data + "; put {node} in --data");
    }
    if (from == null && archive == null && !noArchive && Hosts.countMachines(members) > 1) {
      throw new IllegalArgumentException(
          "give --archive URL, or --no-archive. Without an archive, a cluster that loses most of its"
              + " disks can lose every write since its last backup");
    }
    var cluster =
        from == null
            ? ClusterFolder.create(folder)
            : newAuthority
                ? ClusterFolder.open(from).renewedIn(folder)
                : ClusterFolder.open(from).successorIn(folder);
    cluster.addServiceNames(from == null ? List.of() : ClusterFolder.open(from).serviceNames());
    cluster.addServiceNames(serviceNames.given());
    long oldIncarnation = old.isEmpty() ? 0 : old.getFirst().incarnation();
    long incarnation = from == null ? 0 : Math.max(System.currentTimeMillis(), oldIncarnation + 1);
    var configs = new ArrayList<NodeConfig>();
    for (NodeConfig.Member member : members) {
      String name = member.name();
      NodeConfig like = regions.isEmpty() ? old.get(configs.size()) : null;
      var budget = like == null ? NodeConfig.Budget.DEFAULT : like.budget();
      NodeConfig config =
          cluster.portable(
              cluster
                  .configure(
                      name,
                      like == null || openMetrics
                          ? Hosts.listen(member, openMetrics)
                          : like.listen(),
                      members,
                      applications,
                      memory == null ? budget : budget.withMemory(Units.parseSize(memory)))
                  .withHistory(
                      incarnation,
                      archived == null ? null : archived.withKey(cluster.archiveKey(name))));
      if (applications.isEmpty() && !old.isEmpty()) {
        config = config.withApplications((like == null ? old.getFirst() : like).applications());
      }
      if (data == null && like != null && !like.data().startsWith(oldFolder())) {
        config = config.withData(like.data());
      } else if (dataPattern != null) {
        Path given = Path.of(dataPattern.replace("{node}", name));
        config = config.withData(cluster.portable(name, given));
      }
      if (like != null && !like.witness().startsWith(oldFolder())) {
        config = config.withWitness(like.witness());
      }
      configs.add(config);
    }
    if (from != null) {
      new UnreportedActs(from).copyTo(folder);
    }
    var keyrings = new FolderKeyrings(cluster);
    keyrings.begin(from == null ? null : ClusterFolder.open(from));
    cluster.writeAll(
        configs, roundTrips.isEmpty() ? RoundTrips.REFERENCE : new RoundTrips(roundTrips));
    for (int i = 0; from != null && i < members.size(); i++) {
      String node = members.get(i).name();
      cluster.leaveNotesForRestore(node);
      keyrings.handTo(node);
      if (old.isEmpty()) {
        continue;
      }
      ArchiveConfig parents = old.getFirst().archive();
      describeParent(old).writeBeside(cluster.configFile(node));
      SeenArchive.handOn(from, parents == null ? null : parents.url(), cluster.configFile(node));
    }
    return cluster;
  }

  private ParentCluster describeParent(List<NodeConfig> old) throws IOException {
    KeptHeads heads = HeadFile.keptFor(old.getFirst().cluster(), oldFolder());
    return new ParentCluster(
        old.getFirst().incarnation(),
        ClusterFolder.open(oldFolder()).configs().stream()
            .map(node -> node.self().peer().toString())
            .toList(),
        heads.committed(),
        heads.epoch().map(Epoch::firstTerm).orElse(0L));
  }

  private Path oldFolder() {
    return Objects.requireNonNull(from).toAbsolutePath().normalize();
  }

  /**
   * The archive that was asked for, or else the old cluster's. Each node has its own path to the
   * key.
   */
  private @Nullable ArchiveConfig archiveAfter(List<NodeConfig> old) {
    ArchiveConfig before = old.isEmpty() ? null : old.getFirst().archive();
    if (archive == null) {
      return noArchive || before == null ? null : before.at(before.url(), ownDisk);
    }
    return (before == null ? new ArchiveConfig(archive, folder) : before).at(archive, ownDisk);
  }
}
