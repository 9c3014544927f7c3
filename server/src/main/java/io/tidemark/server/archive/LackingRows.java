package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;

/** How far one query must do without the oldest retired rows. */
final class LackingRows {
  private final ArchivedLog log;
  private final ArchiveRetention retention;
  private final TermHistory terms;
  private final LogReach reach;
  private boolean passesAll;

  LackingRows(ArchivedLog log, ArchiveRetention retention, TermHistory terms) {
    this.log = log;
    this.retention = retention;
    this.terms = terms;
    reach = LogReach.ofRows(log, terms);
  }

  /**
   * How far rows are given up, if all of those are dated before a time. Only the retention knows
   * their dates. A query that asks for all times also passes what a lost archive had.
   */
  long givenUpBefore(long millis) throws IOException {
    long deleted =
        retention
            .edgeFor(Reading.APPENDS, terms)
            .filter(edge -> edge.millis() < millis)
            .map(edge -> edge.last().seqno())
            .orElse(0L);
    if (millis < Long.MAX_VALUE) {
      return deleted;
    }
    passesAll = true;
    return endOfHoleAfter(deleted);
  }

  /** Whether this query, having met a hole, would pass over it if it were asked again. */
  boolean wouldNowPass(long hole) throws IOException {
    return passesAll && givenUpBefore(Long.MAX_VALUE) > hole;
  }

  private long endOfHoleAfter(long seqno) throws IOException {
    if (reach.wholeAfter(seqno, seqno + 1) > seqno) {
      return seqno;
    }
    log.forgetIncarnations(); // A move may have copied the rows in.
    return reach.resumesAfter(seqno).orElse(seqno);
  }
}
