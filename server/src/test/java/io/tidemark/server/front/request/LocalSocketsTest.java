package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LocalSocketsTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  /** The node's user is 999. User 1000 has one connection to it, and has closed another. */
  private static final String TABLE =
      """
      sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode
       0: 0100007F:1CE8 0100007F:9C40 01 00000000:00000000 00:00000000 00000000   999        0 71 1
       1: 0100007F:9C40 0100007F:1CE8 01 00000000:00000000 00:00000000 00000000  1000        0 72 1
       2: 0100007F:9C41 0100007F:1CE8 05 00000000:00000000 03:00001770 00000000     0        0 0 3
      """;

  @Test
  void aConnectionBelongsToTheUserAtItsOtherEndAndAClosedOneToNobody() {
    assertThat(userAt(40_000)).contains(1000);
    assertThat(userAt(40_001)).isEmpty();
  }

  @Test
  void loopbackAloneDoesNotMakeACallerTheOwnerOfTheMachine() throws IOException {
    try (var node = new ServerSocket(0, 1, LOOPBACK);
        var own = new Socket(LOOPBACK, node.getLocalPort())) {
      var to = new InetSocketAddress(LOOPBACK, node.getLocalPort());

      assertThat(LocalSockets.isOwners(new InetSocketAddress(LOOPBACK, own.getLocalPort()), to))
          .isTrue();
      assertThat(LocalSockets.isOwners(new InetSocketAddress(LOOPBACK, 1), to)).isFalse();
    }
  }

  private static Optional<Integer> userAt(int port) {
    return LocalSockets.userOf(
        TABLE.lines(),
        new InetSocketAddress(LOOPBACK, port),
        new InetSocketAddress(LOOPBACK, 7400));
  }
}
