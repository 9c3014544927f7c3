package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.tidemark.server.config.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class TcpStateTest {
  private static TcpState paced(long bytesPerSecond, int unsentBytes) {
    return TcpState.of(
        ByteBuffer.allocate(TcpState.INFO_BYTES)
            .putInt(TcpState.SND_MSS, 8000)
            .putInt(TcpState.SND_CWND, 100)
            .putLong(TcpState.PACING_RATE, bytesPerSecond)
            .putInt(TcpState.NOTSENT_BYTES, unsentBytes));
  }

  @Test
  void aSlowPaceHoldsAStreamUpAlthoughItsWindowHasRoom() {
    assertThat(paced(1_000_000, 40_000)).isEqualTo(new TcpState(8000, 800_000, 40_000, true));
    assertThat(paced(100_000_000, 40_000).isHeldUp()).isFalse();
    assertThat(paced(1_000_000, 0).isHeldUp()).isFalse();
  }

  @Test
  void bytesThatTheKernelCannotSendCountAsUsed() throws IOException {
    try (var sockets = new Sockets();
        var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var channel =
          (EpollSocketChannel) sockets.connect(Address.loopback(deaf.getLocalPort())).join();
      EpollTcpInfo tcp = channel.tcpInfo();
      assertThat(TcpState.of(channel))
          .isEqualTo(new TcpState((int) tcp.sndMss(), tcp.sndCwnd() * tcp.sndMss(), 0, false));

      var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[16 << 20]));

      TestNetwork.await(
          "the kernel holds bytes, and none is on its way",
          () -> TcpState.of(channel).usedBytes() > 0 && channel.tcpInfo().unacked() == 0);
    }
  }
}
