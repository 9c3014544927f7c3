package io.tidemark.system.front;

import static org.awaitility.Awaitility.await;

import io.tidemark.admin.Await;
import io.tidemark.admin.RoundTrips;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.client.TidemarkClient;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three real nodes, shared by the tests of this package, and clients of them. */
final class Rig implements AutoCloseable {
  /** Gives each test class the one rig, healed and healthy. */
  static final class Shared implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Rig.class;
    }

    @Override
    public Rig resolveParameter(ParameterContext parameter, ExtensionContext context) {
      var store = context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL);
      Rig rig = store.computeIfAbsent(Rig.class, _ -> new Rig(), Rig.class);
      rig.heal();
      return rig;
    }
  }

  interface Take {
    /** False, with nothing judged, if the cut-off leader did not take all of the writes. */
    boolean judge(int number) throws Exception;
  }

  final LocalCluster cluster;
  private final List<AutoCloseable> clients = new CopyOnWriteArrayList<>();

  private Rig() {
    try {
      // In one region, so that leadership stays where it is.
      cluster =
          LocalCluster.options()
              .voters(3)
              .regions(List.of("east"), RoundTrips.NONE)
              .small()
              .faultyDisks(FaultyDisk.isAvailable())
              .start();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  void heal() {
    cluster.network().heal();
    awaitCaughtUp();
  }

  /**
   * Makes takes, with a healed network, until one says that it has been judged. A cut-off leader
   * issues IDs only while its lease lasts, which a busy machine can miss.
   */
  void untilJudged(Take take) throws Exception {
    for (int number = 0; !take.judge(number); number++) {
      heal();
    }
  }

  /** A node that has just returned takes writes for a second, and then refuses if it is stuck. */
  void awaitCaughtUp() {
    var nodes = cluster.nodes();
    long committed = nodes.awaitStatus(leader()).getCommitted().getSeqno();
    for (String node : cluster.file().names()) {
      Await.until(
          node + " to catch up",
          Duration.ofMinutes(2),
          () -> nodes.awaitStatus(node).getCommitted().getSeqno() >= committed);
    }
    nodes.awaitHealthy(cluster.file().names());
  }

  String leader() {
    return cluster.nodes().awaitLeader();
  }

  String follower() {
    return cluster.network().others(List.of(leader())).getFirst();
  }

  Credential admin() throws IOException {
    return cluster.file().adminCredential();
  }

  Credential member(String name) throws IOException {
    return issue(name, Role.MEMBER);
  }

  Credential issue(String name, Role role) throws IOException {
    return issue(name, role, CertificateAuthority.DEFAULT_VALIDITY);
  }

  Credential issue(String name, Role role, Duration validity) throws IOException {
    return cluster.file().authority().issue(new Principal(name, role), List.of(), validity);
  }

  Https https(String node, Credential credential) {
    return https(node, credential, HttpClient.Version.HTTP_2);
  }

  Https https(String node, Credential credential, HttpClient.Version version) {
    return kept(new Https(cluster.file(), node, credential, version));
  }

  TidemarkClient client(String node) {
    ClusterFile file = cluster.file();
    return kept(
        TidemarkClient.builder()
            .identity(Path.of(file.ca()), Path.of(file.admin().cert()), Path.of(file.admin().key()))
            .seed(file.node(node).url().toString())
            .build());
  }

  Grpc grpc(String node, Credential credential) throws IOException {
    return kept(new Grpc(cluster.file(), node, credential));
  }

  /** A connection that speaks HTTP/1.1 if anything, for what no HTTP client would send. */
  Socket socket(String node, Credential credential) throws IOException {
    URI url = cluster.file().node(node).url();
    var factory = Https.tls(cluster.file(), credential).getSocketFactory();
    Socket socket = kept(factory.createSocket(url.getHost(), url.getPort()));
    socket.setSoTimeout(60_000);
    return socket;
  }

  /** The sum of the node's samples whose name and labels start so. */
  double metric(String node, String name) {
    return probe(node, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** What the node holds of half-received requests and of replies not yet taken. */
  double bufferBytes(String node) {
    return metric(node, "tidemark_admission_held_bytes{budget=\"buffer\"}");
  }

  /** What the node holds for writes, and for lists of them. */
  double writeBytes(String node) {
    return metric(node, "tidemark_admission_held_bytes{budget=\"write\"}");
  }

  /** Asks the operations port. */
  Https.Answer probe(String node, String path) {
    return probe(cluster, node, path);
  }

  static Https.Answer probe(LocalCluster cluster, String node, String path) {
    var request = HttpRequest.newBuilder(cluster.file().node(node).operations().resolve(path));
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      var response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
      return new Https.Answer(response.statusCode(), response.body());
    }
  }

  private <T extends AutoCloseable> T kept(T client) {
    clients.add(client);
    return client;
  }

  /** The node's metrics, once it has timed its links, which takes a new node some seconds. */
  String allMetrics(String node) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> probe(node, "/metrics").ok().body(),
            metrics -> metrics.contains("\ntidemark_peer_round_trip_seconds"));
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      for (AutoCloseable client : clients) {
        client.close();
      }
    } catch (Exception e) {
      throw new IOException(e);
    }
  }
}
