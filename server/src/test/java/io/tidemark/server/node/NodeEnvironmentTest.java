package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NodeEnvironmentTest {
  @Test
  void rerunsDoNotPileUpBehindThreadsThatAreStuck() {
    var unstuck = new CountDownLatch(1);
    var kept = new AtomicInteger();
    try (ExecutorService reruns = NodeEnvironment.newRerunPool(Thread.ofPlatform().factory())) {
      for (int i = 0; i < 10_000; i++) {
        reruns.execute(
            () -> {
              Uninterruptibles.awaitUninterruptibly(unstuck);
              kept.incrementAndGet();
            });
      }
      unstuck.countDown();
    }

    assertThat(kept.get()).isBetween(500, 2000);
  }
}
