package io.tidemark.store.txn.flat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.window.StoredKey;
import org.jspecify.annotations.Nullable;

/**
 * All of a run but its keys.
 *
 * @param code identifies the program that made the run
 * @param version that of the snapshot on which it ran
 * @param expiryMillis the wall time from which on it no longer holds, or {@link #NEVER}
 * @param earliestMillis it holds only if it gets this date or a later one
 * @param requestKey the key of the row that remembers the request, if it writes one
 * @param verdict null if the run becomes no transaction
 * @param body its result
 */
public record RunHeader(
    long code,
    TxId version,
    long expiryMillis,
    long earliestMillis,
    long runNanos,
    Envelope envelope,
    @Nullable StoredKey requestKey,
    @Nullable Verdict verdict,
    Bytes body) {
  public static final long NEVER = Long.MAX_VALUE;
}
