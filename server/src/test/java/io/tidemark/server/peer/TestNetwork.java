package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.log.NodeId;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.identity.Pem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Certificates, configurations and transports of a few nodes on the loopback interface. */
public final class TestNetwork implements AutoCloseable {
  final CertificateAuthority authority = CertificateAuthority.create("c1");
  final Map<String, Address> addresses = new TreeMap<>();
  final Set<String> revokedNames = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final List<Socket> reservations = new ArrayList<>();
  private final List<Peers> started = new ArrayList<>();

  public TestNetwork(Path folder, String... names) throws IOException {
    this.folder = folder;
    for (String name : names) {
      addresses.put(name, freeAddress());
    }
  }

  static Credential issueNode(CertificateAuthority authority, String name) {
    return issueNode(authority, new NodeId(name, 0));
  }

  static Credential issueNode(CertificateAuthority authority, NodeId node) {
    return authority.issue(
        new Principal(node.name(), Role.NODE),
        node.generation(),
        List.of("localhost"),
        Duration.ofDays(1));
  }

  /** A socket that is bound and does not listen keeps others off the port, but not a listener. */
  Address freeAddress() throws IOException {
    var reservation = new Socket();
    reservations.add(reservation);
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    return Address.loopback(reservation.getLocalPort());
  }

  public static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadline - System.nanoTime()).as("time left until " + what).isPositive();
      LockSupport.parkNanos(2_000_000);
    }
  }

  /** A node's region is the first letter of its name. */
  public NodeConfig config(String name) {
    List<NodeConfig.Member> members = new ArrayList<>();
    addresses.forEach(
        (member, address) ->
            members.add(
                new NodeConfig.Member(
                    member, member.substring(0, 1), address, address.httpsUrl())));
    Path home = folder.resolve(name);
    return new NodeConfig(
        "c1",
        name,
        home.resolve("data"),
        home.resolve("witness"),
        new NodeConfig.Listen(Address.loopback(0), addresses.get(name), Address.loopback(0)),
        new NodeConfig.Tls(
            home.resolve("ca.pem"), home.resolve("cert.pem"), home.resolve("key.pem")),
        members,
        List.of(),
        NodeConfig.Budget.DEFAULT,
        0,
        null);
  }

  public Peers start(String name) throws IOException {
    return start(config(name));
  }

  /** The node's configuration, with its certificates written. */
  public NodeConfig certified(String name) throws IOException {
    NodeConfig config = config(name);
    NodeConfig.Tls files = config.tls();
    if (!Files.exists(files.ca())) {
      Files.createDirectories(files.ca().getParent());
      Pem.writeCertificate(files.ca(), authority.certificate());
      issueNode(authority, config.name()).write(files.cert(), files.key());
    }
    return config;
  }

  Peers start(NodeConfig config) throws IOException {
    return start(config, ProtocolVersions.SPOKEN);
  }

  Peers start(NodeConfig config, ProtocolVersions versions) throws IOException {
    certified(config.name());
    started.add(
        new Peers(
            config,
            NodeTls.load(config),
            who -> revokedNames.contains(who.principal().name()),
            versions));
    return started.getLast();
  }

  @Override
  public void close() {
    started.forEach(Peers::close);
    try {
      for (Socket reservation : reservations) {
        reservation.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
