package io.tidemark.server.front.port;

import static io.tidemark.server.front.port.HandshakeRates.BURST_PER_ADDRESS;
import static io.tidemark.server.front.port.HandshakeRates.PER_SECOND_PER_ADDRESS;
import static io.tidemark.server.front.port.HandshakeRates.UNKNOWN_SHARES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeRatesTest {
  private static final InetAddress BANK = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress STRANGER = InetAddress.ofLiteral("192.0.2.2");
  private static final int FLOOD = 50_000;

  private final HandshakeRates rates = new HandshakeRates();

  @Test
  void oneStrangerIsHeldToItsRateAndKeepsNoNewAddressOut() {
    assertThat(floodAt(0)).isEqualTo(BURST_PER_ADDRESS);
    assertThat(rates.tryBegin(BANK, 0)).isTrue();
    assertThat(floodAt(Duration.ofSeconds(1).toNanos())).isEqualTo(PER_SECOND_PER_ADDRESS);
  }

  @Test
  void manyStrangersShareOneLimitWhileABankConnectsAsOftenAsItLikes() {
    assertThat(connect()).isTrue();

    assertThat(
            IntStream.range(0, FLOOD)
                .filter(n -> rates.tryBegin(InetAddresses.fromInteger(n), 0))
                .count())
        .isEqualTo(UNKNOWN_SHARES * BURST_PER_ADDRESS);

    assertThat(IntStream.range(0, FLOOD).allMatch(_ -> connect())).isTrue();
  }

  private long floodAt(long nowNanos) {
    return IntStream.range(0, FLOOD).filter(_ -> rates.tryBegin(STRANGER, nowNanos)).count();
  }

  private boolean connect() {
    boolean isLetIn = rates.tryBegin(BANK, 0);
    rates.succeeded(BANK, 0);
    return isLetIn;
  }
}
