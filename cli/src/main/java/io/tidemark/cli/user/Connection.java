package io.tidemark.cli.user;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Inventory.KeyFiles;
import io.tidemark.api.Names;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.TidemarkClient;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Trust;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster to reach, and as whom. */
final class Connection {
  @Mixin FolderOption folder = new FolderOption();

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Use this identity's certificate from that folder. Default: the admin's.")
  @Nullable String identity;

  @Option(names = "--node", description = "Send requests to this node only.")
  @Nullable String node;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long a request may take, retries included. Default: ${DEFAULT-VALUE}.")
  double timeoutSeconds = 10;

  @Option(
      names = "--heads",
      paramLabel = "FILE",
      defaultValue = "${env:TIDEMARK_HEADS}",
      description =
          "Where to keep what is known to be Committed. Default: $$TIDEMARK_HEADS, or a file beside"
              + " cluster.json or --cert.")
  @Nullable Path heads;

  @Option(names = "--no-heads", description = "Neither show nor keep heads.")
  boolean noHeads;

  @ArgGroup(exclusive = false, heading = "Without a cluster.json:%n")
  @Nullable Direct direct;

  /** What a member has: an address and its own PEM files. */
  static final class Direct {
    @Option(names = "--url", required = true, split = ",", description = "Any of the nodes.")
    List<String> urls = new ArrayList<>();

    @Option(names = "--ca", required = true, description = "The cluster's CA certificate.")
    Path ca = Path.of("");

    @Option(names = "--cert", required = true, description = "Your certificate.")
    Path cert = Path.of("");

    @Option(names = "--key", required = true, description = "Your private key.")
    Path key = Path.of("");
  }

  Duration timeout() {
    return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
  }

  /** Null if this command is to keep no heads. */
  @Nullable HeadFile headFile() throws IOException {
    if (noHeads) {
      return null;
    }
    if (heads != null) {
      return HeadFile.at(heads);
    }
    String cluster = direct == null ? folder.cluster().cluster() : clusterOf(direct);
    Path place = direct == null ? folder.path() : direct.cert.toAbsolutePath().resolveSibling("");
    return HeadFile.of(Names.require("cluster", cluster), place, HeadFile.usersFolder());
  }

  private void requireNoFolderOptions() {
    if (identity != null || node != null) {
      throw new IllegalArgumentException("--as and --node need a cluster.json, not --url");
    }
  }

  private String clusterOf(Direct files) throws IOException {
    requireNoFolderOptions();
    Trust.require(files.cert, files.ca);
    return Identity.read(files.cert).cluster();
  }

  TidemarkClient open(ClientBuilder builder) throws IOException {
    builder.timeout(timeout()).confirmOnceReadable();
    if (direct != null) {
      requireNoFolderOptions();
      direct.urls.forEach(builder::seed);
      return build(builder, direct.ca, direct.cert, direct.key);
    }
    Inventory cluster = folder.cluster();
    KeyFiles files = keyFiles(cluster);
    List<? extends Inventory.Node> used =
        node == null ? cluster.nodes() : List.of(cluster.node(node));
    for (Inventory.Node each : cluster.nodes()) {
      if (used.contains(each)) {
        builder.node(each.name(), each.url().toString());
      } else {
        builder.secondOpinion(each.url().toString());
      }
    }
    if (node == null) {
      builder.followMembers();
    }
    if (cluster.names().stream().filter(name -> ClusterFolder.votes(folder.path(), name)).count()
        == 1) {
      builder.oneVoter();
    }
    builder.clusterId(cluster.cluster()).incarnation(cluster.incarnation());
    return build(builder, Path.of(cluster.ca()), Path.of(files.cert()), Path.of(files.key()));
  }

  KeyFiles keyFiles(Inventory cluster) {
    return identity == null ? cluster.admin() : issued(cluster, identity);
  }

  List<String> issuedIdentities() throws IOException {
    List<String> names = new ArrayList<>();
    if (direct == null) {
      Path ca = Path.of(folder.cluster().ca());
      try (var certificates = Files.newDirectoryStream(ca.resolveSibling(""), "*.pem")) {
        for (Path certificate : certificates) {
          if (!certificate.equals(ca)) {
            names.add(certificate.getFileName().toString().replaceFirst("\\.pem$", ""));
          }
        }
      }
    }
    return names;
  }

  private static TidemarkClient build(ClientBuilder builder, Path ca, Path cert, Path key)
      throws IOException {
    Trust.require(cert, ca);
    if (!Files.exists(key)) {
      throw new NoSuchFileException(key.toString());
    }
    return builder.identity(ca, cert, key).build();
  }

  private static KeyFiles issued(Inventory cluster, String name) {
    KeyFiles files = cluster.keyFiles(Names.require("identity", name));
    if (!Files.exists(Path.of(files.cert()))) {
      throw new IllegalArgumentException(
          "%s does not exist; 'tidemark cert issue %s' makes it".formatted(files.cert(), name));
    }
    return files;
  }
}
