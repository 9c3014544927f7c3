package io.tidemark.ledger;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.json.RefusesNull;
import io.tidemark.api.procedure.Transaction;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A time from which members' payments are declined. With neither field, there is none.
 *
 * @param atMs when it begins, in milliseconds since 1970
 * @param untilMs when payments are taken again; null for at the first close after {@code atMs}
 */
public record Cutoff(@RefusesNull @Nullable Long atMs, @RefusesNull @Nullable Long untilMs) {
  public static final Cutoff NONE = new Cutoff(null, null);

  /** A smaller number is a time in seconds, which would stop all payments at once. */
  private static final long EARLIEST_MS = 100_000_000_000L;

  public Cutoff {
    if (atMs != null && atMs < EARLIEST_MS) {
      throw TidemarkException.badRequest("at_ms must be in milliseconds since 1970, not " + atMs);
    }
    if (untilMs != null && untilMs <= Require.present("at_ms", atMs)) {
      throw TidemarkException.badRequest("until_ms must be later than at_ms");
    }
  }

  /** A transaction that is told no gets its ID before the cut-off, or runs again. */
  boolean isInForce(Transaction tx) {
    return atMs != null
        && tx.hasPassed(Instant.ofEpochMilli(atMs))
        && (untilMs == null || !tx.hasPassed(Instant.ofEpochMilli(untilMs)));
  }
}
