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
import io.tidemark.log.NodeId;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.Peer.Greeting;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets past the handshake of node "a". */
class AdmissionTest {
  private static final String WELCOME = "";
  private static final String HUNG_UP = "hung up";
  private static final Greeting CONTROL =
      Greeting.newBuilder()
          .setOldestVersion(ProtocolVersions.SPOKEN.oldest())
          .setNewestVersion(ProtocolVersions.SPOKEN.newest())
          .setLane("CONTROL")
          .build();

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

  @Test
  void aNodeThatOnlyTheConfigurationLacksIsRememberedForTheRollCall() throws IOException {
    var otherIncarnation = CONTROL.toBuilder().setIncarnation(7).build();

    assertThat(isWelcomed(issueNode(network.authority, "b"), CONTROL)).isTrue();
    assertThat(isWelcomed(issueNode(network.authority, "d"), CONTROL)).isFalse();
    assertThat(isWelcomed(issueNode(network.authority, "e"), otherIncarnation)).isFalse();

    assertThat(a.unlistedCallers()).containsExactly(new NodeId("d", 0));
    assertThat(a.knownMachines()).map(NodeId::name).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void aLaterMachineOfAListedNameIsRememberedForTheRollCall() throws IOException {
    var later = new NodeId("b", 2);

    assertThat(isWelcomed(issueNode(network.authority, later), CONTROL)).isTrue();

    assertThat(a.unlistedCallers()).containsExactly(later);
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "d"})
  void aStrangerThatAnswersAtAListedAddressIsRememberedForTheRollCall(String name)
      throws IOException {
    var answering = new NodeId(name, 2);
    network.addresses.put(name, network.addresses.remove("b"));
    network.addresses.put("a", network.freeAddress()); // So its own calls go astray.
    NodeConfig config = network.certified(name);
    issueNode(network.authority, answering).write(config.tls().cert(), config.tls().key());

    network.start(config).openConsensus(_ -> {});

    await("it is remembered", () -> a.unlistedCallers().contains(answering));
  }

  private boolean isWelcomed(Credential credential, Greeting greeting) throws IOException {
    return refusal(credential, greeting.toByteArray()).equals(WELCOME);
  }

  private String refusalOfB(Greeting.Builder greeting) throws IOException {
    return refusal(issueNode(network.authority, "b"), greeting.build().toByteArray());
  }

  private String refusal(Credential credential, byte[] greeting) throws IOException {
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
      var frame = ByteBuffer.allocate(4 + greeting.length);
      socket.getOutputStream().write(frame.putInt(greeting.length).put(greeting).array());
      var in = new DataInputStream(socket.getInputStream());
      return Greeting.parseFrom(in.readNBytes(in.readInt())).getRefusal();
    } catch (SocketTimeoutException e) {
      throw e;
    } catch (IOException refused) {
      return HUNG_UP;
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
    assertThat(refusalOfB(CONTROL.toBuilder().setStream(99))).contains("not open");
    assertThat(refusalOfB(CONTROL.toBuilder().setStream(-1))).contains("not open");
    assertThat(refusalOfB(CONTROL.toBuilder().setLane("NONE"))).contains("not open");
    assertThat(refusalOfB(CONTROL.toBuilder().setLane("x".repeat(5000)))).isEqualTo(HUNG_UP);
    assertThat(refusalOfB(CONTROL.toBuilder().setIncarnation(7))).contains("incarnations");
  }

  @Test
  void aLaterReleaseIsWelcomedIfItStillSpeaksThisVersion() throws IOException {
    Greeting later = CONTROL.toBuilder().setNewestVersion(99).build();

    assertThat(refusalOfB(later.toBuilder())).isEqualTo(WELCOME);
    assertThat(refusalOfB(later.toBuilder().setOldestVersion(98)))
        .contains("one release at a time");
  }

  @Test
  void theGreetingOfTheFirstReleaseIsRefused() throws IOException {
    byte[] greeting = "tidemark-peer 3 1ecc1 CONTROL 0".getBytes(US_ASCII);

    assertThat(refusal(issueNode(network.authority, "b"), greeting)).isNotIn(WELCOME, HUNG_UP);
  }

  @Test
  void aCopyOfARunningNodeIsRefusedAndNamed() throws IOException {
    network.start("b").openConsensus(_ -> {});
    await("b is connected", () -> a.isConnected("b", Lane.CONTROL));

    assertThat(refusalOfB(CONTROL.toBuilder()))
        .contains("another process answers as b at " + network.addresses.get("b"), "a copy");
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
