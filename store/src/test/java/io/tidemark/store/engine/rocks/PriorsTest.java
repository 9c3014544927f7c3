package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.buffer.KeyState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class PriorsTest {
  /** With data larger than memory each is a wait for the disk, and every replica has them all. */
  @Test
  void theOldValuesOfRewrittenRowsAreReadSideBySideAndGivenInOrder() {
    List<KeyChange> rewrites = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      byte[] key = Rig.key(Rig.SPACES.get(2), "k" + i);
      rewrites.add(new KeyChange(key, KeyState.of(new Versioned(1, 2, new byte[1]))));
      rewrites.getLast().priorUnknown = true;
    }
    CountDownLatch waiting = new CountDownLatch(Priors.READERS);
    List<byte[]> oldValues = new ArrayList<>();

    try (Priors priors = new Priors()) {
      priors.forEach(
          rewrites,
          key -> {
            waiting.countDown();
            assertThat(Uninterruptibles.awaitUninterruptibly(waiting, Duration.ofMinutes(1)))
                .as("the disk answers only once all readers wait for it")
                .isTrue();
            return new Versioned(1, 1, key);
          },
          change -> oldValues.add(change.first.array));
    }

    assertThat(oldValues).containsExactlyElementsOf(rewrites.stream().map(c -> c.key).toList());
  }
}
