package io.tidemark.replica.tail;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * A committed transaction, without its rows.
 *
 * @param millis its date
 * @param call null if it was not {@linkplain Selection selected}, or release 0.1.0 wrote it
 */
public record LoggedTransaction(TxId id, long millis, @Nullable Call call) {
  /** Who asked for the transaction, and what they were told. */
  public record Call(Envelope envelope, Verdict verdict, Bytes body) {}
}
