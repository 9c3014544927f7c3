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
import java.util.Locale;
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

  /** How many periods have been sealed. */
  static long count(Reader reader) {
    Row row = newestRow(reader);
    return row == null ? 0 : Json.read(row.value(), Period.class).number() + 1;
  }

  /** A period's row, if it has been sealed. */
  static @Nullable Row rowOf(Reader reader, long number) {
    Bytes key = Bytes.utf8(String.format(Locale.ROOT, "%010d", number));
    List<Row> rows = reader.scan(Table.PERIODS, KeyRange.only(key), 1);
    return rows.isEmpty() ? null : rows.get(0);
  }

  /** The end of a period that was sealed before a time, and whose successor was not. Or zero. */
  static long lastSeqnoBefore(Reader reader, long atMs) {
    long seqno = 0;
    for (long low = 0, high = count(reader); low < high; ) {
      long middle = (low + high) >>> 1;
      Row row = rowOf(reader, middle);
      Period period = row == null ? null : Json.read(row.value(), Period.class);
      if (period != null && period.sealedMs() < atMs) {
        seqno = period.last().seqno();
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return seqno;
  }

  static @Nullable Row newestRow(Reader reader) {
    List<Row> rows = reader.scan(Table.PERIODS, KeyRange.ALL, Order.REVERSE, 1);
    return rows.isEmpty() ? null : rows.get(0);
  }

  /**
   * The first place that is kept, if a cursor at this place may go on from there instead. Both are
   * keys without their owner. The reader's history must have this seal.
   */
  @Nullable Bytes pastRetired(Reader reader, Bytes place) {
    long through = reader.retired().through().seqno();
    Bytes kept = RecordKey.after(Bytes.EMPTY, through).from();
    return through == 0 || through > txid.seqno() || place.compareTo(kept) >= 0 ? null : kept;
  }
}
