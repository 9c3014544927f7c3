package io.tidemark.client.grpc;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.client.loop.LoopPool;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.BackupChunk;
import io.tidemark.wire.v1.BackupRequest;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Authenticator;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.ProtocolException;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The channel against gRPC's own server, whose sessions echo each message's cluster ID. */
@Timeout(60)
class DirectChannelTest extends TidemarkGrpc.TidemarkImplBase {
  private static final BackupChunk MEBIBYTE =
      BackupChunk.newBuilder().setData(ByteString.copyFrom(new byte[1 << 20])).build();

  private final LoopPool loops = new LoopPool("test", 2);
  private X509Bundle identity;
  private Server server;
  private volatile Consumer<ServerCallStreamObserver<BackupChunk>> onBackup;

  @BeforeEach
  void start() throws Exception {
    identity =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    var tls =
        SslContextBuilder.forServer(identity.getKeyPair().getPrivate(), identity.getCertificate());
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .sslContext(GrpcSslContexts.configure(tls).build())
            .maxInboundMessageSize(32 << 20)
            .addService(this)
            .build()
            .start();
  }

  @AfterEach
  void stop() {
    server.shutdownNow();
    loops.close();
  }

  @Override
  public StreamObserver<ClientMessage> session(StreamObserver<ServerMessage> replies) {
    return new StreamObserver<>() {
      @Override
      public void onNext(ClientMessage message) {
        replies.onNext(ServerMessage.newBuilder().setHead(message.getClusterId()).build());
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        replies.onCompleted();
      }
    };
  }

  @Override
  public void backup(BackupRequest request, StreamObserver<BackupChunk> chunks) {
    onBackup.accept((ServerCallStreamObserver<BackupChunk>) chunks);
  }

  private DirectChannel connect(String host) throws IOException {
    return connect(URI.create("https://" + host + ":" + server.getPort()));
  }

  private DirectChannel connect(URI url) throws IOException {
    var tls = GrpcSslContexts.forClient().trustManager(identity.getCertificate()).build();
    return DirectChannel.open(url, tls, loops.newLoop(), () -> {});
  }

  private static BlockingClientCall<ClientMessage, ServerMessage> openSession(DirectChannel on) {
    return ClientCalls.blockingBidiStreamingCall(
        on, TidemarkGrpc.getSessionMethod(), CallOptions.DEFAULT);
  }

  private static BlockingClientCall<?, BackupChunk> openBackup(DirectChannel on) {
    return ClientCalls.blockingV2ServerStreamingCall(
        on,
        TidemarkGrpc.getBackupMethod(),
        CallOptions.DEFAULT,
        BackupRequest.getDefaultInstance());
  }

  private static String echo(BlockingClientCall<ClientMessage, ServerMessage> session, String text)
      throws Exception {
    session.write(ClientMessage.newBuilder().setClusterId(text).build());
    return session.read().getHead();
  }

  @Test
  void messagesFromEmptyToLargerThanAnyWindowArriveWholeBothWays() throws Exception {
    var session = openSession(connect("127.0.0.1"));

    for (int size : new int[] {0, 1, 16_384, 20 << 20, 3}) {
      String text = new String(new Random(size).ints(size, 'a', 'z').toArray(), 0, size);
      assertThat(echo(session, text).equals(text)).as("%d bytes", size).isTrue();
    }
    session.halfClose();
    assertThat(session.read()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"JDK, TLSv1.3", "JDK, TLSv1.2", "OPENSSL, TLSv1.2"})
  void anyEngineAndVersionOfTlsCarriesACall(SslProvider engine, String version) throws Exception {
    var tls =
        GrpcSslContexts.configure(SslContextBuilder.forClient(), engine)
            .protocols(version)
            .trustManager(identity.getCertificate())
            .build();
    var url = URI.create("https://127.0.0.1:" + server.getPort());
    var session = openSession(DirectChannel.open(url, tls, loops.newLoop(), () -> {}));

    assertThat(echo(session, "x".repeat(1 << 20)).length()).isEqualTo(1 << 20);
  }

