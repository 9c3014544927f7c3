package io.tidemark.client;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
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
 */
@Timeout(60)
abstract class ClientFixture {
  static final Bytes KEY = Bytes.utf8("k");
  static X509Bundle identity;

  FakeNode n1;
  FakeNode n2;
  FakeNode n3;
  TidemarkClient client;

  @BeforeAll
  static void makeIdentity() throws Exception {
    identity = selfSigned();
  }

  @BeforeEach
  void start() throws Exception {
    n1 = new FakeNode("n1", "east", nodeCertificate(identity));
    n2 = new FakeNode("n2", "east", nodeCertificate(identity));
    n3 = new FakeNode("n3", "west", nodeCertificate(identity));
  }

  @AfterEach
  void stop() {
    if (client != null) {
      client.close();
    }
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

  static ClientBuilder builder(X509Bundle trusted) {
    return TidemarkClient.builder()
        .region("west")
        .identity(
            trusted.getCertificate(), trusted.getCertificate(), trusted.getKeyPair().getPrivate());
  }

  ClientBuilder allNodes() {
    return builder(identity).node("n1", n1.url()).node("n2", n2.url()).node("n3", n3.url());
  }

  void connect(ClientBuilder builder) throws InterruptedException {
    client = builder.build();
    while (client.connections() < 3) {
      Thread.sleep(5);
    }
  }

  static Write put() {
    return Write.put("t", KEY, Bytes.utf8("v"));
  }

  static ErrorCode failure(CompletableFuture<?> future) {
    var thrown = Assertions.assertThrows(CompletionException.class, future::join);
    return ((TidemarkException) thrown.getCause()).code();
  }
}
