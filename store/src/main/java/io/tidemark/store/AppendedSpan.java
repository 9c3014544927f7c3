package io.tidemark.store;

import io.tidemark.api.Bytes;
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

  /** How far before a span to look for an append, which shows that no frozen row is in it. */
  private static final long LOOK_BACK = 1 << 20;

  /** Offers the range's rows in order, for as long as they are wanted. */
  public void scan(Snapshot snapshot, KeyRange range, Order order, Predicate<Row> wantsMore) {
    merge(snapshot, range, order, after == START, wantsMore);
  }

  /**
   * The same, with the frozen rows whose versions are in the span. Those are not kept by version,
   * so the others are read too, and their keys offered to {@code passesOver}, which may end the
   * scan.
   */
  public void scanWithFrozen(
      Snapshot snapshot,
      KeyRange range,
      Order order,
      Predicate<Row> wantsMore,
      Predicate<Bytes> passesOver) {
    merge(
        snapshot,
        range,
        order,
        mayHoldFrozen(snapshot, range),
        row ->
            (row.version().seqno() > after && row.version().seqno() <= through)
                ? wantsMore.test(row)
                : passesOver.test(row.key()));
  }

  /** Every frozen row of a table is older than every appended one. */
  private boolean mayHoldFrozen(Snapshot snapshot, KeyRange range) {
    try (Cursor frozen = frozen(snapshot, range, Order.FORWARD)) {
      if (!frozen.next()) {
        return false;
      }
    }
    long from = Math.max(after - LOOK_BACK, snapshot.retired().through().seqno());
    if (after <= from) {
      return true;
    }
    Span all = new StoredTable(table).span(KeyRange.ALL);
    try (Cursor earlier = snapshot.appended(all, Order.FORWARD, from, after)) {
      return !earlier.next();
    }
  }

  private Cursor frozen(Snapshot snapshot, KeyRange range, Order order) {
    return snapshot.cursor(Span.of(new Space(Family.APPEND, table.name()), range), order);
  }

  private void merge(
      Snapshot snapshot,
      KeyRange range,
      Order order,
      boolean withFrozen,
      Predicate<Row> wantsMore) {
    Retired retired = snapshot.retired();
    long retiredSeqno = retired.through().seqno();
    if (!skipsRetired && after < retiredSeqno) {
      Retirement.requireKept(retired, table, range);
    }
    Span span = new StoredTable(table).span(range);
    Cursor appended = snapshot.appended(span, order, Math.max(after, retiredSeqno), through);
    try (Cursor rows =
        withFrozen
            ? new RecordRows(appended, frozen(snapshot, range, order), order, 0)
            : appended) {
      while (rows.next()
          && wantsMore.test(StoredTable.row(Space.userKey(rows.key()), rows.value()))) {
        // The test has taken the row.
      }
    }
  }
}
