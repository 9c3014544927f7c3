package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** How far one query must do without the oldest retired rows. */
final class LackingRows {
  private final ArchivedLog log;
  private final ArchiveRetention retention;
  private final TermHistory terms;
  private final LogReach reach;
  private final AtomicLong lastHole;
  private boolean passesAll;

  /**
   * @param lastHole shared by the node's queries. The rows after this sequence number were lacking,
   *     and on record as given up, when one of them came there
   */
  LackingRows(ArchivedLog log, ArchiveRetention retention, TermHistory terms, AtomicLong lastHole) {
    this.log = log;
    this.retention = retention;
    this.terms = terms;
    this.lastHole = lastHole;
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
    long hole = lastHole.get();
    long end = hole > deleted ? endOfHoleAfter(hole) : hole;
    return end > hole ? end : endOfHoleAfter(deleted);
  }

  /** Whether this query, having met a hole, would pass over it if it were asked again. */
  boolean wouldNowPass(long hole) throws IOException {
    if (passesAll && hole < reach.givenUpThrough()) {
      lastHole.set(hole);
    }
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
