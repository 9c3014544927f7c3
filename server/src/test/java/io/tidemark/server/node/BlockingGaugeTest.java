package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.os.Scheduler;
import org.junit.jupiter.api.Test;

class BlockingGaugeTest {
  private final BlockingGauge gauge = new BlockingGauge();

  /** Of every ten runs, some sleep for 300 µs, and the rest compute for the given time. */
  private void run(int sleepers, long computingNanos) {
    for (int i = 0; i < 2000; i++) {
      boolean sleeps = i % 10 < sleepers;
      gauge.add(sleeps ? 300_000 : computingNanos, sleeps);
    }
  }

  @Test
  void itFollowsTheShareOfTimeInRunsThatSlept() {
    run(1, 2_000_000);
    assertThat(gauge.isHigh()).isFalse();

    run(2, 30_000);
    assertThat(gauge.isHigh()).isTrue();

    run(0, 30_000);
    assertThat(gauge.isHigh()).isFalse();
  }

  @Test
  void theKernelCountsASleep() throws InterruptedException {
    long before = Scheduler.sleepsOfThisThread();
    while (Scheduler.sleepsOfThisThread() == before) {
      Thread.sleep(5);
    }

    assertThat(Scheduler.sleepsOfThisThread()).isGreaterThan(before);
  }
}
