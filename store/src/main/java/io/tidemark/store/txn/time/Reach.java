package io.tidemark.store.txn.time;

import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Transaction;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Answers {@link Transaction#reaches} for a query. */
@FunctionalInterface
public interface Reach {
  /** Dates never fall, so nothing from before a version's latest date can follow that version. */
  Reach BY_DATE =
      (latestMillis, time) -> latestMillis > 0 && !time.isAfter(Instant.ofEpochMilli(latestMillis));

  /** A request waits for a time only if the wall clocks reach it this soon. */
  Duration LONGEST_WAIT = Duration.ofSeconds(1);

  /** Takes the {@link LedgerTime#latestMillis} of the version that is read. */
  boolean covers(long latestMillis, Instant time);

  /**
   * How long it is until nothing more is dated before a time, or null if the time is too far ahead.
   * While release 0.2.0 may lead, which a version with no date shows, it is always null: that
   * release can commit a payment any time after it has dated it.
   */
  static @Nullable Duration waitFor(Instant time, long nowMillis, long latestMillis) {
    Duration left = Instant.ofEpochMilli(nowMillis).until(time);
    return latestMillis == 0 || left.compareTo(LONGEST_WAIT) > 0 ? null : left;
  }
}
