package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Coalesces batches by key and sorts the keys. It hands them on in small groups, so that all who
 * need a change meet it while it is in the processor's cache.
 */
public final class Coalescer {
  private final BatchReader reader = new BatchReader();
  private final KeySort sort = new KeySort();
  private final Map<Bytes, TableWrites> tables = new TreeMap<>();
  private final List<TableWrites> tablesOfBatch = new ArrayList<>();
  private long bytes;

  /** Copies the first batches, until they take about this much memory, and returns how many. */
  public int fill(List<TxBatch> batches, long mostBytes) {
    tables.values().forEach(TableWrites::clear);
    bytes = 0;
    int count = 0;
    while (count < batches.size() && bytes < mostBytes) {
      add(batches.get(count++));
    }
    tables.values().removeIf(TableWrites::isEmpty);
    return count;
  }

  /** Gives one change for each key written, in key order, and one table's keys in each group. */
  public void forEachGroup(Consumer<List<KeyChange>> action) {
    for (TableWrites table : tables.values()) {
      table.coalesce(sort, action);
      table.clear();
    }
  }

  private void add(TxBatch batch) {
    tablesOfBatch.clear();
    for (reader.open(batch); reader.next(); ) {
      if (reader.spaceIndex() == tablesOfBatch.size()) {
        byte[] key = reader.keyArray();
        Bytes prefix = Bytes.wrap(key).slice(0, Space.prefixLength(key, 0));
        tablesOfBatch.add(tables.computeIfAbsent(prefix, _ -> new TableWrites()));
      }
      bytes += tablesOfBatch.get(reader.spaceIndex()).add(batch.term(), reader);
    }
  }
}
