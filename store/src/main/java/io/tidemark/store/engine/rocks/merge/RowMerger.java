package io.tidemark.store.engine.rocks.merge;

import io.tidemark.api.Check;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.buffer.Tournament;
import io.tidemark.store.engine.rocks.table.TableReader;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides which rows outlast a merge. The snapshots cut RocksDB's sequence numbers into
 * <em>stripes</em>, and no reader can see any but a key's newest row in each stripe.
 */
final class RowMerger {
  private static final int ROWS_BETWEEN_LOOKS = 4096;

  private final long[] snapshots;
  private final boolean isBottom;
  private final BooleanSupplier isWanted;

  RowMerger(List<Long> snapshots, boolean isBottom, BooleanSupplier isWanted) {
    this.snapshots = snapshots.stream().mapToLong(each -> each).toArray();
    this.isBottom = isBottom;
    this.isWanted = isWanted;
  }

  /** Returns how many rows it has read. */
  long merge(List<TableRun> newestFirst, MergedTables out) throws IOException {
    newestFirst.forEach(TableRun::next);
    long count = 0;
    long lastSequence = 0;
    int lastStripe = 0;
    for (var rows = new Tournament<>(newestFirst, false); rows.isValid(); rows.next()) {
      if (count++ % ROWS_BETWEEN_LOOKS == 0 && !isWanted.getAsBoolean()) {
        throw Refusals.closed();
      }
      TableReader row = rows.winner().row();
      long sequence = row.sequence();
      int stripe = stripeOf(sequence);
      boolean isNewKey = !rows.repeatsKey();
      Check.that(
          isNewKey || sequence < lastSequence, "newer rows come first", sequence, lastSequence);
      // Every reader sees such a row, and it hides nothing, so it needs no number and a delete can
      // go.
      boolean isSettled = isBottom && stripe == 0;
      if ((isNewKey || stripe != lastStripe) && !(isSettled && row.isDelete())) {
        out.add(row, isSettled ? 0 : sequence, isNewKey);
      }
      lastSequence = sequence;
      lastStripe = stripe;
    }
    return count;
  }

  /** How many snapshots are too old to see a row. There are seldom more than two. */
  private int stripeOf(long sequence) {
    int stripe = 0;
    for (long snapshot : snapshots) {
      stripe += (int) ((snapshot - sequence) >>> (Long.SIZE - 1));
    }
    return stripe;
  }
}
