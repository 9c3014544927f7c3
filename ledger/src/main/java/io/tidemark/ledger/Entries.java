package io.tidemark.ledger;

import io.tidemark.api.Row;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Gathers all of one account's entries from rows of {@link Entry#TABLES}, given in any order, as
 * the archive gives them. Memory grows only with this account's entries. Thread-safe.
 */
public final class Entries {
  /** An entry, and its place within its transaction. */
  private record Found(Entry entry, int number) {}

  /** A restored backup of release 0.1.0 gives all its rows one ID, so their times come next. */
  private static final Comparator<Found> COMMIT_ORDER =
      Comparator.comparing((Found found) -> found.entry.txid())
          .thenComparingLong(found -> found.entry.atMs())
          .thenComparingInt(Found::number);

  private final String account;
  private final List<Found> found = new ArrayList<>();

  public Entries(String account) {
    this.account = account;
  }

  public void add(Table table, Row row) {
    for (Entry entry : Entry.in(table, row)) {
      // A whole life starts from the opening balance, so that is no entry.
      if (entry.account().equals(account) && !entry.opensAccount()) {
        int number = RecordKey.isStamped(row.key()) ? RecordKey.number(row.key()) : 0;
        synchronized (this) {
          found.add(new Found(entry, number));
        }
      }
    }
  }

  public synchronized List<Entry> inOrder() {
    return found.stream().sorted(COMMIT_ORDER).map(Found::entry).toList();
  }
}
