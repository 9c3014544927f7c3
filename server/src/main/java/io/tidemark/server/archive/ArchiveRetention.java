package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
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
                // Release 0.3.0 went by dates alone.
                || GivenUp.hasDeletedBefore(ArchiveIdentity.read(part), part, copy.position()))) {
          return Optional.of(copy);
        }
      }
    }
    return Optional.empty();
  }

  long givenUpThrough(TermHistory terms) throws IOException {
    return edge(terms).map(copy -> copy.position().seqno()).orElse(0L);
  }

  /** How far a reader does without what it reads, by this retention or by an earlier one. */
  Optional<GivenUp.Edge> edgeFor(Reading reading, TermHistory terms) throws IOException {
    var givenUp = new GivenUp(archive);
    Optional<GivenUp.Edge> earlier =
        reading.appendsOnly() ? givenUp.rows(terms) : givenUp.log(terms);
    return Stream.concat(edge(terms).map(GivenUp.Edge::at).stream(), earlier.stream())
        .max(Comparator.comparingLong(edge -> edge.last().seqno()));
  }
}
