package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transaction that sealed a period. A last page's cursor names the newest, to say that nothing
 * lay between its place and that one. So it outlives the retirement of periods that had no row for
 * it.
 *
 * @param key that of the period's row
 */
record Seal(Bytes key, TxId txid) {
  /** A row of {@link Table#PERIODS}. */
  record Period(long number, TxId last, long sealedMs) {}

  Seal {
    Require.present("key", key);
    Require.present("txid", txid);
  }

  static @Nullable Seal newest(Reader reader) {
    Row row = newestRow(reader);
    return row == null ? null : new Seal(row.key(), row.version());
  }

  /** When the newest was made, or zero. */
  static long newestMs(Reader reader) {
    Row row = newestRow(reader);
    return row == null ? 0 : Json.read(row.value(), Period.class).sealedMs();
  }

  /** How many periods have been sealed. */
  static long count(Reader reader) {
    Row row = newestRow(reader);
    return row == null ? 0 : Json.read(row.value(), Period.class).number() + 1;
  }

  private static @Nullable Row newestRow(Reader reader) {
    List<Row> rows = reader.scan(Table.PERIODS, KeyRange.ALL, Order.REVERSE, 1);
    return rows.isEmpty() ? null : rows.get(0);
  }

  /**
   * The first place that is kept, if a cursor at this place may go on from there instead. Both are
   * keys without their owner. After a rollback, other rows may lie before another seal, so this
   * version must have the same one.
   */
  @Nullable Bytes pastRetired(Reader reader, Bytes place) {
    long through = reader.retired().through().seqno();
    Bytes kept = RecordKey.after(Bytes.EMPTY, through).from();
    if (through == 0 || through > txid.seqno() || place.compareTo(kept) >= 0) {
      return null;
    }
    Listing.requireVersion(reader, Table.PERIODS, key, txid, row -> true);
    return kept;
  }
}
