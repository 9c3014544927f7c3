package io.tidemark.lab.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TunnelTest {
  private final Tunnel tunnel = new Tunnel(7, Duration.ofMillis(4));

  /** Ten seconds of arrivals. The clock's origin may lie anywhere. */
  private static LongStream arrivals() {
    return LongStream.range(-50_000, 50_000).map(i -> i * 100_003);
  }

  @Test
  void packetsWaitAboutTheMean() {
    var waits = arrivals().map(nanos -> tunnel.passesAt(nanos) - nanos).summaryStatistics();

    assertThat(waits.getMin()).isNotNegative();
    assertThat(waits.getAverage()).isBetween(3.6e6, 4.4e6);
    assertThat(waits.getMax()).isGreaterThan(20_000_000);
  }

  @Test
  void packetsPassInOrderAndManyTogether() {
    assertThat(arrivals().map(tunnel::passesAt).toArray()).isSorted();
    assertThat(arrivals().map(tunnel::passesAt).distinct().count()).isBetween(2250L, 2750L);
  }

  @Test
  void anOpenOneAddsNothing() {
    assertThat(Tunnel.OPEN.passesAt(12_345)).isEqualTo(12_345);
  }
}