  @Test
  void aStreamThatNobodyReadsStopsAtItsWindowAndHoldsUpNoOtherCall() throws Exception {
    var sent = new AtomicInteger();
    onBackup =
        chunks ->
            chunks.setOnReadyHandler(
                () -> {
                  while (chunks.isReady() && sent.get() < 40) {
                    chunks.onNext(MEBIBYTE);
                    if (sent.incrementAndGet() == 40) {
                      chunks.onCompleted();
                    }
                  }
                });
    DirectChannel channel = connect("127.0.0.1");
    var backup = openBackup(channel);
    var session = openSession(channel);

    for (int since = 0; since < 500; since += sent.get() >= 8 ? 1 : 0) {
      assertThat(echo(session, "passes")).isEqualTo("passes");
    }
    assertThat(sent).hasValueLessThan(12);

    int chunks = 0;
    while (backup.read() != null) {
      chunks++;
    }
    assertThat(chunks).isEqualTo(40);
  }

  @Test
  void aFailureComesAfterTheMessagesBeforeItWithItsTextAndTrailer() throws Exception {
    String text = "1 + 1 ≠ 100%";
    var failure = Failure.newBuilder().setCode("TOO_OLD").setMessage(text).build();
    onBackup =
        chunks -> {
          var trailers = new Metadata();
          trailers.put(Wire.FAILURE_TRAILER, failure);
          chunks.onNext(MEBIBYTE);
          chunks.onNext(MEBIBYTE);
          chunks.onError(Status.OUT_OF_RANGE.withDescription(text).asException(trailers));
        };
    var backup = openBackup(connect("127.0.0.1"));

    assertThat(List.of(backup.read(), backup.read())).containsOnly(MEBIBYTE);
    var thrown = assertThrows(StatusException.class, backup::read);
    assertThat(thrown).hasMessage("OUT_OF_RANGE: " + text);
    assertThat(thrown.getTrailers().get(Wire.FAILURE_TRAILER)).isEqualTo(failure);
  }

  @Test
  void cancellingACallTellsTheServerAndSparesTheConnection() throws Exception {
    var cancelled = new CountDownLatch(1);
    onBackup =
        chunks -> {
          chunks.setOnCancelHandler(cancelled::countDown);
          for (int i = 0; i < 20; i++) {
            chunks.onNext(MEBIBYTE);
          }
        };
    DirectChannel channel = connect("127.0.0.1");
    var backup = openBackup(channel);
    assertThat(backup.read()).isNotNull();

    backup.cancel("enough", null);

    cancelled.await();
    assertThat(echo(openSession(channel), "lives")).isEqualTo("lives");
  }

  @Test
  void aServerThatIsGoingAwayFinishesItsCallsAndGetsNoNewOne() throws Exception {
    onBackup = StreamObserver::onCompleted;
    DirectChannel channel = connect("127.0.0.1");
    var session = openSession(channel);
    assertThat(echo(session, "before")).isEqualTo("before");

    server.shutdown();

    assertThatThrownBy(
            () -> {
              while (openBackup(channel).read() == null) {}
            })
        .hasMessageStartingWith("UNAVAILABLE");
    assertThat(echo(session, "after")).isEqualTo("after");
    assertThat(channel.takesNoMoreCalls()).isTrue();
  }

