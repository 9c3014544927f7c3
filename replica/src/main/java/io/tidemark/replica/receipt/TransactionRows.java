package io.tidemark.replica.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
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
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the record rows of one Committed transaction: first those that it appended, and then those
 * that it put while their table had the layout {@code APPEND}. Such a row never retires. Its key
 * has no ID, so only a search finds it.
 */
record TransactionRows(TxId id, CommittedRows source, Catalogs catalog, Snapshot state) {
  private static final int MOST_SEARCHED_ROWS = 5_000_000;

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
        search(table, under, rows);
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

  private void search(Table table, Bytes under, List<Appended> rows) {
    try (Cursor put = state.cursor(Span.of(frozen(table), KeyRange.prefix(under)), Order.FORWARD)) {
      for (int read = 0; put.next(); read++) {
        if (read == MOST_SEARCHED_ROWS) {
          throw TidemarkException.badRequest(
              id
                  + " may be among the many rows that were put before their table became a record; say in 'under' how its key starts, as with PAYER/PAYEE/");
        }
        if (put.value().version().equals(id)) {
          rows.add(new Appended(put.key(), put.value()));
        }
      }
    }
  }

  private static Space frozen(Table table) {
    return new Space(Family.APPEND, table.name());
  }
}
