package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.Reader;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row from which a statement takes a sequence number: a period's, a cycle's, or the {@link
 * LedgerTime.Start}. Sequence numbers are used again, so the cursor carries the latest such row's
 * ID.
 */
record Landmark(Bytes key, TxId txid) {
  Landmark {
    Require.present("key", key);
    Require.present("txid", txid);
  }

  /**
   * The latest, or null if there is none after an ID.
   *
   * @param close the row of the cycle after which the statement starts, if it does
   */
  static @Nullable Landmark latestAfter(Reader reader, TxId id, @Nullable Row close) {
    return Stream.concat(
            reader.scan(LedgerTime.TABLE, KeyRange.only(LedgerTime.START), 1).stream(),
            Stream.of(Seal.newestRow(reader), close).filter(Objects::nonNull))
        .filter(row -> row.version().compareTo(id) > 0)
        .map(row -> new Landmark(row.key(), row.version()))
        .max(Comparator.comparing(Landmark::txid))
        .orElse(null);
  }
}
