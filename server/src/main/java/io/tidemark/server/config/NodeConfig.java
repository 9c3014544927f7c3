package io.tidemark.server.config;

import io.tidemark.log.NodeId;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node is told at its start.
 *
 * @param cluster the cluster's ID, which its certificates and data folders also carry
 * @param name this node's name, one of {@code members}
 * @param data the folder of the log and the store
 * @param witness a folder on memory-backed storage, which lets a restarted process resume at once
 * @param members every voter, this node included
 * @param applications jars to search for applications, beside the class path
 * @param incarnation the millisecond of {@code init --from}, for a cluster that keeps an earlier
 *     one's ID and authority; otherwise 0
 */
public record NodeConfig(
    String cluster,
    String name,
    Path data,
    Path witness,
    Listen listen,
    Tls tls,
    List<Member> members,
    List<Path> applications,
    Budget budget,
    long incarnation,
    @Nullable ArchiveConfig archive) {

  /** The most voters that a cluster may have. */
  public static final int MAX_MEMBERS = 31;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** Checks the settings against each other. */
  public NodeConfig {
    requireName("cluster", cluster);
    requireName("name", name);
    members = List.copyOf(members);
    applications = List.copyOf(applications);
    if (members.isEmpty() || members.size() > MAX_MEMBERS) {
      throw new ConfigException("member", "must be given 1 to " + MAX_MEMBERS + " times");
    }
    var names = new HashSet<String>();
    for (Member member : members) {
      if (!names.add(member.name())) {
        throw new ConfigException("member.name", "lists '" + member.name() + "' twice");
      }
    }
    if (!names.contains(name)) {
      throw new ConfigException("name", "is '" + name + "', which is not among the members");
    }
    if (witness.normalize().startsWith(data.normalize())) {
      throw new ConfigException(
          "witness", "must lie outside the data folder, as it vouches for it");
    }
  }

  /** How many members have this node's host, itself included. */
  long nodesOnThisMachine() {
    return members.stream()
        .filter(self -> self.name().equals(name))
        .flatMap(self -> members.stream().map(Member::host).filter(self.host()::equals))
        .count();
  }

  /**
   * Where a node listens.
   *
   * @param client gRPC and HTTPS, with mutual TLS
   * @param peer the other nodes, with mutual TLS
   * @param operations plain HTTP for {@code /livez}, {@code /readyz} and {@code /metrics}
   */
  public record Listen(Address client, Address peer, Address operations) {
    void requireDistinct() {
      if (client.overlaps(peer) || client.overlaps(operations) || peer.overlaps(operations)) {
        int port = (peer.overlaps(operations) ? peer : client).port();
        throw new ConfigException("listen", "gives port " + port + " twice");
      }
    }

    /** Names the setting whose port cannot be had, which a server's own error would not. */
    public void requireFree() throws IOException {
      client.requireFree("listen.client");
      peer.requireFree("listen.peer");
      operations.requireFree("listen.operations");
    }
  }

  /** PEM files: the cluster's authority, and this node's certificate and private key. */
  public record Tls(Path ca, Path cert, Path key) {}

  /**
   * One voter.
   *
   * @param peer its peer port, as this node dials it
   * @param url its client interface, as clients reach it
   * @param generation its machine's, which tells a name that was added again from one that has left
   */
  public record Member(String name, String region, Address peer, URI url, int generation) {
    /** A founder, or a member whose generation is not known yet. */
    public Member(String name, String region, Address peer, URI url) {
      this(name, region, peer, url, 0);
    }

    /** Checks the names and the URL. */
    public Member {
      requireName("member.name", name);
      requireName("member.region", region);
      if (!"https".equals(url.getScheme()) || url.getHost() == null || url.getPort() < 0) {
        throw new ConfigException("member.url", "must be https://host:port, not '" + url + "'");
      }
      if (generation < 0) {
        throw new ConfigException("member.generation", "must not be negative");
      }
    }

    public Member withGeneration(int given) {
      return new Member(name, region, peer, url, given);
    }

    public boolean isOnLoopback() {
      return url.getHost().matches("localhost|127(\\.[0-9]+){3}");
    }

    /** The host in its URL. All loopback addresses count as {@code localhost}. */
    public String host() {
      return isOnLoopback() ? "localhost" : url.getHost();
    }

    public NodeId machine() {
      return new NodeId(name, generation);
    }
  }

  /**
   * What a node may spend.
   *
   * @param memoryBytes the most for the storage engine's caches and write buffers, which lie
   *     outside the heap. By default only the machine's {@link Memory} limits them
   * @param historyRetention how far back an unpinned version can be opened
   * @param historyDiskBytes the most disk that history may take, pinned or not
   * @param logDiskBytes how much log is kept for lagging followers once the engine has flushed it
   * @param requestRetention how old a dated request ID may be
   * @param recordRetention how long an archived period stays on this disk, if there is room
   */
  public record Budget(
      long memoryBytes,
      Duration historyRetention,
      long historyDiskBytes,
      long logDiskBytes,
      Duration requestRetention,
      Duration recordRetention) {

    private static final long MIN_BYTES = 16L << 20;
    private static final long NO_LIMIT = Long.MAX_VALUE;

    /** In nanoseconds, it still fits in 64 bits. */
    private static final Duration MAX_TIME = Duration.ofDays(100_000);

    /** What a node gets unless its file says otherwise. */
    public static final Budget DEFAULT =
        new Budget(
            NO_LIMIT,
            Duration.ofMinutes(15),
            32L << 30,
            32L << 30,
            Duration.ofHours(24),
            Duration.ofDays(3650));

    /** Refuses amounts that no node could work with. */
    public Budget {
      requireBytes("budget.memory", memoryBytes);
      requireBytes("budget.history_disk", historyDiskBytes);
      requireBytes("budget.log_disk", logDiskBytes);
      requireTime("budget.history_retention", historyRetention);
      requireTime("budget.request_retention", requestRetention);
      requireTime("budget.record_retention", recordRetention);
    }

    /** Whether an amount of memory was given. */
    public boolean limitsMemory() {
      return memoryBytes != NO_LIMIT;
    }

    /** This budget with another amount of memory. */
    public Budget withMemory(long bytes) {
      return new Budget(
          bytes,
          historyRetention,
          historyDiskBytes,
          logDiskBytes,
          requestRetention,
          recordRetention);
    }

    /** This budget with another amount of log. */
    public Budget withLogDisk(long bytes) {
      return new Budget(
          memoryBytes,
          historyRetention,
          historyDiskBytes,
          bytes,
          requestRetention,
          recordRetention);
    }

    /** This budget with other times for history, for request IDs and for the record. */
    public Budget withRetentions(Duration history, Duration requests, Duration record) {
      return new Budget(memoryBytes, history, historyDiskBytes, logDiskBytes, requests, record);
    }

    private static void requireBytes(String setting, long bytes) {
      if (bytes < MIN_BYTES) {
        throw new ConfigException(setting, "must be at least " + Units.formatSize(MIN_BYTES));
      }
    }

    private static void requireTime(String setting, Duration duration) {
      if (!duration.isPositive()) {
        throw new ConfigException(setting, "must be longer than zero");
      }
      if (duration.compareTo(MAX_TIME) > 0) {
        throw new ConfigException(setting, "must be at most " + Units.formatDuration(MAX_TIME));
      }
    }
  }

  /** This node's own entry in the member list. */
  public Member self() {
    return member(name).orElseThrow();
  }

  /** The member of that name, if there is one. */
  public Optional<Member> member(String memberName) {
    return members.stream().filter(member -> member.name().equals(memberName)).findFirst();
  }

  /** Every member's name, sorted. They are fixed for the life of the cluster. */
  public List<String> memberNames() {
    return members.stream().map(Member::name).sorted().toList();
  }

  /** Every member but this node, in the order of the file. */
  public List<Member> peers() {
    return members.stream().filter(member -> !member.name().equals(name)).toList();
  }

  /** This configuration with another data folder. */
  public NodeConfig withData(Path folder) {
    return withFolders(folder, witness);
  }

  public NodeConfig withWitness(Path folder) {
    return withFolders(data, folder);
  }

  private NodeConfig withFolders(Path newData, Path newWitness) {
    return new NodeConfig(
        cluster,
        name,
        newData,
        newWitness,
        listen,
        tls,
        members,
        applications,
        budget,
        incarnation,
        archive);
  }

  public NodeConfig withApplications(List<Path> jars) {
    return new NodeConfig(
        cluster, name, data, witness, listen, tls, members, jars, budget, incarnation, archive);
  }

  /** This configuration after a machine has moved. */
  public NodeConfig withAddresses(Listen own, List<Member> all) {
    return new NodeConfig(
        cluster, name, data, witness, own, tls, all, applications, budget, incarnation, archive);
  }

  /**
   * This configuration with the members' addresses that its file has now.
   *
   * @throws ConfigException if the file has become another node's, or another cluster's
   */
  public NodeConfig withAddressesOf(NodeConfig reread) {
    if (!reread.lineage().equals(lineage())) {
      throw new ConfigException(
          "cluster", "is now %s, and this node runs in %s".formatted(reread.lineage(), lineage()));
    }
    if (!reread.name.equals(name)) {
      throw new ConfigException(
          "name", "is now %s, and this node is %s".formatted(reread.name, name));
    }
    return withAddresses(listen, reread.members);
  }

  /** This configuration with every path changed. */
  public NodeConfig withPaths(UnaryOperator<Path> change) {
    return new NodeConfig(
        cluster,
        name,
        change.apply(data),
        change.apply(witness),
        listen,
        new Tls(change.apply(tls.ca()), change.apply(tls.cert()), change.apply(tls.key())),
        members,
        applications.stream().map(change).toList(),
        budget,
        incarnation,
        archive == null ? null : archive.withKey(change.apply(archive.key())));
  }

  /** Names the setting whose file cannot be read, which the reader's own error would not. */
  public void requireFiles() {
    requireFile("tls.ca", tls.ca());
    requireFile("tls.cert", tls.cert());
    requireFile("tls.key", tls.key());
    applications.forEach(jar -> requireFile("applications", jar));
    if (archive != null) {
      requireFile("archive.key", archive.key());
    }
  }

  /** This configuration in another incarnation, or with another archive. */
  public NodeConfig withHistory(long newIncarnation, @Nullable ArchiveConfig newArchive) {
    return new NodeConfig(
        cluster,
        name,
        data,
        witness,
        listen,
        tls,
        members,
        applications,
        budget,
        newIncarnation,
        newArchive);
  }

  /** The cluster and its incarnation. Data folders and peers of any other are refused. */
  public String lineage() {
    return incarnation == 0 ? cluster : cluster + "@" + incarnation;
  }

  /** The witness folder of a node whose file names none. */
  public static Path defaultWitness(String cluster, String name) {
    return Path.of("/dev/shm", "tidemark-" + cluster + "-" + name);
  }

  private static void requireFile(String setting, Path file) {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new ConfigException(setting, "names " + file + ", which is no file that can be read");
    }
  }

  private static void requireName(String setting, String value) {
    if (!NAME.matcher(value).matches()) {
      throw new ConfigException(
          setting, "must be 1 to 63 letters, digits, '.', '_' or '-', not '" + value + "'");
    }
  }
}
