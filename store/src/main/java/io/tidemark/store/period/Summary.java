package io.tidemark.store.period;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import java.util.Map;

/**
 * What stays of a period's record once it is retired. It is a row of JSON in {@link #TABLE}, under
 * the {@link Period}'s key, so digests and backups cover it.
 *
 * @param last its last transaction
 * @param hash the {@link RecordHash} of its rows
 * @param rows how many each record table has, if any
 * @param totals for each of those tables, what its application made of the rows. A table is missing
 *     if that failed
 */
public record Summary(
    long period,
    TxId last,
    String hash,
    Map<String, Long> rows,
    Map<String, Map<String, Long>> totals) {
  public static final Table TABLE = Table.of("sys.summaries", Table.Layout.LARGE);

  public static Summary decode(Bytes value) {
    return Json.read(value, Summary.class);
  }
}
