package io.tidemark.client.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.client.loop.LoopPool;
import io.tidemark.client.loop.PooledLoop;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A socket with each TLS engine, against a TLS 1.3 server that the test plays itself. */
@Timeout(60)
class TlsSocketTest implements TlsSocket.Listener {
  @AutoClose private final LoopPool loops = new LoopPool("test", 2);
  private final PooledLoop loop = loops.newLoop();
  private final List<TlsSocket> sockets = new ArrayList<>();
  private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
  private final CompletableFuture<Boolean> writableAgain = new CompletableFuture<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile Runnable onSecured = () -> {};
  private volatile boolean connectsOnReceipt;
  @AutoClose private ServerSocket port;
  @AutoClose private SSLSocket server;
  private SslContext tls;
  private TlsSocket client;

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void aRefusedCertificateIsReportedEvenIfASendFailsBeforeTheAlertIsRead(SslProvider engine)
      throws Exception {
    var hungUp = new CompletableFuture<Boolean>();
    onSecured =
        () -> {
          hungUp.join();
          sendUntilUnwritable();
        };
    connect(engine);
    server.setNeedClientAuth(true);

    assertThatThrownBy(server::startHandshake).isInstanceOf(SSLException.class);
    server.close();
    hungUp.complete(true);

    assertThat(failure.get())
        .isInstanceOf(SSLException.class)
        .hasMessageFindingMatch("(?i)alert.*certificate");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void aHandshakeThatAListenerBeginsLeavesTheBytesThatItIsReadingAlone(SslProvider engine)
      throws Exception {
    connectsOnReceipt = true;
    connect(engine);

    server.getOutputStream().write("reply".getBytes(US_ASCII));

    String reply = received.take();
    assertThat(reply.length()).isEqualTo(5);
    assertThat(reply).isEqualTo("reply");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void dataPassesBothWaysAfterEachKeyUpdate(SslProvider engine) throws Exception {
    connect(engine);
    server.startHandshake();

    for (int i = 0; i < 3; i++) {
      server.startHandshake(); // On an open TLS 1.3 connection, this updates both sides' keys.
      server.getOutputStream().write('x');
      assertThat(received.take()).isEqualTo("x");
      loop.execute(() -> client.send(TlsSocket.newBuffer().put((byte) 7)));
      assertThat(server.getInputStream().read()).isEqualTo(7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void theServersLastDataArrivesBeforeItsClose(SslProvider engine) throws Exception {
    connect(engine);

    server.getOutputStream().write("last".getBytes(US_ASCII));
    server.shutdownOutput();

    assertThat(failure.get()).isInstanceOf(EOFException.class);
    assertThat(received).containsExactly("last");
  }

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void whatTheKernelHadNoRoomForLeavesOnceTheServerReads(SslProvider engine) throws Exception {
    connect(engine);
    server.startHandshake();

    long sentBytes = onLoop(this::sendUntilUnwritable);
    server.getInputStream().skipNBytes(sentBytes);

    assertThat(writableAgain.get()).isTrue();
    assertThat(failure).isNotDone();
  }

  @Override
  public void secured() {
    onSecured.run();
  }

  @Override
  public void received(ByteBuffer bytes) throws IOException {
    if (connectsOnReceipt) {
      newSocket().beginHandshake();
    }
    received.add(US_ASCII.decode(bytes).toString());
  }

  @Override
  public void writable() {
    writableAgain.complete(true);
  }

  @Override
  public void failed(Throwable cause) {
    failure.complete(cause);
    sockets.forEach(TlsSocket::close);
  }

  private void connect(SslProvider engine) throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
    port =
        context.getServerSocketFactory().createServerSocket(0, 2, InetAddress.getLoopbackAddress());
    tls =
        SslContextBuilder.forClient()
            .sslProvider(engine)
            .trustManager(identity.getCertificate())
            .build();
    client = onLoop(this::newSocket);
    onLoop(
        () -> {
          client.beginHandshake();
          return client;
        });
    server = (SSLSocket) port.accept();
  }

  private TlsSocket newSocket() throws IOException {
    var channel = SocketChannel.open(port.getLocalSocketAddress());
    channel.configureBlocking(false);
    var engine = tls.newEngine(ByteBufAllocator.DEFAULT, "127.0.0.1", port.getLocalPort());
    var socket = new TlsSocket(channel, engine, loop, this);
    sockets.add(socket);
    return socket;
  }

  @CanIgnoreReturnValue
  private long sendUntilUnwritable() {
    byte[] piece = new byte[40_000];
    long sentBytes = 0;
    for (; client.isWritable(); sentBytes += piece.length) {
      client.send(TlsSocket.newBuffer().put(piece));
    }
    return sentBytes;
  }

  @CanIgnoreReturnValue
  private <T> T onLoop(Callable<T> task) throws Exception {
    return loop.submit(task).get();
  }
}
