package io.tidemark.store.data.batch;

import io.tidemark.store.data.Appends;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.TxBatch;

/** Finds the rows that a batch appends, unless it has its list. */
public final class AppendFinder {
  private AppendFinder() {}

  /** A batch that the store has applied has its list. One that is read from the log lacks it. */
  public static Appends rowsOf(TxBatch batch) {
    Appends known = batch.appended().getAcquire();
    if (known != null) {
      return known;
    }
    var rows = new Appends.Builder();
    for (BatchReader reader = new BatchReader().openCold(batch); reader.nextTransaction(); ) {
      while (reader.nextWriteIn(Family.RECORD)) {
        var _ = reader.listsIn(rows);
      }
    }
    Appends found = rows.build(batch.term(), batch.payload());
    batch.appended().setRelease(found);
    return found;
  }
}
