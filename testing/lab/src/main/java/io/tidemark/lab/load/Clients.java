package io.tidemark.lab.load;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Principal;
import io.tidemark.client.ClientBuilder;
import io.tidemark.client.TidemarkClient;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Describes clients of one cluster, each with a certificate of its own name. Thread-safe. */
public final class Clients {
  /** Long enough to outlast any outage that a run is meant to survive. */
  static final Duration PATIENCE = Duration.ofMinutes(5);

  private final ClusterFile cluster;
  private final CertificateAuthority authority;
  private final Map<Principal, Credential> issued = new ConcurrentHashMap<>();

  Clients(ClusterFile cluster) throws IOException {
    this.cluster = cluster;
    authority = cluster.authority();
  }

  public Credential credential(Principal principal) {
    return issued.computeIfAbsent(principal, authority::issue);
  }

  /**
   * A client in a region, which reaches every node across that region's links. Where those are
   * real, it follows changes of the members as a bank's client does.
   */
  public ClientBuilder in(String region, Principal principal) {
    if (hasEmulatedLinks()) {
      return of(credential(principal), region, cluster.nodes());
    }
    ClientBuilder builder = of(credential(principal), region, List.of());
    cluster.nodes().forEach(node -> builder.seed(node.url().toString()));
    return builder;
  }

  /** A client that reaches only the nodes of its own region, or all if that has none. */
  ClientBuilder within(String region, Principal principal) {
    return of(credential(principal), region, nodesFor(region));
  }

  /** The nodes that a client from {@link #within} reaches. */
  List<Inventory.Node> nodesFor(String region) {
    List<Inventory.Node> own = cluster.namesIn(region).stream().map(cluster::node).toList();
    return own.isEmpty() ? cluster.nodes() : own;
  }

  /**
   * Whether this process may open enough files for so many clients to reach every node. A
   * connection across an emulated link takes three here, and once they have run out, not even the
   * nodes can connect to each other.
   */
  boolean haveFilesForAllNodes(int clients) {
    long perClient = (hasEmulatedLinks() ? 3L : 1L) * cluster.nodes().size();
    return !(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix)
        || clients * perClient
            < unix.getMaxFileDescriptorCount() - unix.getOpenFileDescriptorCount();
  }

  private boolean hasEmulatedLinks() {
    return cluster.nodes().stream().anyMatch(node -> !node.urls().isEmpty());
  }

  /** A client in a region, which talks to one node only. */
  public ClientBuilder pinned(String region, Principal principal, String node) {
    return of(credential(principal), region, List.of(cluster.node(node)));
  }

  /** The administrator, who goes around any link emulator. */
  ClientBuilder admin(String region) throws IOException {
    ClientBuilder builder = of(cluster.adminCredential(), region, List.of());
    cluster.nodes().forEach(node -> builder.node(node.name(), node.url().toString()));
    return builder.timeout(PATIENCE);
  }

  private ClientBuilder of(Credential credential, String region, List<Inventory.Node> nodes) {
    ClientBuilder builder =
        TidemarkClient.builder()
            .identity(authority.certificate(), credential.certificate(), credential.key())
            .clusterId(cluster.cluster())
            .incarnation(cluster.incarnation())
            .region(region);
    nodes.forEach(node -> builder.node(node.name(), node.urlFrom(region).toString()));
    return builder;
  }
}
