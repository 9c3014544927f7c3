package io.tidemark.consensus.rejoin;

import io.tidemark.log.TermHistory;
import java.time.Instant;

/**
 * Terms that follow the date, for when the disks may have forgotten terms that were used.
 *
 * <p>There are three paces, so that each kind of event passes all terms that the lesser kinds can
 * have reached unseen. A restore's term is its millisecond. From there recoveries count 100 terms a
 * second. From the last of either, elections after a start count one a second.
 */
public final class DatedTerms {
  /** The pace of recoveries. */
  static final long MILLIS_PER_RECOVERY_TERM = 10;

  private static final long MILLIS_PER_START_TERM = 1000;

  private DatedTerms() {}

  /** The least term for an election among members of which one may be on an old disk. */
  public static long afterStart(TermHistory terms, Instant date) {
    long restored = terms.incarnation().term();
    long breakMillis = restored + (terms.breakTerm() - restored) * MILLIS_PER_RECOVERY_TERM;
    return terms.breakTerm() + (date.toEpochMilli() - breakMillis) / MILLIS_PER_START_TERM;
  }
}
