package io.tidemark.admin;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.client.Change;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** Reads the rows that a scan left out as archived. The feed reaches into the archive for them. */
public final class RetiredRows {
  private RetiredRows() {}

  /**
   * Passes on the tables' rows that were appended between two transactions, and counts them.
   *
   * @param progress is told the sequence number that has been reached
   * @param action takes a table's name and one of its rows
   */
  @CanIgnoreReturnValue
  public static long read(
      TidemarkClient client,
      List<String> tables,
      TxId after,
      TxId through,
      LongConsumer progress,
      BiConsumer<String, Row> action)
      throws InterruptedException {
    long rows = 0;
    try (Feed feed = client.appends(after, tables, Instant.EPOCH)) {
      while (feed.position().seqno() < through.seqno()) {
        for (Change change : feed.poll(Duration.ofSeconds(1))) {
          // The rows that release 0.1.0 put are never retired, so the scan had them.
          if (change.id().seqno() <= through.seqno() && change.isAppend()) {
            var row = new Row(change.key(), requireNonNull(change.value()), change.id());
            action.accept(change.table(), row);
            rows++;
          }
        }
        progress.accept(Math.min(feed.position().seqno(), through.seqno()));
      }
    }
    return rows;
  }
}
