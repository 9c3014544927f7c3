package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells log that the archive has given up on purpose from log that it has lost. Only a {@linkplain
 * GivenUp record of its deletion} frees a node from storing anything, so no clock can cause a loss.
 *
 * @param kept null if all is kept
 * @param lasting a clock that a short jump does not move
 */
record ArchiveRetention(Archive archive, @Nullable Duration kept, InstantSource lasting) {
  /** The log through this sequence number has been deleted, and is not to be written again. */
  long deletedLogThrough(TermHistory terms) throws IOException {
    return new GivenUp(archive).log(terms).map(edge -> edge.last().seqno()).orElse(0L);
  }

  /**
   * The rows through this sequence number may leave the nodes unstored. A retention that has been
   * raised since it deleted their log wants them stored again.
   */
  long unwantedRowsThrough(TermHistory terms) throws IOException {
    return new GivenUp(archive)
        .rows(terms)
        .filter(this::isOlderThanKept)
        .map(edge -> edge.last().seqno())
        .orElse(0L);
  }

  /** How far a reader does without what it reads, by this retention or by an earlier one. */
  Optional<GivenUp.Edge> edgeFor(Reading reading, TermHistory terms) throws IOException {
    var givenUp = new GivenUp(archive);
    Optional<GivenUp.Edge> recorded =
        reading.appendsOnly() ? givenUp.rows(terms) : givenUp.log(terms);
    return recorded.isPresent() || kept == null
        ? recorded
        : givenUp.unrecorded(terms).filter(this::isOlderThanKept);
  }

  private boolean isOlderThanKept(GivenUp.Edge edge) {
    return kept != null && edge.millis() <= lasting.millis() - kept.toMillis();
  }
}
