package io.tidemark.store.data.batch;

import io.tidemark.store.data.AppendedSlice;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.TxBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the rows that a batch appends. That means passing over all its other writes, so the first
 * thread to do it leaves the result with the batch for the others. One thread uses each finder.
 */
public final class AppendFinder {
  private final BatchReader reader = new BatchReader();

  /** In commit order. The list is shared, and must not be changed. */
  public List<AppendedSlice> rowsOf(TxBatch batch) {
    List<AppendedSlice> known = batch.appended().getAcquire();
    if (known != null) {
      return known;
    }
    List<AppendedSlice> rows = new ArrayList<>(2 * batch.count());
    for (reader.openCold(batch); reader.nextTransaction(); ) {
      for (int first = rows.size(); reader.nextWriteIn(Family.RECORD); ) {
        var row =
            new AppendedSlice(
                reader.copyKey(), reader.valueArray(), reader.valueOffset(), reader.valueLength());
        // A batch need not have a transaction's rows in their order.
        int place = rows.size();
        while (place > first && rows.get(place - 1).number() > row.number()) {
          place--;
        }
        rows.add(place, row);
      }
    }
    batch.appended().setRelease(rows);
    return rows;
  }
}
