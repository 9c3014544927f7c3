package io.tidemark.admin;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.log.NodeId;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.SeenArchive;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.HistoryPin;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Pem;
import io.tidemark.server.provenance.SignatureRecord;
import io.tidemark.server.provenance.Signers;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The folder that holds a cluster's certificates and configurations.
 *
 * <pre>
 * cluster.json
 * history  the ID of the cluster's history, once it has been founded
 * certs/   ca.pem, ca.key, admin.pem, admin.key, and other clients
 * NODE/    node.toml, ca.pem, node.pem, node.key: all that one machine needs
 * </pre>
 */
public final class ClusterFolder {
  /** Where the demo keeps its cluster, and where commands look, unless told otherwise. */
  public static final String DEMO = ".demo";

  private static final String SERVICE_NAMES = "service-names";

  private static final String NON_VOTER = "non-voter";

  private static final String CERTS = "certs";

  /** Beside a node's configuration: the keys of the revocations that a restore adds, one a line. */
  private static final String REVOKED = "revoked";

  private static final String REPLACED = "replaced";

  /** Long enough for somebody to notice that a node is out, also over holidays. */
  private static final Duration EXPIRY_GAP = Duration.ofDays(14);

  private final Path root;
  private final CertificateAuthority authority;

  private ClusterFolder(Path root, CertificateAuthority authority) {
    this.root = root;
    this.authority = authority;
  }

  /**
   * Opens the cluster in {@code folder}, first giving it an authority and a new ID if it has none.
   * Only what founds a cluster may call this.
   */
  public static ClusterFolder openOrCreate(Path folder) throws IOException {
    Path certs = folder.resolve(CERTS);
    if (Files.notExists(certs.resolve("ca.pem"))) {
      for (String key : List.of("ca.key", "admin.key")) {
        if (Files.exists(certs.resolve(key))) {
          throw new IOException(
              "%s is missing, and a new authority would overwrite %s; put it back, or use another folder"
                  .formatted(certs.resolve("ca.pem"), key));
        }
      }
      String id = "tm-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong(), 12);
      saveNew(CertificateAuthority.create(id), certs);
    }
    return open(folder);
  }

  /**
   * Begins a cluster that no earlier release will ever run, in a folder with no certificates. Its
   * ID names its authority's key, and so also says that all its backups are signed.
   */
  public static ClusterFolder create(Path folder) throws IOException {
    saveNew(CertificateAuthority.create(), folder.resolve(CERTS));
    return open(folder);
  }

  private static void saveNew(CertificateAuthority created, Path certs) throws IOException {
    created
        .issue(new Principal("admin", Role.ADMIN))
        .write(certs.resolve("admin.pem"), certs.resolve("admin.key"));
    created.write(certs.resolve("ca.pem"), certs.resolve("ca.key"));
  }

  /**
   * Makes the folder of a next incarnation under a new authority. It keeps the cluster's ID and the
   * archive's key, which its retired rows are stored under, and what is revoked.
   */
  public ClusterFolder renewedIn(Path folder) throws IOException {
    requireRevocationsKnown(_ -> true);
    saveNew(CertificateAuthority.create(authority.cluster()), folder.resolve(CERTS));
    Path key = Path.of(CERTS, ArchiveKey.FILE_NAME);
    if (!Files.notExists(root.resolve(key))) {
      ArchiveKey.read(root.resolve(key)).write(folder.resolve(key));
    }
    ClusterFolder renewed = open(folder);
    for (String revoked : revokedIn(root)) {
      renewed.noteRevoked(revoked);
    }
    Signers.handOn(caFile(), renewed.caFile());
    SignatureRecord.beside(renewed.caFile()).noteRevoked(revokedSignersBeside(caFile()));
    return renewed;
  }

