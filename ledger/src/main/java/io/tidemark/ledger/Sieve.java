package io.tidemark.ledger;

import io.tidemark.api.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a grantee of single accounts may see, out of a bank's.
 *
 * @param rows enough for a page and one more, if there are that many
 * @param stoppedAt the last row looked at, if the search gave up before the end
 */
record Sieve(List<Row> rows, @Nullable Row stoppedAt) {
  private static final int MOST_SEEN = 10_000;
  private static final int MOST_READ_BYTES = 8 << 20;

  /** Searches through pages, which it gets by the last row so far, until one is empty. */
  static Sieve of(Function<@Nullable Row, List<Row>> pageAfter, Predicate<Row> visible) {
    List<Row> found = new ArrayList<>();
    Row last = null;
    for (long seen = 0, bytes = 0; seen < MOST_SEEN && bytes < MOST_READ_BYTES; ) {
      List<Row> page = pageAfter.apply(last);
      for (Row row : page) {
        seen++;
        bytes += row.value().length();
        last = row;
        if (visible.test(row)) {
          found.add(row);
        }
      }
      if (page.isEmpty() || found.size() > Queries.PAGE_ROWS) {
        return new Sieve(found, null);
      }
    }
    return new Sieve(found, last);
  }
}
