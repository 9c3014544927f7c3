package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Declaration;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.AppendedRows.Appended;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the record rows of one Committed transaction: first those that it appended, and then those
 * that it put while their table had the layout {@code APPEND}. Such a row never retires. Its key
 * has no ID, so only a search finds it.
 */
record TransactionRows(
    TxId id, CommittedRows source, Catalogs catalog, Snapshot state, PutRowSearches searches) {
  /** A search reads only the keys that start with {@code under}. */
  List<Appended> find(boolean isOlderThanTree, Bytes under) {
    List<Appended> rows = new ArrayList<>();
    TidemarkException givenUp = null;
    try {
      source.forEach(id.seqno() - 1, id.seqno(), rows::add);
    } catch (TidemarkException e) {
      if (!isOlderThanTree || e.code() != ErrorCode.TOO_OLD) {
        throw e;
      }
      givenUp = e;
    }

    boolean mayBeOfFirstRelease = isOlderThanTree && rows.isEmpty();
    for (Table table : catalog.tables()) {
      if (table.layout() == Table.Layout.RECORD && (mayBeOfFirstRelease || mayHavePutIn(table))) {
        rows.addAll(
            searches
                .find(id, frozen(table), under, state)
                .orElseThrow(() -> unfinished(mayBeOfFirstRelease)));
      }
    }
    if (rows.isEmpty() && givenUp != null) {
      throw givenUp;
    }
    return rows;
  }

  /** Only a table that was declared after the transaction can have changed its layout since. */
  private boolean mayHavePutIn(Table table) {
    Row declaration = state.row(Declaration.TABLE, Bytes.utf8(table.name()));
    return declaration != null
        && declaration.version().seqno() > id.seqno()
        && !state.isEmpty(frozen(table))
        && source.mayHaveWritten(id, frozen(table));
  }

  /** The rows of release 0.1.0 may be a whole ledger's, so nobody is told to search them all. */
  private TidemarkException unfinished(boolean mayBeOfFirstRelease) {
    String message =
        id + " may be among the many rows that were put before their table became a record; ";
    String remedy = "say in 'under' how its key starts, as with PAYER/PAYEE/";
    return mayBeOfFirstRelease
        ? TidemarkException.badRequest(message + remedy)
        : TidemarkException.unavailable(
            message + "try again, and the search goes on, or " + remedy);
  }

  private static Space frozen(Table table) {
    return new Space(Family.APPEND, table.name());
  }
}
