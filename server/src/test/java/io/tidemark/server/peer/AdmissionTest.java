package io.tidemark.server.peer;

import static io.tidemark.server.peer.TestNetwork.await;
import static io.tidemark.server.peer.TestNetwork.issueNode;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.server.config.Address;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets past the handshake of node "a". */
class AdmissionTest {
  private static final String MEMBERS = Integer.toHexString(List.of("a", "b", "c").hashCode());
  private static final String CONTROL = "tidemark-peer 3 " + MEMBERS + " CONTROL 0";

  private TestNetwork network;
  private Peers a;

  @BeforeEach
  void startA(@TempDir Path folder) throws IOException {
    network = new TestNetwork(folder, "a", "b", "c");
    a = network.start("a");
    a.openConsensus(_ -> {});
  }

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  private boolean isWelcomed(Credential credential, String greeting) throws IOException {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(credential.key(), credential.certificate())
                .trustManager(network.authority.certificate())
                .build();
    Address address = network.addresses.get("a");
    try (var socket =
        tls.context().getSocketFactory().createSocket(address.host(), address.port())) {
      socket.setSoTimeout(30_000);
      var frame = ByteBuffer.allocate(4 + greeting.length());
      socket
          .getOutputStream()
          .write(frame.putInt(greeting.length()).put(greeting.getBytes(US_ASCII)).array());
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException refused) {
      return false;
    }
  }

  @Test
  void onlyAMembersNodeCertificateIsWelcomed() throws IOException {
    CertificateAuthority ours = network.authority;
    assertThat(isWelcomed(issueNode(ours, "b"), CONTROL)).isTrue();
    assertThat(isWelcomed(ours.issue(new Principal("b", Role.MEMBER)), CONTROL)).isFalse();
    assertThat(isWelcomed(ours.issue(new Principal("b", Role.ADMIN)), CONTROL)).isFalse();
    assertThat(isWelcomed(issueNode(ours, "z"), CONTROL)).isFalse();
    assertThat(isWelcomed(issueNode(CertificateAuthority.create("c1"), "b"), CONTROL)).isFalse();
  }

  @Test
  void anUnknownGreetingIsRefused() throws IOException {
    Credential b = issueNode(network.authority, "b");
    assertThat(isWelcomed(b, CONTROL.replace("peer 3", "peer 4"))).isFalse();
    assertThat(isWelcomed(b, CONTROL.replace("CONTROL 0", "CONTROL 9"))).isFalse();
    assertThat(isWelcomed(b, "x".repeat(5000))).isFalse();
  }

  @Test
  void aNodeThatListsOtherMembersIsRefused() throws IOException {
    String fewer = Integer.toHexString(List.of("a", "b").hashCode());
    assertThat(isWelcomed(issueNode(network.authority, "b"), CONTROL.replace(MEMBERS, fewer)))
        .isFalse();
  }

  @Test
  void aRevokedNodeIsCutOffAndStaysOut() throws IOException {
    network.start("b").openConsensus(_ -> {});
    await("b is connected", () -> a.isConnected("b", Lane.BULK));

    network.revokedNames.add("b");
    await("b is cut off", () -> !a.isConnected("b", Lane.BULK));
    assertThat(isWelcomed(issueNode(network.authority, "b"), CONTROL)).isFalse();
  }

  @Test
  void aNodeAtAnothersAddressIsNotTakenForIt() throws IOException {
    network.start("c").openConsensus(_ -> {});
    network.addresses.put("b", network.addresses.get("c"));
    a.reconfigure(network.config("a"));
    await("c is connected", () -> a.isConnected("c", Lane.BULK));
    assertThat(a.isConnected("b", Lane.CONTROL)).isFalse();
  }
}
