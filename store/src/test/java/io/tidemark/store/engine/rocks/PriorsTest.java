package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.data.Versioned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class PriorsTest {
  /** With data larger than memory each is a wait for the disk, and every replica has them all. */
  @Test
  void theOldValuesOfRewrittenRowsAreReadSideBySideAndGivenInOrder() {
    List<byte[]> rewrites = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      rewrites.add(Rig.key(Rig.SPACES.get(2), "k" + i));
    }
    CountDownLatch waiting = new CountDownLatch(Priors.READERS);
    List<byte[]> oldValues = new ArrayList<>();

    try (Priors priors = new Priors()) {
      priors
          .readSome(
              rewrites,
              key -> {
                waiting.countDown();
                assertThat(Uninterruptibles.awaitUninterruptibly(waiting, Duration.ofMinutes(1)))
                    .as("the disk answers only once all readers wait for it")
                    .isTrue();
                return new Versioned(1, 1, key);
              })
          .forEach(prior -> oldValues.add(Objects.requireNonNull(prior).value()));
    }

    assertThat(oldValues).containsExactlyElementsOf(rewrites);
  }
}
