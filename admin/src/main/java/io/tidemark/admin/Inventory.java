package io.tidemark.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: all that a tool needs to reach a cluster. Paths in the file
 * may be relative to its folder; once read, they are absolute.
 */
public class Inventory {
  /** The file's name in a cluster's folder. */
  public static final String NAME = "cluster.json";

  static final int FORMAT = 1;

  /** A certificate and its key, as PEM files. */
  public record KeyFiles(String cert, String key) {}

  /**
   * One node.
   *
   * @param url its client interface, reached directly
   * @param operations its plain HTTP interface for health and metrics
   * @param urls its client interface through the link emulator, by the caller's region
   */
  public record Node(
      String name, String region, URI url, URI operations, String data, Map<String, URI> urls) {

    /** Where a client in {@code clientRegion} connects, so that it crosses the right link. */
    public URI urlFrom(String clientRegion) {
      return urls.getOrDefault(clientRegion, url);
    }
  }

  /**
   * The file's fields, by the names that it gives them.
   *
   * @param incarnation that of the nodes' configurations; null unless the cluster was restored
   */
  public record Fields(
      int format,
      String cluster,
      @Nullable Long incarnation,
      String ca,
      String caKey,
      KeyFiles admin,
      List<Node> nodes,
      RoundTrips roundTripsMs) {}

  private final Fields fields;

  public Inventory(Fields fields) {
    this.fields = fields;
  }

  protected Inventory(Inventory original) {
    this(original.fields);
  }

  /** The cluster's ID. */
  public String cluster() {
    return fields.cluster();
  }

  /** Tells a restored cluster from those before it, which share its ID. The first has 0. */
  public long incarnation() {
    return Objects.requireNonNullElse(fields.incarnation(), 0L);
  }

  /** The path of the authority's certificate. */
  public String ca() {
    return fields.ca();
  }

  /** The path of the authority's key, with which certificates are issued. */
  public String caKey() {
    return fields.caKey();
  }

  public KeyFiles admin() {
    return fields.admin();
  }

  public List<Node> nodes() {
    return fields.nodes();
  }

  public RoundTrips roundTripsMs() {
    return fields.roundTripsMs();
  }

  /** Reads {@code cluster.json}, given the file or its folder. */
  public static Inventory read(Path fileOrFolder) throws IOException {
    Path file = Files.isDirectory(fileOrFolder) ? fileOrFolder.resolve(NAME) : fileOrFolder;
    try {
      var tree = Json.MAPPER.readTree(Files.readString(file));
      if (tree.path("format").asInt() != FORMAT) {
        throw new IOException(file + " is not a cluster file of format " + FORMAT);
      }
      return new Inventory(Json.MAPPER.treeToValue(tree, Fields.class))
          .withPaths(path -> file.toAbsolutePath().resolveSibling(path).normalize().toString());
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a cluster file: " + e.getOriginalMessage(), e);
    }
  }

  /** Writes the file in one step, so that whoever waits for it finds it whole. */
  public void write(Path file) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(
        draft, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(fields) + "\n");
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** This description with every path changed by {@code change}. */
  public Inventory withPaths(UnaryOperator<String> change) {
    return new Inventory(
        new Fields(
            FORMAT,
            cluster(),
            fields.incarnation(),
            change.apply(ca()),
            change.apply(caKey()),
            new KeyFiles(change.apply(admin().cert()), change.apply(admin().key())),
            nodes().stream()
                .map(
                    n ->
                        new Node(
                            n.name(),
                            n.region(),
                            n.url(),
                            n.operations(),
                            change.apply(n.data()),
                            n.urls()))
                .toList(),
            roundTripsMs()));
  }

  /** The node of that name. */
  public Node node(String name) {
    return nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("no node '" + name + "'; the nodes are " + names()));
  }

  /** Every node's name, in the order of the file. */
  public List<String> names() {
    return nodes().stream().map(Node::name).toList();
  }

  /** The names of the nodes in one region. */
  public List<String> namesIn(String region) {
    return nodes().stream().filter(node -> node.region().equals(region)).map(Node::name).toList();
  }

  /** Every region, in the order of the file. */
  public List<String> regions() {
    return nodes().stream().map(Node::region).distinct().toList();
  }

  /** Loads the authority, which issues any number of credentials in memory. */
  public CertificateAuthority authority() throws IOException {
    return CertificateAuthority.read(Path.of(ca()), Path.of(caKey()));
  }

  /** The administrator's certificate and key. */
  public Credential adminCredential() throws IOException {
    return Credential.read(Path.of(admin().cert()), Path.of(admin().key()));
  }

  /** Where a client's PEM files lie once issued: beside the authority's. */
  public KeyFiles keyFiles(String name) {
    Path beside = Path.of(ca());
    return new KeyFiles(
        beside.resolveSibling(name + ".pem").toString(),
        beside.resolveSibling(name + ".key").toString());
  }

  /** A client's PEM files, which are issued now unless they exist. */
  public KeyFiles identity(Principal principal) throws IOException {
    KeyFiles files = keyFiles(principal.name());
    Path cert = Path.of(files.cert());
    Path key = Path.of(files.key());
    if (!Files.exists(cert)) {
      authority().issue(principal).write(cert, key);
    } else if (!Credential.read(cert, key).identity().principal().equals(principal)) {
      throw new IOException(cert + " exists, and does not belong to " + principal);
    }
    return files;
  }
}
