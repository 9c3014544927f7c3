package io.tidemark.cli.ledger;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Change;
import io.tidemark.client.Feed;
import io.tidemark.client.TidemarkClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import me.tongfei.progressbar.ProgressBar;

/** Reads the rows that a scan left out as archived. The feed reaches into the archive for them. */
final class RetiredRows {
  private RetiredRows() {}

  /** Passes on the tables' rows that were appended between two transactions, and counts them. */
  static long read(
      TidemarkClient client,
      List<Table> tables,
      TxId after,
      TxId through,
      ProgressBar progress,
      BiConsumer<Table, Row> action)
      throws InterruptedException {
    Map<String, Table> byName = tables.stream().collect(toMap(Table::name, table -> table));
    long rows = 0;
    try (progress;
        Feed feed = client.appends(after, List.copyOf(byName.keySet()), Instant.EPOCH)) {
      while (feed.position().seqno() < through.seqno()) {
        for (Change change : feed.poll(Duration.ofSeconds(1))) {
          // The rows that release 0.1.0 put are never retired, so the scan had them.
          if (change.id().seqno() <= through.seqno() && change.isAppend()) {
            var row = new Row(change.key(), requireNonNull(change.value()), change.id());
            action.accept(requireNonNull(byName.get(change.table())), row);
            rows++;
          }
        }
        progress.stepTo(Math.min(feed.position().seqno(), through.seqno()));
      }
    }
    return rows;
  }
}
