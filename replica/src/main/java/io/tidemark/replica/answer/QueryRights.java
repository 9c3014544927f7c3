package io.tidemark.replica.answer;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Reader;
import io.tidemark.store.Snapshot;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.execute.Preparer;

/**
 * Guards a query that looks its caller's rights up among its data, and not in {@link
 * Reader#rights}. At an earlier version the caller may have lost them since, and at a later one
 * they may be undone. So the query is tried at the watermark first.
 */
public final class QueryRights {
  private QueryRights() {}

  /**
   * A query may refuse a stranger with any error, so at an earlier version nearly all count. That
   * includes one for a query that has since been dropped or changed: its old code cannot judge, as
   * it may not know how the right was withdrawn.
   */
  public static void requireAtWatermark(
      Preparer preparer, ReadRights access, Snapshot data, Principal caller, Operation.Call call) {
    long ahead = data.version().seqno() - access.watermark().seqno();
    if (ahead == 0) {
      return;
    }
    try {
      var _ = preparer.query(access.committed(), access, caller, call);
    } catch (TidemarkException e) {
      // Rows that have been retired since, or that are not there yet, say nothing about rights.
      if (ahead < 0 ? e.code() != ErrorCode.TOO_OLD : e.code() == ErrorCode.FORBIDDEN) {
        throw e;
      }
    }
  }
}
