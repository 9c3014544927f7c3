package io.tidemark.server.front.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  @Test
  void clientsGetHalfOfTheFilesThatTheNodeDoesNotNeedItself() {
    assertThat(ClientPort.connections(1024)).isEqualTo(256);
    assertThat(ClientPort.connections(1 << 20)).isEqualTo(32_768);
  }

  @Test
  void oneIdentityLeavesRoomForTheNext() {
    var shares = new ConnectionShares(256);
    var greedy = new Principal("greedy", Role.MEMBER);

    assertThat(IntStream.range(0, 1000).filter(_ -> shares.tryTake(greedy))).hasSize(128);
    shares.release(greedy);
    assertThat(shares.tryTake(greedy)).isTrue();
    assertThat(shares.tryTake(new Principal("late", Role.MEMBER))).isTrue();
  }
}
