package io.tidemark.client;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.wire.v1.Request;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/**
 * A client in the west of three fake nodes: n1 leads in the east, and n3 is the follower nearby.
 * The client's time passes only when the test lets it.
 */
@Timeout(60)
abstract class ClientFixture {
  static final Bytes KEY = Bytes.utf8("k");
  static X509Bundle identity;

  FakeNode n1;
  FakeNode n2;
  FakeNode n3;
  TidemarkClient client;
  SteppedClock clock;

  private final Transport transport = new Transport(1);

  @BeforeAll
  static void makeIdentity() throws Exception {
    identity = selfSigned();
  }

  @BeforeEach
  void start() throws Exception {
    n1 = new FakeNode("n1", "east", nodeCertificate(identity));
    n2 = new FakeNode("n2", "east", nodeCertificate(identity));
    n3 = new FakeNode("n3", "west", nodeCertificate(identity));
    X509Certificate certificate = identity.getCertificate();
    SslContext tls =
        GrpcSslContexts.forClient()
            .trustManager(certificate)
            .keyManager(identity.getKeyPair().getPrivate(), certificate)
            .build();
    clock =
        new SteppedClock(
            new NetworkEnvironment(transport.loops, tls, new AgreedHeads(List.of(certificate))));
  }

  @AfterEach
  void stop() {
    if (client != null) {
      client.close();
    }
    transport.close();
    List.of(n1, n2, n3).forEach(FakeNode::close);
  }

  static X509Bundle selfSigned() throws Exception {
    return new CertificateBuilder()
        .subject("CN=test")
        .addSanIpAddress("127.0.0.1")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  /** Each node needs its own. The client takes nodes that share a certificate for one machine. */
  static X509Bundle nodeCertificate(X509Bundle authority) throws Exception {
    return new CertificateBuilder()
        .subject("CN=node")
        .addSanIpAddress("127.0.0.1")
        .buildIssuedBy(authority);
  }

  /** For a client that runs in real time. */
  static ClientBuilder builder(X509Bundle trusted) {
    return TidemarkClient.builder()
        .region("west")
        .identity(
            trusted.getCertificate(), trusted.getCertificate(), trusted.getKeyPair().getPrivate());
  }

  ClientBuilder builder() {
    return builder(identity).environment(clock);
  }

  ClientBuilder only(FakeNode node) {
    return builder().node(node.name, node.url());
  }

  ClientBuilder allNodes() {
    return only(n1).node("n2", n2.url()).node("n3", n3.url());
  }

  void connect(ClientBuilder builder) throws InterruptedException {
    client = builder.build();
    while (client.connections() < 3) {
      Thread.sleep(5);
    }
  }

  /** The node's next request, which the client sends only once some time has passed. */
  Request takeLater(FakeNode node) throws InterruptedException {
    clock.passUntil(() -> !node.requests.isEmpty());
    return node.take();
  }

  ErrorCode failureLater(CompletableFuture<?> future) {
    clock.passUntil(future::isDone);
    return failure(future);
  }

  static Write put() {
    return Write.put("t", KEY, Bytes.utf8("v"));
  }

  static ErrorCode failure(CompletableFuture<?> future) {
    var thrown = Assertions.assertThrows(CompletionException.class, future::join);
    return ((TidemarkException) thrown.getCause()).code();
  }
}
