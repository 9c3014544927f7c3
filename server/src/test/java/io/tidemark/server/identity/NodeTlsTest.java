package io.tidemark.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTlsTest {
  private static final Principal BANK = new Principal("bank-1", Role.MEMBER);

  private final CertificateAuthority authority = CertificateAuthority.create("c1");
  @TempDir Path folder;

  @Test
  void nodesKnowEachOtherByName() throws Exception {
    NodeTls a = node("a");
    assertThat(a.identifyNode(handshake(node("b").toPeers(), a.forPeers())).principal())
        .isEqualTo(new Principal("b", Role.NODE));
  }

  @Test
  void aMemberIsAClientButNeverANode() throws Exception {
    NodeTls a = node("a");
    SslContext bank = client(authority.issue(BANK));
    assertThat(a.identify(handshake(bank, a.forPeers())).principal()).isEqualTo(BANK);
    SSLSession asPeer = handshake(bank, a.forPeers());
    assertThatThrownBy(() -> a.identifyNode(asPeer)).isInstanceOf(SSLPeerUnverifiedException.class);
  }

  @Test
  void anotherAuthorityOfTheSameNameGetsNoConnection() throws Exception {
    SslContext stranger = client(CertificateAuthority.create("c1").issue(BANK));
    NodeTls a = node("a");
    assertThatThrownBy(() -> handshake(stranger, a.forPeers())).hasMessageContaining("SSL");
  }

  @Test
  void aMatchingRsaPairIsRefusedForItsKind() throws Exception {
    KeyPair rsa = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    var certificate = authority.certify(BANK, List.of(), Duration.ofDays(1), rsa.getPublic());
    NodeConfig.Tls files = files("a");
    Files.createDirectories(files.key().getParent());
    new Credential(certificate, rsa.getPrivate()).write(files.cert(), files.key());

    assertThatThrownBy(() -> Credential.read(files.cert(), files.key()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("RSA", "P-256");
  }

  @Test
  void keysAreForTheirOwnerOnly() throws Exception {
    node("a");
    Path key = files("a").key();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
        .isEqualTo("rw-------");
    assertThat(Files.readString(key)).startsWith("-----BEGIN PRIVATE KEY-----");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> new NodeTls("c1", "a", files("a"))).hasMessageContaining("chmod 600");
  }

  @Test
  void anotherNodesOrClustersCertificateIsRefusedAtStart() throws Exception {
    node("a");
    assertThatThrownBy(() -> new NodeTls("c1", "b", files("a"))).hasMessageContaining("node b");
    assertThatThrownBy(() -> new NodeTls("c2", "a", files("a"))).hasMessageContaining("cluster c2");
  }

  @Test
  void anExpiredCertificateIsRefusedWithItsRemedy() throws Exception {
    node("a");
    NodeConfig.Tls files = files("bank");
    authority.issue(BANK, List.of(), Duration.ofMinutes(-1)).write(files.cert(), files.key());
    assertThatThrownBy(() -> Trust.require(files.cert(), files.ca()))
        .hasMessageContainingAll("expired at", "cert rotate");
  }

  @Test
  void noCertificateOutlastsItsAuthority() {
    Credential issued = authority.issue(BANK, List.of(), Duration.ofDays(99_999));
    assertThat(issued.certificate().getNotAfter())
        .isCloseTo(authority.certificate().getNotAfter(), 10_000);
  }

  @Test
  void aRotationTakesEffectOnlyOnceBothFilesAreThere() throws Exception {
    NodeTls a = node("a");
    Identity before = a.identity();
    assertThat(a.reload()).isFalse();
    Credential next = issue("a");
    Pem.writeCertificate(files("a").cert(), next.certificate());
    assertThatThrownBy(a::reload).hasMessageContaining("is not the key of");
    assertThat(a.identity()).isEqualTo(before);
    Pem.writeKey(files("a").key(), next.key());
    assertThat(a.reload()).isTrue();
    assertThat(a.identity()).isEqualTo(next.identity());
  }

  private NodeTls node(String name) throws IOException {
    Pem.writeCertificate(files(name).ca(), authority.certificate());
    issue(name).write(files(name).cert(), files(name).key());
    return new NodeTls("c1", name, files(name));
  }

  private Credential issue(String name) {
    return authority.issue(
        new Principal(name, Role.NODE), List.of("127.0.0.1"), Duration.ofDays(1));
  }

  private NodeConfig.Tls files(String name) {
    return new NodeConfig.Tls(
        folder.resolve("ca.pem"), folder.resolve(name + ".pem"), folder.resolve(name + ".key"));
  }

  private SslContext client(Credential credential) throws IOException {
    return SslContextBuilder.forClient()
        .keyManager(credential.key(), credential.certificate())
        .trustManager(authority.certificate())
        .endpointIdentificationAlgorithm(null)
        .build();
  }

  /** Shakes hands in memory, and returns the server's session. */
  private static SSLSession handshake(SslContext client, SslContext server) {
    SslHandler accepting = server.newHandler(ByteBufAllocator.DEFAULT);
    var serverSide = new EmbeddedChannel(accepting);
    var clientSide = new EmbeddedChannel(client.newHandler(ByteBufAllocator.DEFAULT));
    for (int round = 0; round < 4; round++) {
      carry(clientSide, serverSide);
      carry(serverSide, clientSide);
    }
    assertThat(accepting.handshakeFuture().isSuccess()).isTrue();
    return accepting.engine().getSession();
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      to.writeInbound(from.outboundMessages().remove());
    }
  }
}
