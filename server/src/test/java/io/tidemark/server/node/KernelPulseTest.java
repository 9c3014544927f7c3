package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class KernelPulseTest {
  @Test
  @Timeout(60)
  void theKernelRaisesItAtMostOnceASecond() throws InterruptedException {
    long startNanos = System.nanoTime();
    try (var pulse = new KernelPulse()) {
      long first = pulse.count();

      while (pulse.count() < first + 3) {
        Thread.sleep(50);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofMillis(1900));
    }
  }
}
