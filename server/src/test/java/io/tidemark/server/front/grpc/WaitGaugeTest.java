package io.tidemark.server.front.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replica.flow.CommitWaits;
import org.junit.jupiter.api.Test;

class WaitGaugeTest {
  @Test
  void aLongWaitIsForgottenOnceTheNodeGetsNoWrites() {
    var gauge = new WaitGauge();

    gauge.sample(new CommitWaits(100, 100 * 500_000_000L));
    assertThat(gauge.micros()).isEqualTo(500_000);

    gauge.sample(new CommitWaits(101, 101 * 500_000_000L));
    assertThat(gauge.micros()).isZero();
  }
}
