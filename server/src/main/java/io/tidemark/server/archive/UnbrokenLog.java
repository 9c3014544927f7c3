package io.tidemark.server.archive;

import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the archive's log goes on from a position without a hole. A copy of the state bridges a
 * hole for a restore, but retired rows are read from the log alone, so they may leave the nodes
 * only this far. One thread calls {@link #survey}, and any other {@link #reachAfter}.
 */
final class UnbrokenLog {
  private record Stretch(long after, long through) {}

  private static final long NOT_ASKED = -1;

  private final Archive archive;
  private final ArchivedLog log;
  private final @Nullable Duration retention;
  private final InstantSource clock;
  private volatile long wantedAfter = NOT_ASKED;
  private volatile Stretch found = new Stretch(0, 0);

  /** The clock is one that a short jump does not move. */
  UnbrokenLog(Archive archive, ArchivedLog log, @Nullable Duration retention, InstantSource clock) {
    this.archive = archive;
    this.log = log;
    this.retention = retention;
    this.clock = clock;
  }

  /** What the last survey found, or else the position itself. The next one starts from there. */
  long reachAfter(long seqno) {
    wantedAfter = seqno;
    Stretch known = found;
    return known.after <= seqno ? Math.max(seqno, known.through) : seqno;
  }

  /** Lists the chunks afresh, up to a sequence number. A failure leaves nothing found. */
  void survey(TermHistory terms, long through) throws IOException {
    long after = wantedAfter;
    Stretch stretch = new Stretch(0, 0);
    try {
      if (after != NOT_ASKED) {
        long reach = walk(terms, after, through);
        if (reach < through && retention != null) {
          reach = walk(terms, Math.max(reach, givenUpThrough(retention)), through);
        }
        stretch = new Stretch(after, reach);
      }
    } finally {
      found = stretch;
    }
  }

  /** The retention deletes the log up to here, so a hole in it takes nothing more away. */
  private long givenUpThrough(Duration kept) throws IOException {
    List<StateCopy.Listed> copies = StateCopy.list(archive);
    int old = StateCopy.countUntil(archive, copies, clock.millis() - kept.toMillis());
    return old == 0 ? 0 : copies.get(old - 1).position().seqno();
  }

  /** Goes term by term, as each lies with the incarnation that it belongs to. */
  private long walk(TermHistory terms, long after, long through) throws IOException {
    long reached = after;
    Archive listed = null;
    long listedThrough = 0;
    while (reached < through) {
      if (!ArchivedLog.markAfter(terms, reached).isEmpty()) {
        reached++;
        continue;
      }
      long term = terms.termAt(reached + 1);
      Archive part = log.of(term);
      if (!part.equals(listed)) {
        listed = part;
        listedThrough = part.reachAfter(reached);
      }
      if (listedThrough <= reached) {
        break;
      }
      reached = Math.min(listedThrough, terms.firstSeqnoAfter(term).orElse(Long.MAX_VALUE) - 1);
    }
    return Math.min(reached, through);
  }
}
