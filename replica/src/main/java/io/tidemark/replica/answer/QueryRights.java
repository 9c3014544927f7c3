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

  /** Only {@code FORBIDDEN} refuses it for good. Other errors say nothing about rights. */
  public static void requireAtWatermark(
      Preparer preparer, ReadRights access, Snapshot data, Principal caller, Operation.Call call) {
    long ahead = data.version().seqno() - access.watermark().seqno();
    if (ahead != 0 && !isAnswered(preparer, access, caller, call, ahead < 0) && ahead < 0) {
      // A deployment may have changed the query or dropped it. Its old code can still judge.
      var _ = isAnswered(preparer.withCodeOf(data), access, caller, call, true);
    }
  }

  private static boolean isAnswered(
      Preparer preparer, ReadRights access, Principal caller, Operation.Call call, boolean isPast) {
    try {
      var _ = preparer.query(access.committed(), access, caller, call);
      return true;
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.FORBIDDEN || (isPast && e.code().retryable())) {
        throw e;
      }
      return false;
    }
  }
}
