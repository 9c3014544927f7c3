package io.tidemark.store;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import java.util.function.Predicate;

/**
 * The part of a record table that a span of transactions appended, across any number of owners.
 * Reading it costs what the span holds, however long the record is.
 *
 * @param after it starts after this sequence number; {@link #START} also takes in the frozen rows
 * @param skipsRetired whether retired rows are left out, and not an error
 */
public record AppendedSpan(Table table, long after, long through, boolean skipsRetired) {
  public static final long START = -1;

  /** Offers the range's rows in order, for as long as they are wanted. */
  public void scan(Snapshot snapshot, KeyRange range, Order order, Predicate<Row> wantsMore) {
    Retired retired = snapshot.retired();
    long retiredSeqno = retired.through().seqno();
    if (!skipsRetired && after < retiredSeqno) {
      Retirement.requireKept(retired, table, range);
    }
    Span span = new StoredTable(table).span(range);
    Cursor appended = snapshot.appended(span, order, Math.max(after, retiredSeqno), through);
    Span frozen = Span.of(new Space(Family.APPEND, table.name()), range);
    try (Cursor rows =
        after == START
            ? new RecordRows(appended, snapshot.cursor(frozen, order), order, 0)
            : appended) {
      while (rows.next()
          && wantsMore.test(StoredTable.row(Space.userKey(rows.key()), rows.value()))) {
        // The test has taken the row.
      }
    }
  }
}