  /**
   * Makes the folder of this cluster's next incarnation, which keeps the authority, the members'
   * certificates and the archive's key. The old nodes' certificates count as revoked there.
   */
  public ClusterFolder successorIn(Path folder) throws IOException {
    requireRevocationsKnown(_ -> true);
    Path certs = root.resolve(CERTS);
    Path copy = Files.createDirectories(folder).resolve(CERTS);
    if (Files.exists(copy)) {
      throw new IOException(copy + " exists; use another folder");
    }
    try (Stream<Path> files = Files.walk(certs)) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            copy.resolve(certs.relativize(file).toString()),
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    Path revoked = Files.createDirectories(copy.resolve(REVOKED));
    var issued = new ArrayList<Path>();
    configsIfAny().forEach(node -> issued.add(tls(node.name()).cert()));
    // A node may still run with the certificate from before a rotation.
    if (!Files.notExists(certs.resolve(REPLACED))) {
      try (var replaced = Files.newDirectoryStream(certs.resolve(REPLACED), "*.pem")) {
        replaced.forEach(issued::add);
      }
    }
    for (Path cert : issued) {
      if (!Files.notExists(cert) && Identity.read(cert).principal().role() == Role.NODE) {
        Files.copy(
            cert,
            revoked.resolve(Identity.read(cert).serial() + ".pem"),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
    SignatureRecord.beside(copy.resolve("ca.pem")).noteRevoked(revokedSignersBeside(caFile()));
    return open(folder);
  }

  /** Like {@link #configs}, but empty in a copy of {@code certs} alone. */
  public List<NodeConfig> configsIfAny() throws IOException {
    boolean hasNodes =
        Files.exists(clusterFile())
            || MoreFiles.listFiles(root).stream()
                .anyMatch(each -> Files.exists(configFile(each.getFileName().toString())));
    return hasNodes ? configs() : List.of();
  }

  /** Each member's configuration, with its paths as written. A stopped demo has no cluster.json. */
  public List<NodeConfig> configs() throws IOException {
    if (Files.exists(clusterFile())) {
      return configsOf(Inventory.read(clusterFile()).names());
    }
    Map<String, Set<String>> listed = new TreeMap<>();
    for (Path folder : MoreFiles.listFiles(root)) {
      String node = folder.getFileName().toString();
      if (Files.exists(configFile(node))) {
        listed.put(
            node,
            ConfigFile.readAsWritten(configFile(node)).members().stream()
                .map(NodeConfig.Member::name)
                .collect(Collectors.toCollection(LinkedHashSet::new)));
      }
    }
    // A former member's folder may be left, with a list that the others no longer have.
    List<Set<String>> agreed =
        listed.values().stream()
            .filter(members -> members.stream().allMatch(node -> members.equals(listed.get(node))))
            .distinct()
            .toList();
    if (agreed.size() != 1) {
      throw new IOException(
          "%s has no %s, and its nodes' files do not agree on the members: %s"
              .formatted(root, Inventory.NAME, listed));
    }
    return configsOf(List.copyOf(agreed.getFirst()));
  }

  private List<NodeConfig> configsOf(List<String> nodes) {
    return nodes.stream().map(node -> ConfigFile.readAsWritten(configFile(node))).toList();
  }

  /** Whether the node founded the cluster, or has been promoted from this folder. */
  public boolean votes(String node) {
    return votes(root, node);
  }

  /** The same, for a folder that need not hold the authority's key. */
  public static boolean votes(Path folder, String node) {
    return !Files.exists(folder.resolve(node).resolve(NON_VOTER));
  }

  public void noteVotes(String node, boolean votes) throws IOException {
    Path mark = root.resolve(node).resolve(NON_VOTER);
    if (votes) {
      Files.deleteIfExists(mark);
    } else {
      Files.write(mark, List.of());
    }
  }

  /** Notes the key of a revocation that the cluster has committed, which a backup may lack. */
  public void noteRevoked(String key) throws IOException {
    noteRevoked(root, List.of(key));
  }

  /** Notes those of the keys that a cluster's folder lacks. It needs no authority's key. */
  public static void noteRevoked(Path folder, List<String> keys) throws IOException {
    Path file = revokedKeys(folder);
    var missing = new LinkedHashSet<>(keys);
    linesOf(file).forEach(missing::remove);
    if (!missing.isEmpty()) {
      Files.createDirectories(file.resolveSibling(""));
      // An editor, or a write that was torn, may have left the last line open.
      boolean open = Files.exists(file) && !Files.readString(file).endsWith("\n");
      String lines = (open ? "\n" : "") + String.join("\n", missing) + "\n";
      Files.writeString(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  /** Every node would refuse a certificate for a name that was revoked from this folder. */
  public void requireUnrevoked(String name) throws IOException {
    if (linesOf(revokedKeys(root)).contains(Revocations.NAME_PREFIX + name)) {
      throw new IllegalArgumentException(
          name + " was revoked by name, which is for good; use another name");
    }
    requireRevocationsKnown(name::equals);
  }

  /**
   * Release 0.1.0 left only a copy of a revoked certificate, whether it revoked the serial number
   * or the name. Throws if the list of revocations does not say which it was, for one of these
   * clients.
   */
  private void requireRevocationsKnown(Predicate<String> clients) throws IOException {
    Set<String> known = notedIn(root);
    for (Identity copy : revokedCopies(root)) {
      String name = copy.principal().name();
      String byName = Revocations.NAME_PREFIX + name;
      if (copy.principal().role() != Role.NODE
          && clients.test(name)
          && !known.contains(copy.serial())
          && !known.contains(byName)) {
        throw new IllegalArgumentException(
            "this folder does not know whether %s was revoked by name. Run 'tidemark status --dir %s' as the admin first. If the cluster is lost, add a line to %s: %s if it was, or %s if only that certificate was"
                .formatted(name, root, revokedKeys(root), byName, copy.serial()));
      }
    }
  }

  /** The keys that {@link #noteRevoked} has listed in a cluster's folder. */
  public static Set<String> notedIn(Path folder) throws IOException {
    return Set.copyOf(linesOf(revokedKeys(folder)));
  }

  private static Path revokedKeys(Path root) {
    return root.resolve(CERTS).resolve(REVOKED).resolve("keys");
  }

  /**
   * Leaves the revocations, the signers and any fork that this folder knows of beside a node's
   * configuration.
   */
  public void leaveNotesForRestore(String node) throws IOException {
    Signers.handOn(caFile(), tls(node).ca());
    Files.write(configFile(node).resolveSibling(REVOKED), revokedIn(root));
  }

  /** The keys of all that a cluster's folder knows to be revoked. It needs no authority's key. */
  public static Set<String> revokedIn(Path folder) throws IOException {
    var keys = new TreeSet<>(notedIn(folder));
    revokedCopies(folder).forEach(copy -> keys.add(copy.serial()));
    return keys;
  }

  /**
   * What is revoked in the cluster's folder that holds this authority, which release 0.3.0 did not
   * add to the {@link SignatureRecord}. It is empty after a restore: the parent's nodes are then
   * listed too, and what they signed is sound.
   */
  public static Set<String> revokedSignersBeside(Path caFile) throws IOException {
    Path certs = caFile.toAbsolutePath().normalize().resolveSibling("");
    Path folder = certs.resolveSibling("");
    boolean listsAny =
        certs.endsWith(CERTS)
            && Files.exists(certs.resolve(REVOKED))
            && Files.exists(folder.resolve(Inventory.NAME));
    return listsAny && Inventory.read(folder).incarnation() == 0 ? revokedIn(folder) : Set.of();
  }

  private static List<Identity> revokedCopies(Path folder) throws IOException {
    List<Identity> identities = new ArrayList<>();
    Path copies = folder.resolve(CERTS).resolve(REVOKED);
    if (!Files.notExists(copies)) {
      try (var files = Files.newDirectoryStream(copies, "*.pem")) {
        for (Path file : files) {
          identities.add(Identity.read(file));
        }
      }
    }
    return identities;
  }

  /** The revocations that {@link #leaveNotesForRestore} wrote, if any. */
  public static List<String> revokedBeside(Path configFile) throws IOException {
    return linesOf(configFile.resolveSibling(REVOKED));
  }

  private static List<String> linesOf(Path file) throws IOException {
    return Files.notExists(file)
        ? List.of()
        : Files.readString(file)
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
  }

  /** Where a node's copy of the archive's key lies. {@link #write} puts it there. */
  public Path archiveKey(String node) {
    return root.resolve(node).resolve(ArchiveKey.FILE_NAME);
  }

  /** What a new cluster of these nodes makes in its folder. None of it may be there before. */
  public static List<Path> parts(Path folder, List<String> nodes) {
    return Stream.concat(
            Stream.of(Inventory.NAME, CERTS, SERVICE_NAMES, HistoryPin.FILE_NAME, SeenArchive.OWN),
            nodes.stream())
        .map(folder::resolve)
        .toList();
  }

  /**
   * Whether a node's configuration lies in a cluster's folder, rather than in a copy of its own.
   */
  public static boolean holds(Path configFile) {
    return Files.exists(ConfigFile.resolve(configFile, Path.of("..", Inventory.NAME)));
  }

  /** Opens the cluster in {@code folder}, and writes nothing. */
  public static ClusterFolder open(Path folder) throws IOException {
    Path root = folder.toAbsolutePath().normalize();
    Path certs = root.resolve(CERTS);
    return new ClusterFolder(
        root, CertificateAuthority.read(certs.resolve("ca.pem"), certs.resolve("ca.key")));
  }

  /** The history that this folder's cluster was founded with. */
  public HistoryPin pin() {
    return new HistoryPin(root);
  }

  /**
   * Whether the files around a node's configuration show that its cluster has been founded. Release
   * 0.2.0 showed that by emptying the file {@code founding}.
   */
  public static boolean wasFounded(Path configFile) {
    File permit = configFile.resolveSibling("founding").toFile();
    return HistoryPin.above(configFile).flatMap(HistoryPin::read).isPresent()
        || (permit.isFile() && permit.length() == 0);
  }

  public Path root() {
    return root;
  }

  public CertificateAuthority authority() {
    return authority;
  }

  /** The authority's certificate. The keyrings lie beside it. */
  public Path caFile() {
    return root.resolve(CERTS, "ca.pem");
  }

  public Path clusterFile() {
    return root.resolve(Inventory.NAME);
  }

  public Path configFile(String node) {
    return root.resolve(node).resolve("node.toml");
  }

  /** Where a node's PEM files lie. */
  public NodeConfig.Tls tls(String node) {
    Path folder = root.resolve(node);
    return new NodeConfig.Tls(
        folder.resolve("ca.pem"), folder.resolve("node.pem"), folder.resolve("node.key"));
  }

  /** A node's configuration with this folder's usual paths. Nothing is written yet. */
  public NodeConfig configure(
      String node,
      NodeConfig.Listen listen,
      List<NodeConfig.Member> members,
      List<Path> applications,
      NodeConfig.Budget budget) {
    if (node.equals(CERTS) || node.equals(Inventory.NAME)) {
      throw new IllegalArgumentException("a node cannot be named '" + node + "'");
    }
    String cluster = authority.cluster();
    return new NodeConfig(
        cluster,
        node,
        root.resolve(node).resolve("data"),
        NodeConfig.defaultWitness(cluster, node),
        listen,
        tls(node),
        members,
        applications,
        budget,
        0,
        null);
  }

  /**
   * A path on this machine as a node's file should give it: relative if it is in the node's folder,
   * so that the folder can be copied to another machine.
   */
  public Path portable(String node, Path path) {
    Path absolute = path.toAbsolutePath().normalize();
    Path folder = root.resolve(node);
    return absolute.startsWith(folder) ? folder.relativize(absolute) : absolute;
  }

  /** A configuration for this machine, with every path made {@link #portable(String, Path)}. */
  public NodeConfig portable(NodeConfig config) {
    return config.withPaths(path -> portable(config.name(), path));
  }

  /**
   * Writes a node's configuration with its paths as given, and the archive's key if it lacks that.
   * A node with no certificate yet gets one.
   */
  public void write(NodeConfig config) throws IOException {
    if (!Files.exists(tls(config.name()).cert())) {
      certify(new NodeId(config.name(), 0), config.self().url().getHost());
    }
    if (config.archive() != null && !Files.exists(archiveKey(config.name()))) {
      Path key = root.resolve(CERTS).resolve(ArchiveKey.FILE_NAME);
      if (Files.notExists(key)) {
        new FolderKeyrings(this).beginArchive();
      }
      ArchiveKey.read(key).write(archiveKey(config.name()));
    }
    ConfigFile.write(config, configFile(config.name()));
  }

  /**
   * Writes every node's configuration, and a {@code cluster.json} whose paths are relative, so that
   * the folder can be copied to another machine.
   */
  public void writeAll(List<NodeConfig> configs, RoundTrips roundTrips) throws IOException {
    for (NodeConfig config : configs) {
      write(config);
    }
    List<Inventory.Node> entries =
        configs.stream()
            .map(c -> c.withData(ConfigFile.resolve(configFile(c.name()), c.data())))
            .map(config -> entry(config, Map.of()))
            .toList();
    describe(configs.getFirst().incarnation(), entries, roundTrips)
        .withPaths(
            path -> path.startsWith(root + "/") ? root.relativize(Path.of(path)).toString() : path)
        .write(clusterFile());
  }

  /** The names, such as a load balancer's, that every node's new certificate is also good for. */
  public List<String> serviceNames() throws IOException {
    return linesOf(root.resolve(SERVICE_NAMES));
  }

  public void addServiceNames(List<String> names) throws IOException {
    if (!names.isEmpty()) {
      var all = new LinkedHashSet<>(serviceNames());
      all.addAll(names);
      Files.write(root().resolve(SERVICE_NAMES), all);
    }
  }

  /** Gives the machine that has this name a new key and certificate, good for {@code host}. */
  public void certify(String node, String host) throws IOException {
    certify(new NodeId(node, Identity.read(tls(node).cert()).generation()), host);
  }

  /** Gives a machine a key and certificate, good for {@code host} and for its own loopback. */
  public void certify(NodeId machine, String host) throws IOException {
    String node = machine.name();
    NodeConfig.Tls files = tls(node);
    List<String> hosts =
        new ArrayList<>(List.of(host.replaceAll("[\\[\\]]", ""), "localhost", "127.0.0.1"));
    hosts.addAll(serviceNames());
    Pem.writeCertificate(files.ca(), authority.certificate());
    authority
        .issue(new Principal(node, Role.NODE), machine.generation(), hosts, validityFor(node))
        .write(files.cert(), files.key());
  }

  /**
   * How long the node's next certificate should last: a year, and as much more as keeps its expiry
   * {@link #EXPIRY_GAP} from every other node's. If nobody renews them, the cluster then loses one
   * node at a time, and not all its links in the same minute.
   */
  public Duration validityFor(String node) throws IOException {
    var others = new TreeSet<Instant>();
    try (var folders = Files.newDirectoryStream(root)) {
      for (Path folder : folders) {
        Path cert = tls(folder.getFileName().toString()).cert();
        if (!cert.equals(tls(node).cert()) && Files.exists(cert)) {
          others.add(Identity.read(cert).expiry());
        }
      }
    }
    Instant now = Instant.now();
    Instant expiry = now.plus(CertificateAuthority.DEFAULT_VALIDITY);
    for (Instant other : others) {
      if (Duration.between(other, expiry).abs().compareTo(EXPIRY_GAP) < 0) {
        expiry = other.plus(EXPIRY_GAP);
      }
    }
    return Duration.between(now, expiry);
  }

  /** The serial number of a node's present certificate. */
  public String serial(String node) throws IOException {
    return Credential.read(tls(node).cert(), tls(node).key()).identity().serial();
  }

  /** A node's entry for {@link #describe}. */
  public static Inventory.Node entry(NodeConfig config, Map<String, URI> urlsByRegion) {
    URI url = config.self().url();
    URI operations =
        URI.create("http://" + url.getHost() + ":" + config.listen().operations().port());
    return new Inventory.Node(
        config.name(),
        config.self().region(),
        url,
        operations,
        config.data().toString(),
        urlsByRegion);
  }

  /** The content of this folder's {@code cluster.json}, with absolute paths. */
  public Inventory describe(long incarnation, List<Inventory.Node> nodes, RoundTrips roundTrips) {
    Path certs = root.resolve(CERTS);
    return new Inventory(
        new Inventory.Fields(
            Inventory.FORMAT,
            authority.cluster(),
            incarnation == 0 ? null : incarnation,
            certs.resolve("ca.pem").toString(),
            certs.resolve("ca.key").toString(),
            new Inventory.KeyFiles(
                certs.resolve("admin.pem").toString(), certs.resolve("admin.key").toString()),
            nodes,
            roundTrips));
  }
}
