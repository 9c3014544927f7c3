package io.tidemark.api.procedure;

import io.tidemark.api.TxId;
import java.time.Instant;

/**
 * The part of the record tables that has left the nodes for the archive. A read that reaches into
 * it fails with {@code TOO_OLD}. The feed still has those rows, and a query can read them as a
 * {@link RetiredRecord}.
 *
 * @param through the rows appended up to and with this transaction are gone
 * @param sealedAt none of those transactions was committed after this time
 */
public record Retired(TxId through, Instant sealedAt) {
  public static final Retired NOTHING = new Retired(TxId.ZERO, Instant.EPOCH);
}
