package io.tidemark.store.period;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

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

  /** Release 0.3.0 could store half a surrogate pair in a name, which the parser refuses. */
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:uD[89AB]..\\\\uD[C-F]..|(?<half>uD[89A-F]..)|.)");

  /** It stored names of any length, too. */
  private static final ObjectReader READER =
      Json.MAPPER
          .readerFor(Summary.class)
          .with(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNameLength(Limits.VALUE_BYTES).build())
                  .build());

  public static Summary decode(Bytes value) {
    try {
      return READER.readValue(
          ESCAPE
              .matcher(value.asUtf8())
              .replaceAll(escape -> escape.group("half") == null ? "$0" : "\\\\$0"));
    } catch (JsonProcessingException e) {
      throw Json.refusal(e);
    }
  }

  /** Leaves out the totals that take the most room, table by table, until the row fits. */
  Bytes encode() {
    Bytes value = Json.write(this);
    if (value.length() <= Limits.VALUE_BYTES || totals.isEmpty()) {
      return value;
    }
    var fewer = new TreeMap<>(totals);
    fewer.remove(
        Collections.max(
            fewer.keySet(),
            Comparator.comparingInt(
                table -> Json.write(fewer.getOrDefault(table, Map.of())).length())));
    return new Summary(period, last, hash, rows, fewer).encode();
  }
}
