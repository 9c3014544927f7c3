package io.tidemark.server.front.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;
import io.tidemark.wire.v1.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Messages keep their order and their flow control, whichever way each of them goes. */
class DirectStreamTest implements DirectStream.Receiver {
  private final Random random = new Random(1);
  private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelDuplexHandler());
  private final List<Integer> receivedLengths = new ArrayList<>();
  private final Http2Stream stream;
  private final DirectStream direct;
  private int receivedDirectly;

  DirectStreamTest() throws Http2Exception {
    var connection = new DefaultHttp2Connection(true);
    connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection));
    stream = connection.remote().createStream(3, false);
    direct = new DirectStream(channel.pipeline().firstContext(), connection, stream, this);
  }

  /** The handler is paused for one message in ten. */
  @Override
  public boolean offer(byte[] message, int length) {
    if (random.nextInt(10) == 0) {
      return false;
    }
    receivedDirectly++;
    return receivedLengths.add(length);
  }

  @Override
  public void onPassedOn() {}

  @Test
  void messagesArriveOnceAndInOrderHoweverFramesSplitThem() {
    List<Integer> lengths = new ArrayList<>();
    ByteBuf sent = Unpooled.buffer();
    ByteBuf passedOn = Unpooled.buffer();
    for (int i = 0; i < 5000; i++) {
      lengths.add(random.nextInt(50) == 0 ? 20_000 : random.nextInt(300));
      sent.writeByte(0).writeInt(lengths.getLast()).writeZero(lengths.getLast());
      while (sent.isReadable() && random.nextInt(4) > 0) {
        int size = random.nextBoolean() ? sent.readableBytes() : random.nextInt(8);
        receive(sent.readSlice(Math.min(size, sent.readableBytes())), passedOn);
      }
      if (random.nextBoolean()) {
        deliver(passedOn);
      }
    }
    receive(sent, passedOn);
    deliver(passedOn);

    assertThat(receivedLengths).isEqualTo(lengths);
    assertThat(receivedDirectly).isBetween(500, 4500);
    assertThat(direct.hasPassedOn()).isFalse();
  }

  @Test
  void aSmallMessageLeavesAsOneDataFrameOnceTheHeadersHaveLeft() {
    ServerMessage pong = ServerMessage.newBuilder().setPong(7).build();
    assertThat(direct.send(pong)).isFalse();
    stream.headersSent(false);

    assertThat(direct.send(pong)).isTrue();

    assertThat(ByteBufUtil.hexDump(channel.<ByteBuf>readOutbound()))
        .isEqualTo("000007" + "00" + "00" + "00000003" + "00" + "00000002" + "2007");
  }

  @Test
  void nothingLeavesBeyondOneFrameOrTheClientsWindow() {
    stream.headersSent(false);
    assertThat(direct.send(ofBytes(17_000))).isFalse();

    int sent = 0;
    while (sent < 100 && direct.send(ofBytes(995))) {
      sent++;
    }

    assertThat(sent).isEqualTo(Http2CodecUtil.DEFAULT_WINDOW_SIZE / 1000);
  }

  private static ServerMessage ofBytes(int size) {
    return ServerMessage.newBuilder().setHead("h".repeat(size - 3)).build();
  }

  private void receive(ByteBuf frame, ByteBuf passedOn) {
    int size = frame.readableBytes();
    assertThat(direct.take(frame) + frame.readableBytes()).isEqualTo(size);
    passedOn.writeBytes(frame);
  }

  /** Does Armeria's part: it delivers the whole messages among the bytes that it was given. */
  private void deliver(ByteBuf passedOn) {
    while (passedOn.readableBytes() >= 5
        && passedOn.readableBytes() >= 5 + passedOn.getInt(passedOn.readerIndex() + 1)) {
      assertThat(direct.hasPassedOn()).isTrue();
      receivedLengths.add(passedOn.skipBytes(1).readInt());
      passedOn.skipBytes(receivedLengths.getLast());
      direct.deliveredByArmeria();
    }
  }
}
