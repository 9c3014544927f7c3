package io.tidemark.server.front.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallerTest {
  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, 127.0.0.2, true",
    "::1, ::1, true",
    "192.0.2.1, 192.0.2.1, true",
    "192.0.2.2, 192.0.2.1, false",
    "192.0.2.2, 127.0.0.1, false"
  })
  void aConnectionIsLocalIfItComesFromLoopbackOrFromTheAddressThatItGoesTo(
      String from, String to, boolean isLocal) {
    assertThat(Caller.staysOnOneMachine(InetAddress.ofLiteral(from), InetAddress.ofLiteral(to)))
        .isEqualTo(isLocal);
  }
}
