package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Finds what the archive lacks without anybody having given it up: log between two chunks, and rows
 * that have retired. It goes by names alone. Thread-safe.
 */
final class HoleSearch {
  /** A search from the start lists all chunks, and is trusted this many times as long. */
  private static final int REST = 20;

  private static final String REMEDY =
      "copy that from an archive that has it with 'tidemark archive move --from', or give it up with"
          + " 'tidemark archive move --lost'";

  private final ArchivedLog log;
  private final ArchiveRetention retention;
  private final LongSupplier clock;
  private final Pass ofLog;
  private final Pass ofRows;

  HoleSearch(Archive archive, ArchiveRetention retention, LongSupplier nanoClock) {
    log = new ArchivedLog(archive, _ -> {});
    this.retention = retention;
    clock = nanoClock;
    ofLog = new Pass();
    ofRows = new Pass();
  }

  /**
   * Throws if the log has a hole through a sequence number. The archive may have been added late,
   * or begun by the last restore, so what comes before this incarnation's first chunk is no hole.
   */
  void requireWholeLog(TermHistory terms, long through) throws IOException {
    LogReach reach = LogReach.ofLog(log, terms);
    long whole =
        ofLog.wholeThrough(
            reach, through, () -> reach.resumesAfter(terms.incarnation().seqno()).orElse(through));
    if (whole < through) {
      throw new IOException(
          ("its log has a hole after sequence number %d, through %d, so no restore can end there and"
                  + " no feed can cross it. Unless a node still fills it, %s")
              .formatted(whole, reach.resumesAfter(whole).orElse(through), REMEDY));
    }
  }

  /** Throws unless the archive lists all rows that have left the nodes. */
  void requireRetiredRows(TermHistory terms, long retired) throws IOException {
    long whole =
        ofRows.wholeThrough(
            LogReach.ofRows(log, terms),
            retired,
            () -> retention.edgeFor(Reading.APPENDS, terms).map(e -> e.last().seqno()).orElse(0L));
    if (whole < retired) {
      throw new IOException(
          "it lacks rows that have retired, after sequence number %d; %s".formatted(whole, REMEDY));
    }
  }

  /** A search that goes on from where it was, until it is due to begin again. */
  private final class Pass {
    private long reached;
    private long dueNanos = clock.getAsLong();

    /**
     * @param start nothing through that sequence number need be there
     */
    synchronized long wholeThrough(LogReach reach, long limit, WholeLog.Question<Long> start)
        throws IOException {
      long beganNanos = clock.getAsLong();
      boolean isDue = beganNanos - dueNanos >= 0;
      long whole = isDue ? 0 : reached;
      log.forgetIncarnations();
      whole = reach.wholeAfter(whole, limit);
      // The excuse is read after the hole was met, as the retention may be deleting just now.
      while (whole < limit) {
        long excused = Math.max(start.ask(), reach.givenUpThrough());
        if (excused <= whole) {
          break;
        }
        whole = reach.wholeAfter(excused, limit);
      }
      reached = whole;
      dueNanos = isDue ? beganNanos + REST * (clock.getAsLong() - beganNanos) : dueNanos;
      return whole;
    }
  }
}