  @Test
  void closingTheChannelEndsItsCallsAndAnyLaterOne() throws Exception {
    DirectChannel channel = connect("127.0.0.1");
    var session = openSession(channel);
    assertThat(echo(session, "open")).isEqualTo("open");

    channel.close();

    assertThatThrownBy(session::read).hasMessageStartingWith("UNAVAILABLE");
    assertThatThrownBy(openSession(channel)::read).hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void aCertificateForAnotherHostIsRefused() throws Exception {
    assertThatThrownBy(openSession(connect("localhost"))::read)
        .hasRootCauseInstanceOf(CertificateException.class);
  }

  @ParameterizedTest
  @CsvSource({"JDK, TLSv1.3", "JDK, TLSv1.2", "OPENSSL, TLSv1.3", "OPENSSL, TLSv1.2"})
  void anyEngineAndVersionOfTlsRefusesAnotherAuthorityAndAnotherHost(
      SslProvider engine, String version) throws Exception {
    X509Bundle stranger =
        new CertificateBuilder()
            .subject("CN=test")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();

    for (var trust : Map.of("127.0.0.1", stranger, "localhost", identity).entrySet()) {
      var tls =
          GrpcSslContexts.configure(SslContextBuilder.forClient(), engine)
              .protocols(version)
              .trustManager(trust.getValue().getCertificate())
              .build();
      var url = URI.create("https://" + trust.getKey() + ":" + server.getPort());
      var session = openSession(DirectChannel.open(url, tls, loops.newLoop(), () -> {}));

      assertThat(Throwables.getCausalChain(assertThrows(StatusException.class, session::read)))
          .hasAtLeastOneElementOfType(CertificateException.class);
    }
  }

  @Test
  void aPortOnWhichNobodyListensFailsTheCall() throws Exception {
    try (var holder = new Socket()) {
      holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var session = openSession(connect(URI.create("https://127.0.0.1:" + holder.getLocalPort())));

      assertThatThrownBy(session::read).hasCauseInstanceOf(ConnectException.class);
    }
  }

  @Test
  void theConnectionGoesThroughTheJvmsProxyAndEndsWithIt() throws Exception {
    ProxySelector usual = ProxySelector.getDefault();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ProxySelector.setDefault(ProxySelector.of((InetSocketAddress) proxy.getLocalSocketAddress()));
      var session = openSession(connect("127.0.0.1"));
      try (Socket near = proxy.accept();
          var far = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
        var request = new BufferedReader(new InputStreamReader(near.getInputStream(), US_ASCII));
        assertThat(request.lines().takeWhile(line -> !line.isEmpty()).toList())
            .startsWith("CONNECT 127.0.0.1:" + server.getPort() + " HTTP/1.1");
        near.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
        var _ = threads.submit(() -> near.getInputStream().transferTo(far.getOutputStream()));
        var _ = threads.submit(() -> far.getInputStream().transferTo(near.getOutputStream()));

        assertThat(echo(session, "tunnelled")).isEqualTo("tunnelled");
      }
      assertThatThrownBy(session::read).hasMessageStartingWith("UNAVAILABLE");
    } finally {
      ProxySelector.setDefault(usual);
    }
  }

  @Test
  void aProxyIsGivenTheJvmsLoginAndItsRefusalFailsTheCall() throws Exception {
    ProxySelector usual = ProxySelector.getDefault();
    try (var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ProxySelector.setDefault(ProxySelector.of((InetSocketAddress) proxy.getLocalSocketAddress()));
      Authenticator.setDefault(
          new Authenticator() {
            @Override
            protected PasswordAuthentication getPasswordAuthentication() {
              return new PasswordAuthentication("bank", "pw".toCharArray());
            }
          });
      var session = openSession(connect("127.0.0.1"));
      try (Socket near = proxy.accept()) {
        var request = new BufferedReader(new InputStreamReader(near.getInputStream(), US_ASCII));
        assertThat(request.lines().takeWhile(line -> !line.isEmpty()).toList())
            .contains("Proxy-Authorization: Basic YmFuazpwdw==");
        near.getOutputStream().write("HTTP/1.1 407 No\r\n\r\n".getBytes(US_ASCII));

        assertThatThrownBy(session::read).cause().hasMessageEndingWith("HTTP/1.1 407 No");
      }
    } finally {
      Authenticator.setDefault(null);
      ProxySelector.setDefault(usual);
    }
  }

  @Test
  void messagesAreFoundWhereverTheStreamIsCut() throws Exception {
    var first = ClientMessage.newBuilder().setClusterId("first").build();
    var empty = ClientMessage.getDefaultInstance();
    ByteBuffer stream =
        ByteBuffer.allocate(100)
            .put(MessageFrames.frame(first))
            .put(MessageFrames.frame(empty))
            .flip();
    var frames = new MessageFrames();
    List<ClientMessage> found = new ArrayList<>();

    while (stream.hasRemaining()) {
      byte[] message = frames.next(Http2Frames.take(stream, 1));
      if (message != null) {
        found.add(ClientMessage.parseFrom(message));
      }
    }

    assertThat(found).containsExactly(first, empty);
  }

  @Test
  void aCompressedOrHugeMessageIsRefusedBeforeRoomIsMadeForIt() {
    for (byte[] prefix : List.of(new byte[] {1, 0, 0, 0, 1}, new byte[] {0, -1, -1, -1, -1})) {
      assertThrows(
          ProtocolException.class, () -> new MessageFrames().next(ByteBuffer.wrap(prefix)));
    }
  }
}
