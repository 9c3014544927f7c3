package io.tidemark.server.identity;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * A node's TLS contexts. Ask for a context once for each new connection, so that a rotated
 * certificate takes effect without a restart; open connections keep the one they began with.
 */
public final class NodeTls {
  private record Loaded(
      Credential own,
      List<X509Certificate> trusted,
      Identity identity,
      SslContext forPeers,
      SslContext toPeers) {}

  private final String cluster;
  private final String name;
  private final NodeConfig.Tls files;
  private volatile Loaded loaded;

  /** Loads the files, and refuses a certificate that is not this node's or is out of date. */
  public NodeTls(String cluster, String name, NodeConfig.Tls files) throws IOException {
    this.cluster = cluster;
    this.name = name;
    this.files = files;
    this.loaded = load();
  }

  /** Loads the files that a configuration names. */
  public static NodeTls load(NodeConfig config) throws IOException {
    return new NodeTls(config.cluster(), config.name(), config.tls());
  }

  /** Accepts other nodes. Call {@link #identifyNode} after the handshake. */
  public SslContext forPeers() {
    return loaded.forPeers();
  }

  /**
   * Dials other nodes. A node is known by the name in its certificate, not by its host, so compare
   * {@link #identifyNode} with the node that was meant.
   */
  public SslContext toPeers() {
    return loaded.toPeers();
  }

  /** This node's present certificate and key, for a server that builds its own context. */
  public Credential credential() {
    return loaded.own();
  }

  /** The authorities whose certificates are accepted. */
  public List<X509Certificate> trusted() {
    return loaded.trusted();
  }

  /** This node's own identity, with the expiry of its present certificate. */
  public Identity identity() {
    return loaded.identity();
  }

  /** Who completed this handshake, provided that they belong to this cluster. */
  public Identity identify(SSLSession session) throws SSLPeerUnverifiedException {
    try {
      Identity other = Identity.of((X509Certificate) session.getPeerCertificates()[0]);
      if (!other.cluster().equals(cluster)) {
        throw new CertificateException(
            "the certificate is for cluster " + other.cluster() + ", not " + cluster);
      }
      return other;
    } catch (CertificateException e) {
      throw new SSLPeerUnverifiedException(e.getMessage());
    }
  }

  /** As {@link #identify}, and refuses every role but a node's. */
  public Identity identifyNode(SSLSession session) throws SSLPeerUnverifiedException {
    Identity other = identify(session);
    if (other.principal().role() != Role.NODE) {
      throw new SSLPeerUnverifiedException(other.principal() + " is not a node");
    }
    return other;
  }

  /**
   * Takes up changed files. If they are unusable, as in the middle of a rotation, it throws and the
   * present contexts stay. It reads from disk, so keep it off event loops.
   *
   * @return whether anything had changed
   */
  public synchronized boolean reload() throws IOException {
    if (Pem.readCertificates(files.cert()).getFirst().equals(loaded.own().certificate())
        && Pem.readCertificates(files.ca()).equals(loaded.trusted())) {
      return false;
    }
    Loaded fresh = load();
    if (fresh.identity().generation() != identity().generation()) {
      throw new IOException(files.cert() + " is for another machine of the same name");
    }
    loaded = fresh;
    return true;
  }

  private Loaded load() throws IOException {
    List<X509Certificate> trusted = Pem.readCertificates(files.ca());
    Credential own = Credential.read(files.cert(), files.key());
    requireUsable(own, trusted);
    return new Loaded(
        own,
        trusted,
        own.identity(),
        SslContextBuilder.forServer(own.key(), own.certificate())
            .trustManager(trusted)
            .protocols(SslProtocols.TLS_v1_3)
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.certificate())
            .trustManager(trusted)
            .protocols(SslProtocols.TLS_v1_3)
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  private void requireUsable(Credential own, List<X509Certificate> trusted) throws IOException {
    Identity identity = own.identity();
    if (!identity.cluster().equals(cluster)
        || !identity.principal().equals(new Principal(name, Role.NODE))) {
      throw new IOException(
          "%s belongs to %s of cluster %s, not to node %s of cluster %s"
              .formatted(
                  files.cert(), identity.principal().name(), identity.cluster(), name, cluster));
    }
    Trust.require(own.certificate(), files.cert(), trusted, files.ca());
  }
}
