package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of the server's that never changes or retires: a period's, or the {@link LedgerTime.Start}.
 * A version that has it from the same transaction has the same history up to there. Sequence
 * numbers are used again, so a cursor that takes one from such rows carries the latest of them.
 */
record Landmark(Bytes key, TxId txid) {
  Landmark {
    Require.present("key", key);
    Require.present("txid", txid);
  }

  /** The latest, or null if there is none after that seal. */
  static @Nullable Landmark latestAfter(Reader reader, @Nullable Seal seal) {
    return Stream.concat(
            reader.scan(LedgerTime.TABLE, KeyRange.only(LedgerTime.START), 1).stream(),
            Stream.ofNullable(Seal.newestRow(reader)))
        .filter(row -> seal == null || row.version().compareTo(seal.txid()) > 0)
        .map(row -> new Landmark(row.key(), row.version()))
        .max(Comparator.comparing(Landmark::txid))
        .orElse(null);
  }

  void requireIn(Reader reader) {
    Table table = key.equals(LedgerTime.START) ? LedgerTime.TABLE : Table.PERIODS;
    Listing.requireVersion(reader, table, key, txid, row -> true);
  }
}
