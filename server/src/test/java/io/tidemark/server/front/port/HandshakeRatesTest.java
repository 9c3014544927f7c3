package io.tidemark.server.front.port;

import static io.tidemark.server.front.port.HandshakeRates.BURST_PER_ADDRESS;
import static io.tidemark.server.front.port.HandshakeRates.PER_SECOND_PER_ADDRESS;
import static io.tidemark.server.front.port.HandshakeRates.UNKNOWN_SHARES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class HandshakeRatesTest {
  private static final InetAddress BANK = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress STRANGER = InetAddress.ofLiteral("192.0.2.2");
  private static final int FLOOD = 50_000;

  private final HandshakeRates rates = new HandshakeRates();

  @Test
  void oneStrangerIsHeldToItsRateAndKeepsNoNewAddressOut() {
    assertThat(floodAt(0)).isEqualTo(BURST_PER_ADDRESS);
    assertThat(rates.begin(BANK, 0)).hasValue(0);
    assertThat(floodAt(Duration.ofSeconds(1).toNanos())).isEqualTo(PER_SECOND_PER_ADDRESS);
  }

  @Test
  void manyStrangersShareOneLimitWhileABankConnectsAsOftenAsItLikes() {
    assertThat(connect()).isTrue();

    assertThat(
            IntStream.range(0, FLOOD)
                .filter(n -> rates.begin(InetAddresses.fromInteger(n), 0).isPresent())
                .count())
        .isEqualTo(UNKNOWN_SHARES * BURST_PER_ADDRESS);

    assertThat(IntStream.range(0, FLOOD).allMatch(_ -> connect())).isTrue();
  }

  @Test
  void aFaultyClientThatDials300TimesASecondKeepsNobodyAtItsAddressOut() {
    assertThat(connect()).isTrue();

    for (long n = 0; n < FLOOD; n++) {
      OptionalLong wait = rates.begin(BANK, n * Duration.ofSeconds(1).toNanos() / 300);
      assertThat(wait.orElseThrow()).isLessThan(Duration.ofMillis(10).toNanos());
    }
  }

  @Test
  void aFloodFromAKnownAddressWaitsItsTurnAndIsBounded() {
    assertThat(connect()).isTrue();
    rates.succeeded(STRANGER, 0);

    long[] waits =
        IntStream.range(0, FLOOD)
            .mapToObj(_ -> rates.begin(STRANGER, 0))
            .flatMapToLong(OptionalLong::stream)
            .toArray();

    assertThat(waits)
        .hasSize(BURST_PER_ADDRESS + 2 * HandshakeRates.RESERVE_PER_SECOND)
        .isSorted()
        .endsWith(HandshakeRates.LONGEST_WAIT.toNanos());
    assertThat(connect()).as("another known address").isTrue();
  }

  @Test
  void eachFaultIsLoggedOnceAndAllAtABoundedRate() {
    var lines = new ArrayList<String>();
    var failures = new FailedHandshakes(lines::add);

    IntStream.range(0, FLOOD).forEach(_ -> failures.note(BANK, new SSLException("same"), 0));
    failures.note(BANK, new ClosedChannelException(), 0);
    assertThat(lines).containsExactly("A handshake from 192.0.2.1 failed: same");

    IntStream.range(0, FLOOD).forEach(n -> failures.note(BANK, new SSLException("no " + n), 0));
    assertThat(lines).hasSize(FailedHandshakes.BURST);
  }

  private long floodAt(long nowNanos) {
    return IntStream.range(0, FLOOD)
        .filter(_ -> rates.begin(STRANGER, nowNanos).isPresent())
        .count();
  }

  private boolean connect() {
    boolean isLetIn = rates.begin(BANK, 0).equals(OptionalLong.of(0));
    rates.succeeded(BANK, 0);
    return isLetIn;
  }
}
