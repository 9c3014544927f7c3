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
 * @param lasting a clock that a short jump does not move
 */
record ArchiveRetention(
    Archive archive, @Nullable Duration kept, InstantSource lasting, InstantSource wall) {
  /**
   * The newest copy on this history from before the retention, whichever incarnation made it. The
   * log up to it may be deleted.
   */
  Optional<StateCopy> edge(TermHistory terms) throws IOException {
    if (kept == null) {
      return Optional.empty();
    }
    long millis = lasting.millis() - kept.toMillis();
    for (long incarnation : archive.incarnations().reversed()) {
      Archive part = archive.in(incarnation);
      for (StateCopy copy : StateCopy.until(part, millis).reversed()) {
        if (terms.termAt(copy.position().seqno()) == copy.position().term()
            && (CopyAges.read(part).bornMillis(copy, wall.millis()) <= millis
                || hasDeletedBefore(part, copy))) {
          return Optional.of(copy);
        }
      }
    }
    return Optional.empty();
  }

  long givenUpThrough(TermHistory terms) throws IOException {
    return edge(terms).map(copy -> copy.position().seqno()).orElse(0L);
  }

  /** Release 0.3.0 went by dates alone. */
  private static boolean hasDeletedBefore(Archive part, StateCopy copy) throws IOException {
    var record =
        new ArchiveIdentity.Entry(
            part.incarnation(), ArchiveIdentity.Kind.LOST, Long.toString(copy.position().seqno()));
    return ArchiveIdentity.read(part).records().contains(record);
  }
}
