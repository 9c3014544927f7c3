package io.tidemark.store.txn;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;

/** How one attempt ended at the sequencer. */
public sealed interface Outcome {

  /**
   * The request is the transaction {@code id}, which is in the log and may not be committed yet.
   *
   * @param duplicate whether an earlier attempt, perhaps in an earlier term, made the transaction
   */
  record Applied(TxId id, Result result, boolean duplicate) implements Outcome {
    /**
     * Whether a Committed ID means that the request did what it asked. A decline commits too, and a
     * duplicate's ID may be that of a cancellation, or of the write that a cancel came too late
     * for.
     */
    public boolean isToldByStatus() {
      return !duplicate && result instanceof Result.Returned;
    }
  }

  /** This attempt has no effect, ever. A conflict is a refusal whose message names the key. */
  record Refused(TidemarkException error) implements Outcome {}
}
