package io.tidemark.store.embedded;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.txn.Operation;

/**
 * Where each term of an embedded store ended. A term lasts from one opening or rollback to the
 * next, and a later one reuses the sequence numbers that were undone. A node learns this from its
 * log, which the embedded store lacks.
 */
final class Terms {
  private static final Table ENDS = Table.of("sys.term_ends", Table.Layout.LARGE);

  private Terms() {}

  /** The first transaction of the term that follows this ID. */
  static Operation beginAfter(TxId last) {
    return new Operation.Inline(
        tx -> tx.put(ENDS, Bytes.ofLong(last.term()), Bytes.ofLong(last.seqno())));
  }

  /** Refuses an ID that is not in the history of the state at {@code head}. */
  static void requireKept(TxId id, TxId head, Reader state) {
    Bytes end = state.get(ENDS, Bytes.ofLong(id.term()));
    if (end == null && id.term() < head.term()) {
      throw TidemarkException.about(
          ErrorCode.TOO_OLD, id, "release 0.1.0 did not record whether " + id + " was undone");
    }
    if (isUndone(id, state)) {
      throw rolledBack(id);
    }
  }

  /** Whether the ID lies outside what its term is known to have kept. */
  static boolean isUndone(TxId id, Reader state) {
    Bytes end = state.get(ENDS, Bytes.ofLong(id.term()));
    Bytes start = state.get(ENDS, Bytes.ofLong(id.term() - 1));
    return (end != null && id.seqno() > end.asLong())
        || (start != null && id.seqno() <= start.asLong());
  }

  static TidemarkException rolledBack(TxId id) {
    return TidemarkException.about(
        ErrorCode.ROLLED_BACK, id, "version " + id + " is not in this store's history");
  }
}
