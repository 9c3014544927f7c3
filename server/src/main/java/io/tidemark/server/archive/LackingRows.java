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

  /** The end of the last hole that this query has met, and that is on record as given up. */
  private long holeEnd;

  LackingRows(ArchivedLog log, ArchiveRetention retention, TermHistory terms) {
    this.log = log;
    this.retention = retention;
    this.terms = terms;
    reach = LogReach.ofRows(log, terms);
  }

  /**
   * How far rows are given up, if all of those are dated before a time. Only the retention knows
   * their dates. A query that asks for all times also passes what a lost archive had, and a later
   * hole once it has met that.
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
    return Math.max(holeEnd, endOfHoleAfter(deleted));
  }

  /**
   * Notes that this query has met a hole after a sequence number.
   *
   * @return whether it would begin beyond the hole if it were asked again
   */
  boolean meet(long hole) throws IOException {
    if (!passesAll) {
      return false;
    }
    if (givenUpBefore(Long.MAX_VALUE) > hole) {
      return true;
    }
    if (hole < reach.givenUpThrough()) {
      long end = Math.max(endOfHoleAfter(hole), endOfDamageAfter(hole));
      holeEnd = end > hole ? end : holeEnd;
    }
    return false;
  }

  /** A damaged chunk has its name, so only reading tells it from one that has just come back. */
  private long endOfDamageAfter(long seqno) throws IOException {
    try {
      var _ = log.readAppends(terms, seqno, 1);
      return seqno;
    } catch (DamagedObjectException e) {
      if (!reach.isGivenUp(e, seqno)) {
        throw e;
      }
      return Math.min(reach.nextEdgeAfter(seqno), reach.givenUpThrough());
    }
  }

  private long endOfHoleAfter(long seqno) throws IOException {
    if (reach.wholeAfter(seqno, seqno + 1) > seqno) {
      return seqno;
    }
    log.forgetIncarnations(); // A move may have copied the rows in.
    return reach.resumesAfter(seqno).orElse(seqno);
  }
}
