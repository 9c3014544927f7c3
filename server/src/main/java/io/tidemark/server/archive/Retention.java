package io.tidemark.server.archive;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells log that the archive has given up on purpose from log that it has lost.
 *
 * @param kept null if all is kept
 * @param clock one that a short jump does not move
 */
record Retention(Archive archive, @Nullable Duration kept, InstantSource clock) {
  /** The newest copy from before the retention. The log up to it may be deleted. */
  Optional<StateCopy> edge() throws IOException {
    return kept == null
        ? Optional.empty()
        : StateCopy.until(archive, clock.millis() - kept.toMillis()).stream()
            .reduce((_, later) -> later);
  }

  long givenUpThrough() throws IOException {
    return edge().map(copy -> copy.position().seqno()).orElse(0L);
  }
}
