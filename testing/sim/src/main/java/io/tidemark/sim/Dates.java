package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.replica.Batches;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.data.batch.BatchReader;
import java.util.HashMap;
import java.util.Map;

/** Checks that dates never fall along any branch of the log, and that they never stop. */
final class Dates {
  /** The latest date at the end of each entry. */
  private final Map<TxId, Long> latestMillis = new HashMap<>();

  private final BatchReader reader = new BatchReader();

  void appended(LogEntry entry, TxId previous) {
    long before = latestMillis.getOrDefault(previous, 0L);
    long date = before;
    if (reader.open(Batches.of(entry)).nextTransaction() && reader.envelope() != null) {
      date = reader.isDated() ? reader.wallMillis() : 0;
      Violation.unless(date >= before, Rule.TIME_FALLS, entry, "is dated", date, "after", before);
    }
    latestMillis.put(entry.lastId(), date);
  }
}
