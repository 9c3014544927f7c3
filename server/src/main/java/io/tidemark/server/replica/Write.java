package io.tidemark.server.replica;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;

/**
 * A request, and where its one answer goes. Whoever is told {@link #pending} follows the ID from
 * there, through {@link Finals}. The call comes on the core thread, and must only hand the answer
 * over.
 */
public interface Write {
  Request request();

  /** The transaction has an ID, and this leader vouches that it is Pending. */
  void pending(Outcome.Applied outcome);

  /** The ID is final already, as a duplicate's often is. An Invalid result must not be shown. */
  void settled(Outcome.Applied outcome, TxStatus status);

  /** This attempt has no effect, ever. */
  void refused(TidemarkException reason);
}
