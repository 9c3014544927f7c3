package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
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
record ArchiveRetention(Archive archive, @Nullable Duration kept, InstantSource clock) {
  /**
   * The newest copy on this history from before the retention, whichever incarnation made it. The
   * log up to it may be deleted.
   */
  Optional<StateCopy> edge(TermHistory terms) throws IOException {
    if (kept == null) {
      return Optional.empty();
    }
    long millis = clock.millis() - kept.toMillis();
    for (long incarnation : archive.incarnations().reversed()) {
      for (StateCopy copy : StateCopy.until(archive.in(incarnation), millis).reversed()) {
        if (terms.termAt(copy.position().seqno()) == copy.position().term()) {
          return Optional.of(copy);
        }
      }
    }
    return Optional.empty();
  }

  long givenUpThrough(TermHistory terms) throws IOException {
    return edge(terms).map(copy -> copy.position().seqno()).orElse(0L);
  }
}
