package io.tidemark.client.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.loop.LoopPool;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DialerTest {
  @AutoClose private final LoopPool loops = new LoopPool("test", 1);
  private final List<Socket> waiting = new ArrayList<>();

  @Test
  void aSilentFirstAddressDoesNotHideTheSecond() throws Exception {
    InetAddress[] both = {
      InetAddress.getByAddress(new byte[] {127, 0, 0, 2}), InetAddress.getLoopbackAddress()
    };
    try (var sound = new ServerSocket(0, 1, both[1]);
        var silent = new ServerSocket(sound.getLocalPort(), 1, both[0])) {
      fillBacklogOf(silent);

      var url = URI.create("https://localhost:" + sound.getLocalPort());
      try (SocketChannel dialled = Dialer.dial(url, loops.newLoop(), _ -> both).get()) {
        assertThat(dialled.getRemoteAddress()).isEqualTo(sound.getLocalSocketAddress());
      }
    } finally {
      for (Socket socket : waiting) {
        socket.close();
      }
    }
  }

  /** Linux then answers no further connection, like a machine without power. */
  private void fillBacklogOf(ServerSocket port) {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 100; i++) {
                waiting.add(new Socket());
                waiting.getLast().connect(port.getLocalSocketAddress(), 500);
              }
            })
        .isInstanceOf(SocketTimeoutException.class);
  }
}
