package io.tidemark.client.grpc;

import static io.netty.handler.codec.http2.Http2Flags.ACK;
import static io.netty.handler.codec.http2.Http2Flags.END_HEADERS;
import static io.netty.handler.codec.http2.Http2Flags.PADDED;
import static io.netty.handler.codec.http2.Http2Flags.PRIORITY;
import static io.netty.handler.codec.http2.Http2FrameTypes.CONTINUATION;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidemark.client.loop.LoopPool;
import io.tidemark.wire.v1.ClientMessage;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TidemarkGrpc;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames that no node sends but a load balancer may, from a server that the test plays itself. */
@Timeout(60)
class Http2StreamsTest {
  @AutoClose private final LoopPool loops = new LoopPool("test", 1);
  @AutoClose private SSLSocket server;
  private DataInputStream in;
  private BlockingClientCall<ClientMessage, ServerMessage> session;

  @BeforeEach
  void connect() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=test")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var port = context.getServerSocketFactory().createServerSocket(0, 1, loopback)) {
      var tls = GrpcSslContexts.forClient().trustManager(identity.getCertificate()).build();
      var url = URI.create("https://127.0.0.1:" + port.getLocalPort());
      session =
          ClientCalls.blockingBidiStreamingCall(
              DirectChannel.open(url, tls, loops.newLoop(), () -> {}),
              TidemarkGrpc.getSessionMethod(),
              CallOptions.DEFAULT);
      server = (SSLSocket) port.accept();
    }
    server.setHandshakeApplicationProtocolSelector((_, _) -> "h2");
    in = new DataInputStream(server.getInputStream());
    assertThat(in.readNBytes(24)).asString(US_ASCII).isEqualTo("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    assertThat(dataBytesBefore(HEADERS)).isZero();
  }

  @Test
  void paddingPrioritiesContinuedHeadersAndUnknownFramesArePassedOver() throws Exception {
    String contentType = "0f1010" + HexFormat.of().formatHex("application/grpc".getBytes(US_ASCII));

    send(0x42, 0, 1, "0102");
    send(HEADERS, PADDED | PRIORITY, 1, "02" + "0000000010" + "88" + "0000");
    send(CONTINUATION, END_HEADERS, 1, contentType);
    send(DATA, PADDED, 1, "01" + "0000000002" + "20" + "00");
    send(DATA, PADDED, 1, "03" + "07" + "000000");

    assertThat(session.read().getPong()).isEqualTo(7);
  }

  @Test
  void dataKeepsToTheStreamsWindowAndTheConnectionsAsTheyChange() throws Exception {
    send(SETTINGS, 0, 0, "0004" + "00000064");
    assertThat(dataBytesSoFar()).isZero();
    session.write(ClientMessage.newBuilder().setClusterId("x".repeat(100_000)).build());
    assertThat(dataBytesSoFar()).isEqualTo(100);

    send(SETTINGS, 0, 0, "0004" + "00000000");
    send(WINDOW_UPDATE, 0, 1, "0000006e");
    assertThat(dataBytesSoFar()).isEqualTo(10);

    send(WINDOW_UPDATE, 0, 1, "00100000");
    assertThat(dataBytesSoFar()).isEqualTo(65_535 - 110);

    send(WINDOW_UPDATE, 0, 0, "00000005");
    assertThat(dataBytesSoFar()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({
    "a frame over 16 KiB, 004001 00 00 00000001",
    "padding longer than its frame, 000001 00 08 00000001 05",
    "a window update that is cut short, 000001 08 00 00000000 01",
    "a continuation of nothing, 000000 09 04 00000001",
    "data amid headers, 000000 01 00 00000001 000000 00 00 00000001",
    "a push, 000004 05 04 00000001 00000002"
  })
  void aBreachOfTheProtocolEndsTheConnection(String breach, String bytes) throws Exception {
    server.getOutputStream().write(HexFormat.of().parseHex(bytes.replace(" ", "")));

    assertThatThrownBy(session::read).as(breach).hasCauseInstanceOf(ProtocolException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "000004 03 00 00000001 00000002, the node reset the call",
    "000008 07 00 00000000 00000000 00000000, the node takes no more calls",
    "000000 00 01 00000001, the call ended without a status"
  })
  void aResetAGoAwayOrAnEndWithoutTrailersFailsTheCall(String bytes, String why) throws Exception {
    server.getOutputStream().write(HexFormat.of().parseHex(bytes.replace(" ", "")));

    assertThatThrownBy(session::read).hasMessageStartingWith("UNAVAILABLE: " + why);
  }

  /** Sends each byte in a TLS record of its own. */
  private void send(int type, int flags, int stream, String hex) throws IOException {
    byte[] payload = HexFormat.of().parseHex(hex);
    ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
    frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
    for (byte each : frame.array()) {
      server.getOutputStream().write(each);
    }
  }

  private int dataBytesSoFar() throws IOException {
    send(PING, 0, 0, "0102030405060708");
    return dataBytesBefore(PING);
  }

  private int dataBytesBefore(byte lastType) throws IOException {
    int dataBytes = 0;
    for (byte type = -1; type != lastType; ) {
      int lengthAndType = in.readInt();
      type = (byte) lengthAndType;
      int flags = in.readByte();
      assertThat(type != PING || flags == ACK).isTrue();
      in.skipNBytes(Integer.BYTES + (lengthAndType >>> 8));
      dataBytes += type == DATA ? lengthAndType >>> 8 : 0;
    }
    return dataBytes;
  }
}
